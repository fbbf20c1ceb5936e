"""P4, Q16, W12: a second version of a scope starts in a running process, and takes the series of the first.

Both counters are constant, and each request is a whole export. Two jobs cover both orders of the versions' hashes.
With --control both versions are in every export.
"""

from common import IS_CONTROL, build_otlp_point, build_otlp_sum, encode_attributes, get_pane_end_ms, require, run_scenario, try_query


def check_increase(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(0)
    for job, versions in ("first", ["1.0", "2.0"]), ("second", ["2.0", "1.0"]):
        for age in range(8, 0, -1):
            streams = list(zip(versions, (5, 1_000_000)))[: 2 if IS_CONTROL or age <= 4 else 1]
            scopes = [{"scope": {"name": "library", "version": version}, "metrics": [build_otlp_sum("calls", [build_otlp_point({}, end_ms - age * 15_000, value)])]}
                      for version, value in streams]
            status, reply = server.post_otlp({"resourceMetrics": [{"resource": {"attributes": encode_attributes({"service.name": job})}, "scopeMetrics": scopes}]})
            require(status == 200 and not reply, f"the write returned {status}: {reply}")
    actual = try_query(server, "sum by (job) (increase(calls_total[3m]))", end_ms)
    return "an increase of 0 in each job", actual, actual == ["0", "0"]


run_scenario(check_increase)
