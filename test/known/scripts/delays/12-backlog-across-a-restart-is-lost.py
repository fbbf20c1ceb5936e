"""S3, docs/epochs.md ("at any rate if it comes newest first or series by series"): a sender that returns within the lateness window loses samples.

One node, 20 current hosts. Two more are 370 s behind, and then cut off until they are 540 s behind. The node restarts 140 s before they return.
One then sends its backlog newest first, and the other series by series, each
within 100 s, beside its current scrapes. With --control they send it oldest first, at the same rate.
[slow]
"""
from ruleslab import *

SILENCE_S, DRAIN_S, SERIES_COUNT = 540, 100, 20


def check_backlog():
    with start_cluster(1, "groups: []\n") as cluster:
        stop_time = (int(time.time()) - 370) // 5 * 5
        return_time = stop_time + SILENCE_S
        hosts = ["newest-first", "by-series"]

        def build_scrape(host, now):
            return [(build_labels("load", "edge", host, core=str(core)), now, 1) for core in range(SERIES_COUNT)]

        cluster.start_sender(lambda now: [(build_labels("load", "node", f"host-{index}"), now, 1) for index in range(20)])
        time.sleep(15)
        for now in range(stop_time - 25, stop_time + 1, 5):
            write_samples(cluster.urls[0], [sample for host in hosts for sample in build_scrape(host, now)])
            time.sleep(1)
        time.sleep(10)
        cluster.restart_node(0)
        cluster.start_sender(lambda now: [sample for host in hosts for sample in build_scrape(host, now) if now >= return_time])
        backlogs = {host: [sample for now in range(stop_time + 5, return_time, 5) for sample in build_scrape(host, now)] for host in hosts}
        if not IS_CONTROL:
            backlogs["newest-first"].reverse()
            backlogs["by-series"].sort(key=lambda sample: int(sample[0]["core"]))
        sample_count, part_size = len(backlogs[hosts[0]]), len(backlogs[hosts[0]]) // SERIES_COUNT
        for part in range(SERIES_COUNT):
            sleep_until(return_time + 1 + part * DRAIN_S / SERIES_COUNT)
            for host in hosts:
                status, _, body = write_samples(cluster.urls[0], backlogs[host][part * part_size:(part + 1) * part_size])
                if status != 204:
                    log_event(f"{host}: {status} {body[:130]}")
        log_event(f"watermark age: {time.time() - cluster.get_watermark():.0f} s")
        rows = cluster.query_instant(f'sum by (instance) (count_over_time(load{{job="edge"}}[{SILENCE_S - 2}s]))', time=return_time - 1, min_watermark=return_time)
        missing = {row["metric"]["instance"]: sample_count - int(row["value"][1]) for row in rows}
        return missing == dict.fromkeys(hosts, 0), f"all {sample_count} samples of each backlog", f"missing: {missing}"


run_scenario(check_backlog)
