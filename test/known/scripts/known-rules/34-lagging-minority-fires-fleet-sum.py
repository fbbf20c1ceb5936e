"""KB9: a fleet sum fires because one of its eleven producers is 60 s late, with no fault of panedb. Every sample is saved.

--control omits the delay.
[slow]
"""
from ruleslab import *

EXPRESSION = "sum(rate(requests_total[30s])) < 10.5"
RULES = f"groups: [{{name: fleet, rules: [{{alert: TrafficDrop, expr: '{EXPRESSION}'}}]}}]\n"


def check_lag():
    with start_cluster(1, RULES) as cluster:
        lag_start = get_next_step(60)

        def build_samples(instances, now):
            return [(build_labels("requests_total", "web", name), now, now - lag_start + 1000) for name in instances]

        senders = [cluster.start_sender(lambda now, instances=instances: build_samples(instances, now)) for instances in ("abcdefghij", "k")]
        sleep_until(lag_start)
        senders[1].is_paused = not IS_CONTROL
        sleep_until(lag_start + 60)
        senders[1].is_paused = False
        cluster.wait_for_watermark(lag_start + 90)
        if cluster.query_range(EXPRESSION, lag_start, lag_start + 75) or any(sender.refusals for sender in senders):
            raise SetupError("the expression holds over the saved samples")
        starts = {n["starts_at"] for n in cluster.receiver.list_notifications("TrafficDrop") if n["starts_at"] >= lag_start}
        return not starts, "no notification: the expression holds at no step of the saved samples", f"{len(starts)} starts"


run_scenario(check_lag)
