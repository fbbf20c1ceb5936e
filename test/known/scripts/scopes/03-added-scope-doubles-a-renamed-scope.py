"""P1, P4: after one renaming of a scope, each instance that adds another scope counts the renamed one twice (the rest of senders/02).

Trigger: no fault, default flags. A job has once renamed a scope. Later an instance starts to export a further library with the
same metric name, in the same export.
Effect: both scopes get otel_stream_hash on that instance. Nothing continues or ends the plain series, so the renamed scope's
gauge counts twice for 5 minutes (21 instead of 11), and a resent export is saved twice. Every reply is a full success.
Control: the job has never had the old scope.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, get_pane_end_ms, require, run_scenario

VALUES = {"old-library": 10.0, "new-library": 10.0, "other-library": 1.0}


def send_export(server, scopes, timestamp_ms):
    metrics = {scope: [{"name": "active_requests", "gauge": {"dataPoints": [build_otlp_point({}, timestamp_ms, VALUES[scope])]}}] for scope in scopes}
    status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource({"service.name": "shop", "service.instance.id": "pod-1"}, metrics)]})
    require(status == 200 and not reply, f"the write returned {status}: {reply}")


def check_added_scope(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(30)
    send_export(server, ["new-library" if IS_CONTROL else "old-library"], end_ms - 240_000)
    send_export(server, ["new-library"], end_ms - 120_000)
    send_export(server, ["new-library"], end_ms - 60_000)
    send_export(server, ["new-library", "other-library"], end_ms)
    send_export(server, ["new-library"], end_ms - 60_000)  # A resend.
    total, sample_count = (server.query_instant(text, end_ms)[0]["value"][1] for text in ("sum(active_requests)", "sum(count_over_time(active_requests[5m]))"))
    return "sum 11, and 5 samples", f"sum {total}, and {sample_count} samples", (total, sample_count) == ("11", "5")


run_scenario(check_added_scope)
