"""A1, docs/rules.md ("Steps that wait at a reload keep the old rule"): that fails for each rule that the reload moves to another node.

Three nodes, one of which restarts. Afterwards six metrics are 95 for 30 s, on time. While those steps wait, a reload raises the threshold of
one rule of each metric from 90 to 99, lowers another from 99 to 90, and adds a rule over another metric. With --control it adds no rule.
[slow]
"""
from ruleslab import *

METRICS = [f"load_{index}" for index in range(6)]


def format_rules(raised, lowered, has_added_rule):
    lines = [f"  - {{alert: {name}_{metric}, expr: {metric} > {threshold}}}\n" for metric in METRICS
             for name, threshold in (("Unchanged", 90), ("Raised", raised), ("Lowered", lowered))]
    added = [f"  - {{alert: Disk{threshold}, expr: disk > {threshold}}}\n" for threshold in (80, 90, 95) if has_added_rule]
    return "groups:\n- name: load\n  rules:\n" + "".join(lines + added)


def check_reload():
    with start_cluster(3, format_rules(90, 99, False)) as cluster:
        receiver, event_start = cluster.receiver, (int(time.time()) + 80) // 15 * 15
        sender = cluster.start_sender(lambda now: [(build_labels(metric, "node", "a"), now, 95 if event_start <= now < event_start + 30 else 1) for metric in METRICS])
        sleep_until(event_start - 32)
        cluster.stop_node(2, signal.SIGKILL)
        sleep_until(event_start - 7)
        cluster.start_node(2)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.get_watermark() >= event_start + 30, 150, "the watermark to pass the event")
        time.sleep(5)
        if any(receiver.list_notifications("Unchanged_" + metric) for metric in METRICS):
            raise SetupError("the steps of the event did not wait")
        cluster.reload_rules(format_rules(99, 90, not IS_CONTROL))
        wait_until(lambda: all(receiver.list_notifications("Unchanged_" + metric, is_end=True) for metric in METRICS), 150, "the ends of the unchanged rules")
        time.sleep(20)
        if sender.refusals:
            raise SetupError(f"samples were refused: {sender.refusals[0]}")
        counts = {name: sum(bool(receiver.list_notifications(f"{name}_{metric}")) for metric in METRICS) for name in ("Raised", "Lowered")}
        return counts == {"Raised": 6, "Lowered": 0}, "pages of 6 raised and 0 lowered rules", f"pages: {counts}"


run_scenario(check_reload)
