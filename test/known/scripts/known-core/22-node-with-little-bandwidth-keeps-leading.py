#!/usr/bin/env python3
"""F1: one node's network carries a small part of the write rate. It keeps its leaderships, and the other nodes acknowledge no write.

[timing] The connections share the bandwidth fairly, as under fq_codel, so small messages are not delayed. --control isolates the node instead.
"""
from network_harness import *

BYTES_PER_SECOND, FAULT_DURATION_S, SLOW_INDEX = 20_000, 60, 1


def run_scenario():
    with start_cluster(3, "--partitions", "12", proxied_indexes=range(3)) as cluster:
        probe = AvailabilityProbe(cluster, [0, 2], series_count=4000)
        time.sleep(8)
        start_time = time.monotonic()
        if IS_CONTROL:
            isolate_node(cluster, SLOW_INDEX)
        else:
            limit_bandwidth(cluster, SLOW_INDEX, BYTES_PER_SECOND)
        time.sleep(FAULT_DURATION_S)
        interruptions = probe.measure_interruptions(start_time, time.monotonic())
        print(format_interruptions(interruptions))
        print(f"the slow node leads {sum(partition['leader'] == SLOW_INDEX + 1 for partition in cluster.get_status()['partitions'])} of 12 partitions")
        for key in sorted(key for key, seconds in interruptions.items() if seconds >= 10):
            print("   ", *key, probe.last_errors.get(key))
        longest_s = max(seconds for (kind, _), seconds in interruptions.items() if kind == "write")
        return "the other nodes acknowledge writes again within 20 s", f"no write for {longest_s} s of {FAULT_DURATION_S} s", longest_s >= 20


run_script(run_scenario)
