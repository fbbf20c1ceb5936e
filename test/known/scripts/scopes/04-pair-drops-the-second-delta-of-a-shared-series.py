"""P1, P3, W13: with a replica label, the second of two delta streams that share a series is lost in every export (the rest of senders/03).

Trigger: no fault. A pair of collectors forwards the same deltas. One instrument has the streams {k8s.namespace.name="prod"} and {},
in a resource of that namespace. Their values differ, so this is not the known issue on equal deltas.
Effect: one stream is never saved. Only the first export, before the second collector is known, gets sample-conflict; all later
replies are a full success.
Control: one collector, with no replica label.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, build_otlp_sum, get_pane_end_ms, require, run_scenario

RESOURCE = {"service.name": "controller", "service.instance.id": "pod-1", "k8s.namespace.name": "prod"}
STREAMS = [({"k8s.namespace.name": "prod"}, 5.0), ({}, 7.0)]


def check_pair(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms, rejected_count = get_pane_end_ms(30), 0
    for timestamp_ms in range(end_ms - 75_000, end_ms + 1, 15_000):
        start = {"startTimeUnixNano": str((timestamp_ms - 15_000) * 1_000_000)}
        metric = build_otlp_sum("updates", [build_otlp_point(attributes, timestamp_ms, value) | start for attributes, value in STREAMS], is_delta=True)
        for replica in [{}] if IS_CONTROL else [{"prometheus_replica": "a"}, {"prometheus_replica": "b"}]:
            status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource(RESOURCE | replica, {"app": [metric]})]})
            require(status == 200, f"the write returned {status}: {reply}")
            rejected_count += int(reply.get("partialSuccess", {}).get("rejectedDataPoints", 0))
    total = server.query_instant("sum(sum_over_time(updates_total[3m]))", end_ms + 1000)[0]["value"][1]
    return "total 72, or 6 rejected points", f"total {total}, {rejected_count} rejected points", total == "72" or rejected_count >= 6


run_scenario(check_pair)
