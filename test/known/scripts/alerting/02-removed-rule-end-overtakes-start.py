"""R10, A1: the end of a replaced rule's alert reaches Alertmanager after the start of the new rule's alert, and resolves it.

A reload moves a rule to another group and changes its threshold, while Alertmanager answers 503 for about a minute.
The condition holds throughout. --control keeps Alertmanager available.
"""
from ruleslab import *

HOST_COUNT = 40


def format_rules(group, threshold):
    return f"groups:\n- name: {group}\n  rules:\n  - alert: DiskFull\n    expr: disk_used > {threshold}\n"


def check_order():
    with start_cluster(1, format_rules("disks", 90)) as cluster:
        receiver = cluster.receiver
        cluster.start_sender(lambda now: [(build_labels("disk_used", "node", f"host-{i}"), now, 95) for i in range(HOST_COUNT)])
        wait_until(lambda: len(receiver.list_notifications("DiskFull")) >= HOST_COUNT, 90, "the first starts")
        receiver.status = 200 if IS_CONTROL else 503
        reloaded_at = time.time()
        cluster.reload_rules(format_rules("storage", 85))
        wait_until(lambda: len(cluster.list_alerts("DiskFull") or []) == HOST_COUNT, 90, "the new rule to fire")
        time.sleep(10)
        receiver.status = 200
        wait_until(lambda: len(receiver.list_notifications("DiskFull", reloaded_at)) >= 2 * HOST_COUNT, 60, "the ends and the new starts")
        time.sleep(2)
        inverted = []
        for host in (f"host-{i}" for i in range(HOST_COUNT)):
            received = receiver.list_notifications("DiskFull", reloaded_at, instance=host)
            first_end = next(i for i, n in enumerate(received) if n["is_end"])
            if any(n["starts_at"] > received[first_end]["starts_at"] for n in received[:first_end]):
                inverted.append(host)
        if inverted:
            receiver.print_notifications("DiskFull", instance=inverted[0])
        return not inverted, "each end of the old rule before the start of the new one", f"{len(inverted)} of {HOST_COUNT} alerts get the old end after the new start"


run_scenario(check_order)
