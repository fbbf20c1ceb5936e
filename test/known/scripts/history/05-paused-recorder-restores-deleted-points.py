"""K7, F1: a node that is paused while it stores recorded points writes them after a delete_series has returned 204, and they stay.

The script loads 6 hours of history into three nodes. While they store the recorded points, it repeatedly
pauses one node for 5 s, deletes one host's recorded series through another, and resumes the node.
--control pauses no node.

[slow] [timing]
"""
from ruleslab import *

HOST_COUNT, NAME_COUNT, HISTORY_S = 1200, 12, 21600
RULES = "groups:\n- name: web\n  rules:\n" + "".join(f"  - record: p{i}\n    expr: quantile_over_time(0.{i}, load[10m])\n" for i in range(NAME_COUNT))


def list_samples(now):
    return [(build_labels("load", "web", f"host-{i}"), now, now % 977) for i in range(HOST_COUNT)]


def check_deletions():
    with start_cluster(3, RULES) as cluster:
        next_time = (int(time.time()) - HISTORY_S) // 60 * 60
        while next_time < time.time() - 600:
            samples = [sample for now in range(next_time, next_time + 600, 60) for sample in list_samples(now)]
            wait_until(lambda: write_samples(cluster.urls[0], samples)[0] == 204, 60, "a write")
            next_time += 600
        cluster.start_sender(list_samples, history_s=int(time.time()) - next_time, interval_s=60)
        end = time.time() - 2400

        def list_boundaries():
            return [series["values"][-1][0] for series in cluster.query_instant("panedb_rule_stored[8h]", time=time.time())] or [0]

        def count_points(selector, index):
            return sum(len(series["values"]) for series in cluster.query_instant(selector + "[8h]", index, time=end))

        wait_until(lambda: cluster.get_watermark() > end and max(list_boundaries()) > end - HISTORY_S + 4000, 200, "stored points")
        selectors, count_at_reply = [], 0
        while min(list_boundaries()) <= end and len(selectors) < 12:
            paused_index = len(selectors) % 3
            selectors.append(f'{{__name__=~"p[0-9]+",instance="host-{len(selectors)}"}}')
            if not IS_CONTROL:
                cluster.processes[paused_index].send_signal(signal.SIGSTOP)
                time.sleep(5)
            delete_series(cluster.urls[(paused_index + 1) % 3], selectors[-1], end=end)
            count_at_reply += count_points(selectors[-1], (paused_index + 1) % 3)
            cluster.processes[paused_index].send_signal(signal.SIGCONT)
            cluster.wait_until_ready()
            time.sleep(1)
        wait_until(lambda: min(list_boundaries()) > end, 300, "stored points")
        time.sleep(10)
        final_count = sum(count_points(selector, 0) for selector in selectors)
        describe = f"after {len(selectors)} deletions, the deleted series have {{}} points at the 204, and {{}} in the end".format
        return count_at_reply + final_count == 0, describe(0, 0), describe(count_at_reply, final_count)


run_scenario(check_deletions)
