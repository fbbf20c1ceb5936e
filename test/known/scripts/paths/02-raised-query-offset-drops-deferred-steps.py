"""A1, docs/rules.md ("Their own alerts are evaluated later"; "Steps that were due at a reload keep the old rule"). [slow]

Trigger: one of 31 producers is cut off for about 45 s, with a spike of one step. Meanwhile a reload raises the group's
         query_offset from 0 to 10 minutes. No rule reads ALERTS.
Effect:  the alert of the spike is not sent. With QUERY_OFFSET=2m it is 2 minutes later than in the control.
Control: the reload changes only an annotation.
"""
from ruleslab import *

RULES = "groups: [{name: hosts, query_offset: %s, rules: [{alert: High, expr: load > 1, annotations: {team: %s}}]}]"


def check_deferred_steps():
    with start_cluster(1, RULES % ("0s", "a")) as cluster:
        spike_time = get_next_step(50)
        cluster.start_sender(lambda now: [(build_labels("load", "node", f"host-{index}"), now, 0) for index in range(30)])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "a"), now, 5 * (abs(now - spike_time) <= 5))])
        sleep_until(spike_time - 22)
        sender.is_paused = True
        cluster.wait_for_watermark(spike_time + 15)
        time.sleep(2)
        cluster.reload_rules(RULES % ("0s" if IS_CONTROL else os.environ.get("QUERY_OFFSET", "10m"), "b"))
        time.sleep(3)
        sender.is_paused = False
        is_sent = bool(wait_until(lambda: cluster.receiver.list_notifications("High"), 680, "the alert High", is_required=False))
        return is_sent, "High is sent", "High is sent" if is_sent else "High is not sent within 680 s"


run_scenario(check_deferred_steps)
