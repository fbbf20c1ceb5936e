"""M1, W7, R12: the replicated alert state fills the memory budget of every node, and writes are refused even after the load and the rules are removed. [slow]

Three nodes of 256 MiB, and three rules with 6,000 alerts each, which is within the limit of 8,192 per node. A label has $value and
1.5 kB of text. Alertmanager works. After at most 150 s the sender stops and the rules are removed; later all nodes are restarted.
--control leaves $value out of the label.
"""
from ruleslab import *

SERIES_COUNT = 6000
LABEL = "{{ $labels.path }} " + ("" if IS_CONTROL else "{{ $value }} ") + "x" * 1500
RULES = "groups:\n- name: disks\n  rules:\n" + "".join(f"  - alert: Usage{i}\n    expr: usage{i} > 0\n    labels: {{description: '{LABEL}'}}\n" for i in range(3))


class DiscardingList(list):
    def extend(self, _):
        pass


def check_recovery():
    with start_cluster(3, RULES, "--memory-limit=256MiB") as cluster:
        cluster.receiver.notifications = DiscardingList()
        last_reply = [None]

        def accepts_write():
            status, _, body = write_samples(cluster.urls[0], [(build_labels("probe", "probe", f"host-{i}"), time.time(), 1) for i in range(20)], 10)
            last_reply[0] = f"{status} {body.decode().strip()}"
            time.sleep(1)
            return status == 204

        def log_memory(stage):
            lines = send_request(cluster.urls[0] + "/metrics")[2].decode().splitlines()
            sizes = [line.removeprefix("panedb_memory_used_bytes") for line in lines if line.startswith("panedb_memory_used_bytes") and float(line.split()[-1]) > 1e7]
            log_event(f"{stage}: {sizes}; a write of 20 samples gets {last_reply[0]}")

        sender = cluster.start_sender(lambda now: [(build_labels(f"usage{i}", "node", f"host-{j % 10}", path=str(j)), now, now % 10000 + 1) for i in range(3) for j in range(SERIES_COUNT)],
                                      interval_s=15, timeout_s=15)
        wait_until(lambda: len(sender.queue) > 2 * 3 * SERIES_COUNT, 150, "writes to be refused", is_required=False)
        sender.is_stopped = True
        accepts_write()
        log_memory("the sender has stopped")
        cluster.reload_rules("groups: []\n")
        results = [bool(wait_until(accepts_write, 60, "a write", is_required=False))]
        log_memory("the rules are removed")
        for index in range(3):
            cluster.stop_node(index)
        for index in range(3):
            cluster.start_node(index)
        time.sleep(50)
        results.append(bool(wait_until(accepts_write, 60, "a write", is_required=False)))
        log_memory("all nodes are restarted")
        return all(results), "writes are accepted again", f"accepted after the removal of the rules: {results[0]}, and after a restart: {results[1]}; last reply: {last_reply[0]}"


run_scenario(check_recovery)
