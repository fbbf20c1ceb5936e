"""W7, docs/writing.md: large writes that arrive at different nodes together wait for each other, and stop all other writes meanwhile.

[timing] Three nodes with --write-memory 4MiB. Every 11 s each node receives one large write, which fits an idle cluster and is retried after 503.
A small writer on each node measures its latency. With --control the large writes are 2 s apart.
"""
import collections

from ruleslab import *

SERIES_COUNT, DURATION_S = int(os.environ.get("SERIES_COUNT", 700)), int(os.environ.get("DURATION_S", 66))


def check_writes():
    with start_cluster(3, "groups: []\n", "--write-memory=4MiB") as cluster:
        latencies, statuses, durations = [], collections.Counter(), []

        def send_large_write(index):
            body = "".join(f'object_info{{job="objects",instance="host-{row % 50}",path="{os.urandom(500).hex()}"}} 1 {int(time.time() * 1000)}\n' for row in range(SERIES_COUNT)).encode()
            return lambda: send_request(cluster.urls[index] + "/api/v1/import/prometheus", body, {"Content-Type": "text/plain"})

        def send_small_writes(index):
            while time.time() < start_time + DURATION_S:
                now = time.time()
                statuses["small", write_samples(cluster.urls[index], [(build_labels("load", "node", f"host-{index}-{host}"), now, 1) for host in range(8)])[0]] += 1
                latencies.append(time.time() - now)
                time.sleep(0.1)

        def send_large_writes(index):
            for due_time in range(start_time, start_time + DURATION_S, 11):
                send, due_time = send_large_write(index), due_time + 2 * index * IS_CONTROL
                sleep_until(due_time)
                while (status := send()[0]) != 204 and time.time() < start_time + DURATION_S:
                    statuses["large", status] += 1
                    time.sleep(1)
                durations.append(round(time.time() - due_time, 1))

        time.sleep(8)
        if (reply := send_large_write(0)())[0] != 204:
            raise SetupError(f"the large write does not fit an idle cluster: {reply}")
        start_time = int(time.time()) + 2
        threads = [threading.Thread(target=target, args=(index,)) for target in (send_small_writes, send_large_writes) for index in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        log_event(f"replies: {dict(statuses)}; durations of the large writes: {durations}")
        slow_count = sum(latency > 2.5 for latency in latencies)
        return slow_count < 3, "no small write waits for the pause timeout", f"{slow_count} small writes took over 2.5 s, and up to {max(latencies):.1f} s"


run_scenario(check_writes)
