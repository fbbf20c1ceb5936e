"""S8, W13, P3: a pair of collectors loses an acknowledged delta until both have delivered one export of the series.

Collector a forwards the first export and restarts, so only b forwards the second. Both forward the others.
With --control the second and the third export exchange their collectors.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, build_otlp_sum, get_pane_end_ms, require, run_scenario, try_query


def check_total(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(0)
    for index, replicas in enumerate(["a", "ab", "b", "ab"] if IS_CONTROL else ["a", "b", "ab", "ab"]):
        time_ms = end_ms - 60_000 + 10_000 * index
        for replica in replicas:
            point = build_otlp_point({}, time_ms, 10**index) | {"startTimeUnixNano": str((time_ms - 10_000) * 1_000_000)}
            resource = build_otlp_resource({"service.name": "shop", "prometheus_replica": replica}, {"app": [build_otlp_sum("orders", [point], True)]})
            status, reply = server.post_otlp({"resourceMetrics": [resource]})
            require(status == 200 and not reply, f"the write returned {status}: {reply}")
    actual = try_query(server, "sum_over_time(orders_total[5m])", end_ms)
    return "a total of 1111", actual, actual == ["1111"]


run_scenario(check_total)
