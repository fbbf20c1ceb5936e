"""P1, P3, W13: a delta with an empty interval is taken for a resend of the delta before it.

An SDK with a millisecond clock exports (T-15 s, T] and, in the same millisecond, (T, T]. Each has the value 1.
With --control the second interval ends a microsecond later.
"""

from common import IS_CONTROL, build_otlp_resource, build_otlp_sum, get_pane_end_ms, require, run_scenario, try_query


def check_total(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(0)
    boundary_ns = (end_ms - 5_000) * 1_000_000
    for start_ns, end_ns in (boundary_ns - 15 * 10**9, boundary_ns), (boundary_ns, boundary_ns + (1000 if IS_CONTROL else 0)):
        metric = build_otlp_sum("orders", [{"startTimeUnixNano": str(start_ns), "timeUnixNano": str(end_ns), "asDouble": 1}], True)
        status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource({"service.name": "shop"}, {"app": [metric]})]})
        require(status == 200 and not reply, f"the write returned {status}: {reply}")
    actual = try_query(server, "sum_over_time(orders_total[1m])", end_ms)
    return "a total of 2", actual, actual == ["2"]


run_scenario(check_total)
