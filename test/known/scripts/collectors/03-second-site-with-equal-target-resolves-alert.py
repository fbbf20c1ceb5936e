"""A2, R7: a firing alert resolves and pages again because its sender lags, if another site has the same target.

Trigger: two Prometheus servers with the external labels site="a" and site="b" both scrape
job="kube-state-metrics", instance="kube-state-metrics:8080" (or localhost:9100, or equal pod addresses).
Site b cannot deliver for 75 s, under the 90 s of A2, and then sends its backlog. Every sample is saved.
Effect: the alert {job, instance, site="b"} of `rate(errors_total[30s]) > 0` ends falsely and starts again, although
its condition holds at every step. With a `for`, it would also stay silent for that long again.
Cause: both sites are one producer, whose newest scrape is current, so producer.isLagging is false and
internal/watermark/barrier.go (updateProducers) opens no backlog. The half-sized scrapes are then a gap that
times out after 2 * batchDeadline, 10 s (internal/watermark/backlog.go, hasTimedOut), and getCompleteTime ignores
gaps without a backlog. The node sees no fault.
Control: site a has another instance. The alert stays firing.
[slow]
"""

import time

from alertlab import list_transitions, start_rule_server
from common import IS_CONTROL, get_pane_end_ms, require, run_scenario

OUTAGE_START_S, OUTAGE_END_S = 35, 110
EXPRESSION = "rate(errors_total[30s]) > 0"


def build_labels(site):
    instance = "other:8080" if IS_CONTROL and site == "a" else "kube-state-metrics:8080"
    return {"__name__": "errors_total", "job": "kube-state-metrics", "instance": instance, "site": site}


def check_notifications(environment):
    server, posted_alerts = start_rule_server(environment, [{"name": "errors", "rules": [{"alert": "Errors", "expr": EXPRESSION}]}])
    origin_s = get_pane_end_ms(0) // 1000
    queue = []
    for offset_s in range(-20, 145, 5):
        time.sleep(max(0, origin_s + offset_s - time.time()))
        timestamp_ms = (origin_s + offset_s) * 1000
        fleet = [({"__name__": "up", "job": "node", "instance": f"host-{index}", "site": "a"}, timestamp_ms, 1.0) for index in range(10)]
        server.save_samples(fleet + [(build_labels("a"), timestamp_ms, 100.0 + offset_s)])
        queue.append((build_labels("b"), timestamp_ms - 2000, 100.0 + offset_s))
        if not OUTAGE_START_S <= offset_s < OUTAGE_END_S:
            server.save_samples(queue)
            queue = []
    rows = server.query_range(EXPRESSION, origin_s * 1000, (origin_s + 120) * 1000, 15)
    require([len(row["values"]) for row in rows] == [9, 9], f"the condition does not hold at every step: {rows}")
    actual = list_transitions(posted_alerts, origin_s, site="b")
    require(actual and actual[0][0] < OUTAGE_START_S, f"the alert did not start before the outage: {actual}")
    return actual[:1], actual, len(actual) == 1


run_scenario(check_notifications)
