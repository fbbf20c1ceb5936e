"""[slow] [timing] B3: the epoch records of lagging producers take memory in proportion to the partition count, whatever --memory-limit is.

Trigger: a node with --partitions=512 and --memory-limit=256MiB. 12,000 of 26,000 producers send a backlog, while two
clients repeat a trivial query with min_watermark, which opens 20 epochs a second.
Effect: the memory budget is exhausted, and writes get 503 memory-in-use. The peak is 242 MiB instead of 189, so M1 held.
PARTITION_COUNT=256 fails too; the default of 64 passes.
Cause: internal/watermark/barrier.go allows 512 KiB of records for each replica, with no bound for the node.
Control: the queries have no min_watermark.
"""

import itertools
import os
import pathlib
import re
import threading
import time

from keeping_helpers import IS_CONTROL, get_now_ms, run_scenario, send_request, write_series

PARTITION_COUNT, LIMIT_MIB = int(os.environ.get("PARTITION_COUNT", 512)), int(os.environ.get("LIMIT_MIB", 256))
LAGGING_COUNT, BATCH_SIZE = 12_000, 1000


def create_series(job, first_index, count, timestamps):
    points = [(time_ms, 1.0) for time_ms in timestamps]
    return [({"__name__": "load", "job": job, "instance": str(index)}, points) for index in range(first_index, first_index + count)]


def run_test(environment):
    node = environment.start_node("node", f"--memory-limit={LIMIT_MIB}MiB", f"--partitions={PARTITION_COUNT}")
    now_ms = get_now_ms()
    start_ms, refusals = now_ms - 500_000, []
    for first_index in range(0, LAGGING_COUNT + 2000, BATCH_SIZE):
        node.save_series(create_series("current", first_index, BATCH_SIZE, [now_ms]))
    node.wait_for_watermark(now_ms - 30_000)
    for first_index in range(0, LAGGING_COUNT, BATCH_SIZE):
        node.save_series(create_series("lagging", first_index, BATCH_SIZE, range(start_ms - 20_000, start_ms, 5000)))

    def send_queries():
        while True:
            send_request(node.url + "/api/v1/query?query=1&time=1" + ("" if IS_CONTROL else "&min_watermark=0.001"), timeout_s=3)
            time.sleep(0.01)

    def send_backlog():
        for time_ms in itertools.count(start_ms, 5000):
            for first_index in range(0, LAGGING_COUNT, BATCH_SIZE):
                while (reply := write_series(node.url, create_series("lagging", first_index, BATCH_SIZE, [time_ms])))[0] == 503:
                    refusals.append(reply[2])
                    time.sleep(0.1)
                time.sleep(0.02)

    for function in send_queries, send_queries, send_backlog:
        threading.Thread(target=function, daemon=True).start()
    peak_mib = 0
    for _ in range(200):
        time.sleep(0.2)
        status = pathlib.Path(f"/proc/{node.process.pid}/status").read_text()
        peak_mib = max(peak_mib, int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024)
    print(f"peak {peak_mib} MiB;", refusals[:1])
    return "0 MiB over the limit, 0 refused writes", f"{max(peak_mib - LIMIT_MIB, 0)} MiB over the limit, {len(refusals)} refused writes"


run_scenario(run_test)
