"""KB11, A1: a fleet sum fires because one of its five producers writes only to a node that is down for 150 s. Every sample is saved.

--control restarts the node after 45 s.
[slow]
"""
import signal

from ruleslab import *

EXPRESSION = "sum(rate(requests_total[30s])) < 4.5"
RULES = f"groups: [{{name: fleet, rules: [{{alert: TrafficDrop, expr: '{EXPRESSION}'}}]}}]\n"
DOWNTIME_S = 45 if IS_CONTROL else 150


def check_crash():
    with start_cluster(3, RULES) as cluster:
        crash_time = get_next_step(60)

        def build_samples(instances, now):
            return [(build_labels("requests_total", "web", name), now, now - crash_time + 1000) for name in instances]

        senders = [
            cluster.start_sender(lambda now: build_samples("abcd", now), urls=cluster.urls[:2]),
            cluster.start_sender(lambda now: build_samples("e", now), urls=cluster.urls[2:]),
        ]
        sleep_until(crash_time)
        cluster.stop_node(2, signal.SIGKILL)
        sleep_until(crash_time + DOWNTIME_S)
        cluster.start_node(2)
        cluster.wait_until_ready()
        cluster.wait_for_watermark(crash_time + 195)
        if cluster.query_range(EXPRESSION, crash_time, crash_time + 180) or any(sender.refusals for sender in senders):
            raise SetupError("the expression holds over the saved samples")
        starts = {n["starts_at"] for n in cluster.receiver.list_notifications("TrafficDrop") if n["starts_at"] >= crash_time}
        return not starts, "no notification: the expression holds at no step of the saved samples", f"{len(starts)} starts"


run_scenario(check_crash)
