"""A1: of the alerts of one group that start and end during an outage of panedb, a real Alertmanager's pages list only those of the first step. [timing]

Five alerts hold for 45 s, and then five others, while the node is stopped for 2 minutes. Every sample is saved afterwards. --control has no outage.
"""
import os
import time

from alertmanagerlab import *
from ruleslab import *

HOST_COUNT = 10
RULES = "groups:\n- name: hosts\n  rules:\n  - {alert: Spike, expr: errors > 0}\n"


def check_outage():
    base_port = int(os.environ["BASE_PORT"])
    with start_cluster(1, RULES, f"--alertmanager-url=http://127.0.0.1:{base_port + 30}") as cluster:
        webhook = Webhook(base_port + 40)
        start_alertmanager(cluster, base_port + 30, webhook, {"group_by": ["alertname"], "group_interval": "30s"})
        spike_time = time.time() + 60
        sender = cluster.start_sender(lambda now: [(build_labels("errors", "web", f"host-{i}"), now, int(0 <= now - spike_time - 45 * (i % 2) < 45)) for i in range(HOST_COUNT)])
        sleep_until(spike_time - 10)
        if not IS_CONTROL:
            cluster.stop_node(0)
            time.sleep(120)
            cluster.start_node(0)
        wait_until(lambda: len({n["labels"]["instance"] for n in cluster.receiver.list_notifications("Spike", is_end=True)}) == HOST_COUNT, 300, "an end for each host")
        time.sleep(40)
        if sender.refusals:
            raise SetupError(f"samples were refused: {sender.refusals[0]}")
        cluster.receiver.print_notifications("Spike", instance="host-0")
        paged = webhook.list_instances("Spike", "firing")
        return len(paged) == HOST_COUNT, f"{HOST_COUNT} firing notifications at the receiver", f"{len(paged)} firing notifications at the receiver"


run_scenario(check_outage)
