"""A reload that changes the labels of a rule drops the deferred steps of a lagging producer, so an event before the reload never pages.

One of five producers is 60 s late. Its load is 95 for 30 s, and the severity is then changed. --control omits the delay.
[slow]
"""
from ruleslab import *


def format_rules(severity):
    return f"groups: [{{name: hosts, rules: [{{alert: HighLoad, expr: load > 90, labels: {{severity: {severity}}}}}]}}]\n"


def check_reload():
    with start_cluster(1, format_rules("warning")) as cluster:
        event_start = get_next_step(60)
        cluster.start_sender(lambda now: [(build_labels("load", "node", name), now, 1) for name in "abcd"])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "e"), now, 95 if 0 <= now - event_start < 30 else 1)])
        sleep_until(event_start - 7)
        sender.is_paused = not IS_CONTROL
        sleep_until(event_start + 50)
        cluster.reload_rules(format_rules("critical"))
        sleep_until(event_start + 53)
        sender.is_paused = False
        cluster.wait_for_watermark(event_start + 90)
        if sender.refusals or not cluster.query_range("load > 90", event_start, event_start + 15):
            raise SetupError("the event is not saved")
        starts = {n["starts_at"] for n in cluster.receiver.list_notifications("HighLoad")}
        return len(starts) == 1, "1 start", f"{len(starts)} starts"


run_scenario(check_reload)
