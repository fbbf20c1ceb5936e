"""R10: while one of two Alertmanagers answers 503 and the node's logs of changes are full, the failing one misses starts and ends. [timing]

The node has 256 MiB, so it keeps 16,384 changes. 4,000 alerts change at each of 6 steps. --control has 400 such alerts.
"""
import os
import time

from ruleslab import *

RULES = "groups:\n- name: devices\n  rules:\n  - {alert: Flapping, expr: device_up == 0}\n"
DEVICE_COUNT = 400 if IS_CONTROL else 4000


def count_starts(receiver):
    return len({(n["labels"]["device"], n["starts_at"]) for n in receiver.list_notifications("Flapping", is_end=False)})


def check_failing_alertmanager():
    failing = Receiver(int(os.environ["BASE_PORT"]) + 21)
    failing.status = 503
    with start_cluster(1, RULES, f"--alertmanager-url={failing.url}", "--memory-limit=256MiB") as cluster:
        first_step = (int(time.time()) // 15 + 2) * 15
        cluster.start_sender(lambda now: [(build_labels("device_up", "snmp", "exporter", device=str(i)), now, int(not (0 <= now - first_step < 90 and (now - first_step) % 30 == 0)))
                                          for i in range(DEVICE_COUNT)], interval_s=15, timeout_s=20)
        sleep_until(first_step + 90)
        wait_until(lambda: count_starts(cluster.receiver) == 3 * DEVICE_COUNT, 60, "all starts at the working Alertmanager", is_required=False)
        time.sleep(10)
        failing.status = 200
        expected_count = count_starts(cluster.receiver)
        wait_until(lambda: count_starts(failing) >= expected_count, 45, "all starts", is_required=False)
        return count_starts(failing) >= expected_count, f"{expected_count} starts at the Alertmanager that failed", f"{count_starts(failing)} starts"


run_scenario(check_failing_alertmanager)
