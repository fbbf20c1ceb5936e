"""P1, W7, P4: one export of one instance changes the series of all other instances of its job, which then count twice.

Trigger: no fault, default flags. A job has once renamed an instrumentation scope (a library upgrade), so the new scope
continues the series of the old one. Any time later, one further instance (a canary) loads both libraries, and exports both scopes.
Effect: from their next export on, the other instances, which have not changed and have only the new scope, get
otel_scope_name and otel_stream_hash. Their old series get no stale marker. So sum() and count() of the job are doubled for
5 minutes, and an export that is resent (a lost reply) is saved a second time, for good. Every reply is a full success.
It differs from the known issue on scopes, in which two scopes share or exchange series: here one stream has two series.
Control: the canary exports only the new scope.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, get_pane_end_ms, require, run_scenario

INSTANCES = ["pod-1", "pod-2", "pod-3"]


def send_export(server, instance, scopes, timestamp_ms):
    metrics = [{"name": "active_requests", "gauge": {"dataPoints": [build_otlp_point({}, timestamp_ms, 10.0)]}}]
    resource = build_otlp_resource({"service.name": "shop", "service.instance.id": instance}, {scope: metrics for scope in scopes})
    status, reply = server.post_otlp({"resourceMetrics": [resource]})
    require(status == 200 and not reply, f"the write returned {status}: {reply}")


def check_canary(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(30)
    for timestamp_ms, scope in [(end_ms - 240_000, "old-library"), (end_ms - 120_000, "new-library"), (end_ms - 60_000, "new-library")]:
        for instance in INSTANCES:
            send_export(server, instance, [scope], timestamp_ms)
    send_export(server, "canary", ["new-library"] if IS_CONTROL else ["old-library", "new-library"], end_ms - 30_000)
    send_export(server, INSTANCES[0], ["new-library"], end_ms - 60_000)  # A resend.
    for instance in INSTANCES:
        send_export(server, instance, ["new-library"], end_ms)
    total = server.query_instant('sum(active_requests{instance=~"pod-.*"})', end_ms)[0]["value"][1]
    sample_count = server.query_instant('sum(count_over_time(active_requests{instance="pod-1"}[5m]))', end_ms)[0]["value"][1]
    return "sum 30, and 4 samples of pod-1", f"sum {total}, and {sample_count} samples of pod-1", (total, sample_count) == ("30", "4")


run_scenario(check_canary)
