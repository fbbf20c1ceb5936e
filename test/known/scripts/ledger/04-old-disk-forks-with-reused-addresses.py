#!/usr/bin/env python3
"""P1, P5, F5: one old disk forks the cluster although the node has --initial-peers, or --join, that names its peers.

[timing] Two of three founders are lost and removed by force. The survivor's directory is copied. Two empty nodes start at the same peer
addresses. All three lose power, the survivor returns with the copy, and the others start 12 s later.
FLAG=--join gives the survivor that flag too. --control keeps its current directory.
"""
from cluster_helpers import *

HOST_COUNT, DELAY_S = 100, 12


def run_rollback(cluster):
    nodes = cluster.found_cluster(3, "--partitions", "4")
    survivor, *peers = nodes
    survivor.save_lines([f'up{{instance="host-{host}"}} 1' for host in range(HOST_COUNT)])
    status = survivor.get_status()
    for peer in peers:
        peer.wipe()
    require(survivor.run_command("node", "remove", "--force", "--confirm", *(peer.get_id(status) for peer in peers))[0] == 0, "the forced removal failed")
    require(wait_until(survivor.is_ready, 60), "the survivor is not ready")
    time.sleep(5)
    survivor.stop()
    old_directory = cluster.directory / "old-disk"
    shutil.copytree(survivor.data_directory, old_directory)
    if os.environ.get("FLAG") == "--join":
        survivor.flags = ["--join", ",".join(peer.peer_address for peer in peers)]
    for node in nodes:
        node.start()
    cluster.require_healthy(nodes)

    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(survivor.data_directory)
        old_directory.rename(survivor.data_directory)
    survivor.start()
    timestamp_ms = int(time.time() * 1000)
    lines = [f'payment{{instance="host-{host}"}} 1 {timestamp_ms}' for host in range(HOST_COUNT)]
    is_saved = wait_until(lambda: survivor.write_lines(lines, 3)[0] == 204, DELAY_S)
    log("acknowledged by the survivor alone:", bool(is_saved))
    for peer in peers:
        peer.start()

    def is_recovered():
        if not survivor.is_running():
            log("the survivor exited:", survivor.log_path.read_text().splitlines()[-1])
            survivor.start()
        return all(node.is_ready() for node in nodes) and peers[0].is_healthy()

    require(wait_until(is_recovered, 120, 1), "the cluster did not recover")
    if not is_saved:
        survivor.save_lines(lines)
    time_s = timestamp_ms / 1000
    reply = wait_until(lambda: (reply := peers[0].query_instant("count(payment)", time=time_s, min_watermark=time_s))[0] == 200 and reply, 150, 1)
    count = require(reply, "no query was answered")[1]
    return count == HOST_COUNT, f"{HOST_COUNT} acknowledged samples", f"{count:.0f}"


run_scenario(run_rollback, memory_limit="256MiB")
