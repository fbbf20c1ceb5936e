"""A1: the last sample of a silent producer starts an alert that the final samples do not imply.

Three nodes. Host a sends only to node 2, which is down for 150 s. Its last sample before that, between two steps, is 95, and all others are 1.
cpu is 95 for 10 s, at one step, and its rules have `for: 1m`. --control keeps the node running.
[slow]
"""
from ruleslab import *

RULES = """groups:
- name: hosts
  rules:
  - {alert: HostLoad, expr: 'load > 90'}
  - {alert: ByInstance, expr: 'avg by (instance) (cpu) > 90', for: 1m}
  - {alert: ByProducer, expr: 'avg by (job, instance) (cpu) > 90', for: 1m}
"""
NAMES = ["HostLoad", "ByInstance", "ByProducer"]


def check_silence():
    with start_cluster(3, RULES) as cluster:
        receiver, spike_time = cluster.receiver, (int(time.time()) + 55) // 15 * 15 + 5
        cluster.start_sender(lambda now: [(build_labels(name, "node", instance), now, 1) for name in ("load", "cpu") for instance in "bcde"], cluster.urls[:2])
        sender = cluster.start_sender(lambda now: [(build_labels("load", "node", "a"), now, 95 if now == spike_time else 1),
                                                   (build_labels("cpu", "node", "a"), now, 95 if spike_time - 5 <= now <= spike_time else 1)], cluster.urls[2:])
        if not IS_CONTROL:
            sleep_until(spike_time + 3)
            cluster.stop_node(2, signal.SIGKILL)
            sleep_until(spike_time + 153)
            cluster.start_node(2)
            cluster.wait_until_ready()
        sleep_until(spike_time + 210)
        if sender.refusals or cluster.query_range("load > 90", spike_time - 5, spike_time + 175):
            raise SetupError("samples were refused, or the expression holds at a step")
        for name in NAMES:
            receiver.print_notifications(name)
        fired = [name for name in NAMES if receiver.list_notifications(name)]
        return not fired, "no notification", f"notifications for {fired}"


run_scenario(check_silence)
