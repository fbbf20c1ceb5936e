"""KB44, R1: the alert of a producer that stops without stale markers stays for 10 minutes after its expression is empty. Takes up to 12 minutes. [slow]

The expression has a window of 30 s, so Prometheus ends the alert within 45 s. A2 lets a silent producer hold a step for 90 s.
--control lets the producer end with a stale marker.
"""
import time

from ruleslab import *

RULES = """groups:
- name: hosts
  rules:
  - {alert: HighLoad, expr: 'max_over_time(load[30s]) > 0'}
"""
MAX_DELAY_S = 180


def check_silent_producer():
    with start_cluster(1, RULES) as cluster:
        receiver, stop_time = cluster.receiver, get_next_step(45)

        def get_samples(now):
            samples = [(build_labels("load", "node", name), now, 0) for name in "abcd"]
            if now < stop_time or now == stop_time and IS_CONTROL:
                samples.append((build_labels("load", "node", "removed"), now, 1 if now < stop_time else STALE_MARKER))
            return samples

        cluster.start_sender(get_samples)
        wait_until(lambda: receiver.list_notifications("HighLoad"), 90, "the start")
        end = wait_until(lambda: receiver.list_notifications("HighLoad", is_end=True), 780, "the end")[0]
        delay_s = round(end["received_at"] - stop_time)
        return (delay_s <= MAX_DELAY_S, f"an end within {MAX_DELAY_S} s of the last sample, with endsAt 30 s after it",
                f"an end after {delay_s} s, with endsAt {round(end['ends_at'] - stop_time)} s after it")


run_scenario(check_silent_producer)
