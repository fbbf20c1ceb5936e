"""A2 ("an alert with a producer's labels does not resolve because that producer lags"): it does if the producer has an intermittent series.

One node, no fault. Host a of five pushes every 5 s, with one more series in every fourth push. Its sender is cut off for 70 s, in which
load is 95 for 30 s. It then sends current samples, and the backlog 20 s later. With --control every push has the additional series.
[slow] [timing]
"""
from ruleslab import *

RULES = """groups:
- name: hosts
  rules:
  - {alert: HostLoad, expr: 'load > 90'}
  - {alert: ErrorRate, expr: 'rate(errors_total[1m]) > 0.9'}
"""


def check_backlog():
    with start_cluster(1, RULES) as cluster:
        receiver, cut_time, backlog = cluster.receiver, (int(time.time()) + 100) // 15 * 15, []

        def build_push(now):
            samples = [(build_labels("load", "node", "a"), now, 95 if cut_time + 15 <= now < cut_time + 45 else 1), (build_labels("errors_total", "node", "a"), now, now)]
            if IS_CONTROL or now % 20 == 0:
                samples.append((build_labels("task_seconds", "node", "a"), now, 1))
            if cut_time < now < cut_time + 70:
                backlog.extend(samples)
                return []
            return samples

        cluster.start_sender(lambda now: [(build_labels(name, "node", host), now, 1) for name in ("load", "errors_total") for host in "bcde"])
        cluster.start_sender(build_push)
        sleep_until(cut_time + 90)
        if (reply := write_samples(cluster.urls[0], backlog))[0] != 204:
            raise SetupError(f"the backlog got {reply}")
        wait_until(lambda: receiver.list_notifications("HostLoad", is_end=True), 75, "the end of HostLoad", False)
        time.sleep(1)
        if len(cluster.query_range("rate(errors_total[1m]) > 0.9", cut_time, cut_time + 90)[0]["values"]) != 7 or not cluster.query_range("load > 90", cut_time, cut_time + 90):
            raise SetupError("the final samples do not imply the expected alerts")
        for name in ("HostLoad", "ErrorRate"):
            receiver.print_notifications(name)
        actual = {"has_load_page": bool(receiver.list_notifications("HostLoad")), "has_error_rate_end": bool(receiver.list_notifications("ErrorRate", is_end=True))}
        expected = {"has_load_page": True, "has_error_rate_end": False}
        return actual == expected, expected, actual


run_scenario(check_backlog)
