"""A1, R6, R10: a rule that one reload removes and the next restores loses its held steps, so its page is missed and a reader pages falsely.

Trigger: the only producer of Source is cut off for about 55 s, with a spike of one step. Meanwhile a reload removes Source, and
another restores it 15 s later (a reverted deployment). --control omits the second reload, and Source is then sent.
Effect: Source is never sent, and Inhibited, which it suppresses, is. The producer is no minority (known-rules/36).

[timing] The reload must come while the steps are held.
"""
import time

from ruleslab import *

RULES = """groups:
- name: hosts
  rules:
  %s
  - {alert: Inhibited, expr: 'load > 1 unless on (instance) ALERTS{alertname="Source"}'}
"""
SOURCE = "- {alert: Source, expr: load > 1}"


def check_held_steps():
    with start_cluster(1, RULES % SOURCE) as cluster:
        spike_time = get_next_step(50)
        cluster.start_sender(lambda now: [(build_labels("other", "other", f"host-{index}"), now, 1) for index in range(30)])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "a"), now, 5 * (abs(now - spike_time) <= 5))])
        sleep_until(spike_time - 22)
        sender.is_paused = True
        cluster.wait_for_watermark(spike_time + 15)
        cluster.reload_rules(RULES % "")
        cluster.wait_for_watermark(spike_time + 30)
        if not IS_CONTROL:
            cluster.reload_rules(RULES % SOURCE)
        time.sleep(3)
        sender.is_paused = False
        wait_until(lambda: cluster.receiver.notifications, 60, "any alert")
        time.sleep(25)
        names = sorted({notification["labels"]["alertname"] for notification in cluster.receiver.notifications})
        return names == ["Source"], ["Source"], names


run_scenario(check_held_steps)
