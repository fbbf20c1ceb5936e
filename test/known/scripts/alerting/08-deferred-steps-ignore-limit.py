"""A1, R1: a rule over its `limit` starts the alert of a lagging producer, and of no other.

Ten hosts exceed the threshold at once, and the limit is 3. One host sends 40 s late. --control delays no host.
"""
from ruleslab import *

RULES = "groups:\n- name: disks\n  limit: 3\n  rules:\n  - alert: DiskFull\n    expr: disk_used > 90\n"


def check_limit():
    with start_cluster(1, RULES) as cluster:
        start, queue = time.time() // 15 * 15 + 75, []

        def get_samples(now):
            samples = [(build_labels("disk_used", "node", f"host-{i}"), now, 95 if now >= start else 10) for i in range(10)]
            queue.append(samples.pop())
            delay_s = 0 if IS_CONTROL else min(40, max(0, now - start + 60) * 2 // 3)
            while queue and queue[0][1] <= now - delay_s:
                samples.append(queue.pop(0))
            return samples

        cluster.start_sender(get_samples, history_s=120)
        wait_until(lambda: cluster.get_watermark() >= start + 90, 240, "the watermark to advance")
        time.sleep(5)
        cluster.receiver.print_notifications("DiskFull")
        hosts = sorted({n["labels"]["instance"] for n in cluster.receiver.list_notifications("DiskFull")})
        return not hosts, "no alert, since every step has 0 or 10 rows", f"alerts of {hosts}; lastError: {cluster.get_rules()['DiskFull'].get('lastError')}"


run_scenario(check_limit)
