"""quorum/03, A1: a fleet sum fires because one write goes to a node that has been paused for over 100 s.

The sender's timeout is 30 s, and its retry through another node succeeds. --control pauses the node 15 s before the write.
[slow]
"""
import signal

from ruleslab import *

PRODUCER_COUNT = 20
EXPRESSION = f"sum(count_over_time(requests_total[15s])) < {3 * PRODUCER_COUNT}"
RULES = f"groups: [{{name: fleet, rules: [{{alert: TrafficDrop, expr: '{EXPRESSION}'}}]}}]\n"
PAUSE_BEFORE_WRITE_S = 15 if IS_CONTROL else 120


def check_timeout():
    with start_cluster(3, RULES) as cluster:
        def build_samples(instances, now):
            return [(build_labels("requests_total", "web", str(instance)), now, 1) for instance in instances]

        cluster.start_sender(lambda now: build_samples(range(1, PRODUCER_COUNT), now), urls=cluster.urls[:2])
        sender = cluster.start_sender(lambda now: build_samples([0], now), urls=cluster.urls[:1], timeout_s=30)
        write_time = get_next_step(130)
        sleep_until(write_time - PAUSE_BEFORE_WRITE_S)
        cluster.processes[2].send_signal(signal.SIGSTOP)
        sleep_until(write_time + 2)
        sender.urls = cluster.urls[2:]
        sleep_until(write_time + 15)
        sender.urls = cluster.urls[:1]
        cluster.wait_for_watermark(write_time + 105)
        if cluster.query_range(EXPRESSION, write_time, write_time + 90) or sender.refusals:
            raise SetupError("EXPRESSION holds over the saved samples")
        starts = {n["starts_at"] for n in cluster.receiver.list_notifications("TrafficDrop") if n["starts_at"] >= write_time}
        return not starts, "no notification: EXPRESSION holds at no step of the saved samples", f"{len(starts)} starts"


run_scenario(check_timeout)
