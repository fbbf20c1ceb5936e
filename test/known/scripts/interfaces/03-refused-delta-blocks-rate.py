"""Q1, W3, K7: rate is refused for a cumulative counter although no delta is stored under its name.

The only delta of `orders_total` is refused for a label value that is too long. The only delta of `visits_total` is
deleted with delete_series. With --control both points are cumulative.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_resource, build_otlp_sum, get_pane_end_ms, require, run_scenario, try_query


def check_rates(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms, names = get_pane_end_ms(15), ("orders_total", "visits_total")
    server.save_samples([({"__name__": name, "job": "shop", "instance": "a"}, end_ms - 15_000 * age, 30.0 * (100 - age)) for age in range(8, -1, -1) for name in names])
    metrics = [build_otlp_sum(name, [build_otlp_point(attributes, end_ms, 1)], is_delta=not IS_CONTROL) for name, attributes in (("orders", {"text": "x" * 20_000}), ("visits", {}))]
    status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource({"service.name": "test"}, {"app": metrics})]})
    require(status == 200 and int(reply["partialSuccess"]["rejectedDataPoints"]) == 1, f"the write returned {status}: {reply}")
    headers = {"Authorization": "Bearer " + server.token_file.read_text().strip()}
    status, _, body = server.post_with_retry("/api/v1/admin/tsdb/delete_series", b'match[]={job="test"}', headers)
    require(status == 204, f"delete_series returned {status}: {body}")
    require(try_query(server, '{job="test"}', end_ms) == [], "a sample of job test remains")
    actual = [try_query(server, f"sum(rate({name}[1m]))", end_ms) for name in names]
    return [["2"], ["2"]], actual, actual == [["2"], ["2"]]


run_scenario(check_rates)
