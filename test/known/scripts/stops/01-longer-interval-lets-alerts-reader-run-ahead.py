"""A1, R1, R8 ("a rule that reads ALERTS waits for the preceding rules"; "steps that were due at a reload keep the old rule").

Trigger: a reload lengthens a group's interval, or raises its query_offset, while its steps are overdue (a sender is 25 s behind).
Effect:  the reader's old steps run before those of the preceding rule, and see its ALERTS as they were before the delay.
         `m > 0 unless on() ALERTS{alertname="Source"}` can never fire in Prometheus, but pages here.
         `ALERTS{alertname="Source"}` misses Source's alert.
Control: the same delay and reload, but both groups keep their interval and offset.

[timing] The reload must come while the steps are held.
"""
from ruleslab import *


def format_rules(interval, query_offset, has_added_rule):
    text = "groups:\n"
    for name, settings in (("Interval", f"interval: {interval}"), ("Offset", f"interval: 5s\n  query_offset: {query_offset}")):
        text += f"""- name: {name}
  {settings}
  rules:
  - {{alert: Source{name}, expr: "m > 0"}}
  - {{alert: Inhibited{name}, expr: 'm > 0 unless on() ALERTS{{alertname="Source{name}"}}'}}
  - {{alert: Escalated{name}, expr: 'm > 0 and on() ALERTS{{alertname="Source{name}"}}'}}
"""
    return text + ("- {name: added, rules: [{alert: Added, expr: other > 0}]}\n" if has_added_rule else "")


def check_reader_order():
    with start_cluster(1, format_rules("5s", "0s", False)) as cluster:
        spike_start = (time.time() + 35) // 15 * 15 + 15
        sender = cluster.start_sender(lambda now: [(build_labels("m", "node", "a"), now, int(spike_start <= now < spike_start + 10))], history_s=60)
        sleep_until(spike_start - 3)
        sender.is_paused = True
        wait_until(lambda: cluster.get_watermark() >= spike_start + 15, 60, "the watermark to pass the spike")
        cluster.reload_rules(format_rules("5s", "0s", True) if IS_CONTROL else format_rules("1h", "2m", True))
        time.sleep(3)
        sender.is_paused = False
        wait_until(lambda: all(cluster.receiver.list_notifications("Source" + name) for name in ("Interval", "Offset")), 90, "both Source alerts")
        time.sleep(20)
        actual = sorted({notification["labels"]["alertname"] for notification in cluster.receiver.notifications})
        expected = ["EscalatedInterval", "EscalatedOffset", "SourceInterval", "SourceOffset"]
        return actual == expected, expected, actual


run_scenario(check_reader_order)
