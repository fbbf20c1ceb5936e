"""A1, R1, R14: held steps from before a reload use the rule order from after it (docs/rules.md: they "keep the old rule").

Trigger: the only producer is cut off for about 40 s, with a spike of one step. Meanwhile a reload moves Source behind
Inhibited, which reads its ALERTS. --control changes an annotation instead.
Effect: Inhibited pages falsely for the step before the reload.

[timing] The reload must come while the steps are held.
"""
import time

from ruleslab import *

RULES = "groups: [{name: hosts, rules: [%s, %s]}]"
SOURCE = "{alert: Source, expr: load > 1, annotations: {team: %s}}"
INHIBITED = """{alert: Inhibited, expr: 'load > 1 unless on (instance) ALERTS{alertname="Source"}'}"""


def check_rule_order():
    with start_cluster(1, RULES % (SOURCE % "a", INHIBITED)) as cluster:
        spike_time = get_next_step(50)
        cluster.start_sender(lambda now: [(build_labels("other", "other", f"host-{index}"), now, 1) for index in range(30)])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "a"), now, 5 * (abs(now - spike_time) <= 5))])
        sleep_until(spike_time - 22)
        sender.is_paused = True
        cluster.wait_for_watermark(spike_time + 15)
        cluster.reload_rules(RULES % ((SOURCE % "b", INHIBITED) if IS_CONTROL else (INHIBITED, SOURCE % "a")))
        time.sleep(3)
        sender.is_paused = False
        wait_until(lambda: cluster.receiver.list_notifications("Source"), 60, "the alert Source")
        time.sleep(25)
        names = sorted({notification["labels"]["alertname"] for notification in cluster.receiver.notifications})
        return names == ["Source"], ["Source"], names


run_scenario(check_rule_order)
