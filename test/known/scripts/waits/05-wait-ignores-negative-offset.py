#!/usr/bin/env python3
"""A step does not wait for the samples that a negative offset reads.

Promise: A2 (a step waits while most of the producers that it reads are behind but still sending).
Trigger: a group has `query_offset: 1m`, and its alert reads `offset -1m`, so it needs no future sample.
  All 3 producers are 40 s late for 75 s. All samples are saved. No recorded name is involved.
Effect: a false alert. Over the saved samples the expression is empty at every step.
Cause: internal/rules/gate.go (getLimit) compares CompleteThrough with the step's time, and ignores rule.lookahead.
Control: neither offset is set, so that each evaluation reads the same samples.
"""

import time

from alertlab import list_transitions, start_rule_server
from common import IS_CONTROL, get_pane_end_ms, require, run_scenario


def check_notifications(environment):
    expression = "absent_over_time(load[30s])" if IS_CONTROL else "absent_over_time(load[30s] offset -1m)"
    group = {"name": "load", "query_offset": "0s" if IS_CONTROL else "1m", "rules": [{"alert": "Missing", "expr": expression}]}
    server, posted_alerts = start_rule_server(environment, [group])
    origin_s, queue = get_pane_end_ms(0) // 1000, []
    for offset_s in range(-45, 130, 5):
        time.sleep(max(0, origin_s + offset_s - time.time()))
        timestamp_ms = (origin_s + offset_s) * 1000
        queue += [({"__name__": "load", "job": "api", "instance": f"api-{index}"}, timestamp_ms, 1.0) for index in range(3)]
        through_ms = timestamp_ms - (40_000 if 20 <= offset_s < 95 else 0)
        fleet = [({"__name__": "up", "job": "node", "instance": f"host-{index}"}, timestamp_ms, 1.0) for index in range(10)]
        server.save_samples(fleet + [sample for sample in queue if sample[1] <= through_ms])
        queue = [sample for sample in queue if sample[1] > through_ms]
    require(server.query_range(expression, (origin_s - 45) * 1000, (origin_s + 45) * 1000, 15) == [], "the condition holds over the saved samples")
    actual = [transition for transition in list_transitions(posted_alerts, origin_s, alertname="Missing") if transition[0] > 0]
    return [], actual, not actual


run_scenario(check_notifications)
