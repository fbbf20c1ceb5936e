#!/usr/bin/env python3
"""P4, Q14, W13: sum_over_time of native histograms with different schemas and zero thresholds counts observations twice.

The first delta has schema 0, a zero threshold of 0.3 and 1 observation. The second has schema 2 and 10 observations
in (0.25, 0.297]. With --control both have schema 2.
"""

from common import IS_CONTROL, build_otlp_resource, get_pane_end_ms, require, run_scenario


def check_sums(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(0)
    points = {
        end_ms - 15_000: {"scale": 2 if IS_CONTROL else 0, "zeroThreshold": 0.3, "count": "1", "sum": 1.1, "positive": {"offset": 0, "bucketCounts": ["1"]}},
        end_ms: {"scale": 2, "count": "10", "sum": 2.7, "positive": {"offset": -8, "bucketCounts": ["10"]}},
    }
    for timestamp_ms, point in points.items():
        times = {"startTimeUnixNano": str((timestamp_ms - 15_000) * 1_000_000), "timeUnixNano": str(timestamp_ms * 1_000_000)}
        metric = {"name": "latency", "exponentialHistogram": {"aggregationTemporality": 1, "dataPoints": [point | times]}}
        status, reply = server.post_otlp({"resourceMetrics": [build_otlp_resource({"service.name": "shop", "service.instance.id": "a"}, {"app": [metric]})]})
        require(status == 200 and not reply, f"the write returned {status}: {reply}")
    expected = {"sum_over_time(latency[1m])": 11, "sum(sum_over_time(latency[1m]))": 11, "avg_over_time(latency[1m])": 5.5}
    actual = {
        expression: sum(float(bucket[3]) for bucket in server.query_instant(expression, end_ms)[0]["histogram"][1]["buckets"])
        for expression in expected
    }
    return f"buckets that total {expected}", f"buckets that total {actual}", actual == expected


run_scenario(check_sums)
