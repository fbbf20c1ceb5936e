"""P4, R15: after a query_offset is added, and removed again within that offset, a recorded name has a gap that later answers fill.

--control starts with the query_offset, and only removes it.
"""
from ruleslab import *


def format_rules(offset):
    return f"groups:\n- name: web\n  query_offset: {offset}\n  rules:\n  - record: load:sum\n    expr: sum(load)\n"


def check_points():
    with start_cluster(1, format_rules("5m" if IS_CONTROL else "0s")) as cluster:
        next_time = (int(time.time()) - 7200) // 15 * 15

        def load_history(duration_s):
            nonlocal next_time
            samples = [(build_labels("load", "web", "a"), now, 1) for now in range(next_time, next_time + duration_s, 15)]
            next_time += duration_s
            wait_until(lambda: write_samples(cluster.urls[0], samples)[0] == 204, 30, "a write")
            wait_until(lambda: cluster.get_watermark() >= next_time - 45, 60, "the watermark")

        load_history(600)
        cluster.reload_rules(format_rules("5m"))
        load_history(120)
        cluster.reload_rules(format_rules("0s"))
        load_history(90)
        step = cluster.get_watermark()
        count_points = lambda: cluster.query_instant("count_over_time(load:sum[10m])", time=step)[0]["value"][1]
        first_count = count_points()
        load_history(360)
        second_count = count_points()
        describe = "count_over_time(load:sum[10m]) at one time is {}, and later {}".format
        return first_count == second_count == "40", describe(40, 40), describe(first_count, second_count)


run_scenario(check_points)
