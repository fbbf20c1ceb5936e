"""P4, Q16, W12: after a restore, two OTLP scopes exchange their series.

One process has two scopes with one metric name, of which one has started an export earlier. The restored cluster
first gets an export of the other alone. With --control the order is unchanged.
"""

import time

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, build_otlp_sum, require, run_command, run_scenario, try_query

TOTALS = {"cache": 5, "database": 1_000_000}


def send_export(server, scopes, time_ms):
    metrics = {scope: [build_otlp_sum("calls", [build_otlp_point({}, time_ms, TOTALS[scope])])] for scope in scopes}
    status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource({"service.name": "shop", "service.instance.id": "1"}, metrics)]})
    require(status == 200, f"the write returned {status}: {reply}")


def check_restore(environment):
    source, target = environment.start_server(), environment.start_server()
    source.send_heartbeat()
    start_ms = int(time.time()) * 1000 - 60_000
    scopes = list(TOTALS)
    send_export(source, scopes[:1], start_ms - 10_000)
    for index in range(3):
        send_export(source, scopes, start_ms + index * 10_000)
    source.query_instant("heartbeat", start_ms + 20_000)
    for server, command in (source, "backup"), (target, "restore"):
        status, output = run_command(environment, server, command, environment.directory / "backup")
        require(status == 0, f"{command} exited with {status}: {output}")
    target.send_heartbeat()
    send_export(target, scopes[:1] if IS_CONTROL else scopes[1:], start_ms + 25_000)
    for index in range(3, 6):
        send_export(target, scopes, start_ms + index * 10_000)
    actual = try_query(target, "sum(increase(calls_total[2m]))", start_ms + 50_000)
    return "an increase of 0 for two constant counters", actual, actual == ["0"]


run_scenario(check_restore)
