#!/usr/bin/env python3
"""A drain does not finish while another node of its groups is down, although --replicas other nodes are reachable.

--control stops no node.
"""

import subprocess
import time

from maintenance_helpers import IS_CONTROL, get_cluster_status, get_now_ms, run_scenario, start_nodes


def run_test(environment):
    cluster = environment.create_cluster("node", 5, "--partitions=16")
    for node, zone in zip(cluster, "abbcc"):
        node.flags.append(f"--zone={zone}")
    start_nodes(cluster)
    stopped, drained = cluster[0], cluster[4]
    drained.save_series([({"__name__": "load", "instance": f"h{index}"}, [(get_now_ms(), 1.0)]) for index in range(100)])
    drained_id = next(member["id"] for member in get_cluster_status(drained)["nodes"] if drained.url.endswith(member["clientAddress"]))
    if not IS_CONTROL:
        stopped.stop()
    time.sleep(8)
    try:
        outcome = f"exit status {drained.run_tool('node', 'drain', drained_id, timeout_s=40)[0]}"
    except subprocess.TimeoutExpired:
        outcome = "still draining after 40 s"
    print(drained.run_tool("status")[1])
    return "exit status 0", outcome


run_scenario(run_test)
