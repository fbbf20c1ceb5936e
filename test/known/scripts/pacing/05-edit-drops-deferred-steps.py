"""A1, docs/rules.md ("Steps that were due at a reload keep the old rule"): an edit to an aggregate drops the steps of a lagging producer. [slow]

One of five producers is 60 s late. Its load is 95 for 30 s, and `load > 90` is then changed to `max(load) > 99`, with the same name
and labels. With --control it is changed to `load > 99`. EDIT=interval changes only the interval, from 15 s to 1 h.
"""
from ruleslab import *


def format_rules(expression, interval="15s"):
    return f"groups: [{{name: hosts, interval: {interval}, rules: [{{alert: HighLoad, expr: '{expression}'}}]}}]\n"


def check_reload():
    edited_rules = format_rules("load > 90", "1h") if os.environ.get("EDIT") == "interval" else format_rules("max(load) > 99")
    with start_cluster(1, format_rules("load > 90")) as cluster:
        event_start = (int(time.time()) + 60) // 15 * 15
        cluster.start_sender(lambda now: [(build_labels("load", "node", name), now, 1) for name in "abcd"])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "e"), now, 95 if 0 <= now - event_start < 30 else 1)])
        sleep_until(event_start - 7)
        sender.is_paused = True
        sleep_until(event_start + 50)
        cluster.reload_rules(format_rules("load > 99") if IS_CONTROL else edited_rules)
        sleep_until(event_start + 53)
        sender.is_paused = False
        wait_until(lambda: cluster.receiver.list_notifications("HighLoad", is_end=True), 90, "the end of the alert", False)
        if sender.refusals or not cluster.query_range("load > 90", event_start, event_start + 30):
            raise SetupError("the samples of the event are not saved")
        cluster.receiver.print_notifications("HighLoad")
        count = len(cluster.receiver.list_notifications("HighLoad", is_end=False))
        return count > 0, "a page for host e", f"{count} pages within 90 s of its backlog"


run_scenario(check_reload)
