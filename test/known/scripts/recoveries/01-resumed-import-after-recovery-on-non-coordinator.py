"""[fixed] K3, K4: after the forced recovery of a damaged log on a node that is not the coordinator, an interrupted import starts again.

Trigger: three nodes with --replicas=1. An import is interrupted, one byte of a non-coordinator's log is corrupted, and the
operator runs `node remove --force --confirm` there and repeats the import.
Effect without the fix: epoch numbers get no gap, so the state file stays valid and the lost units are skipped.
Control: the state file is removed before the second import.
"""

import signal
import subprocess
import time

from keeping_helpers import IS_CONTROL, find_coordinator, get_now_ms, require, run_scenario, start_nodes, wait_until

FILE_COUNT, HOST_COUNT, HOUR_MS = 40, 50, 3_600_000


def run_test(environment):
    nodes = start_nodes(environment.create_cluster("node", 3, "--partitions=6", "--replicas=1"))
    coordinator = find_coordinator(nodes)
    damaged = next(node for node in nodes if node is not coordinator)
    now_ms = get_now_ms() // 15000 * 15000 - 60000
    coordinator.save_series([({"__name__": "heartbeat", "job": "a", "instance": "h"}, [(now_ms, 1.0)])])
    coordinator.wait_for_watermark(now_ms)
    files = [f"hour-{hour}.om" for hour in range(FILE_COUNT)]
    for hour, name in enumerate(files):
        start_ms = now_ms - (hour + 2) * HOUR_MS
        lines = [f'load{{job="a",instance="h{host}"}} 1 {time_ms / 1000}\n' for host in range(HOST_COUNT) for time_ms in range(start_ms, start_ms + HOUR_MS, 15000)]
        (environment.directory / name).write_text("".join(lines) + "# EOF\n")
    importer = subprocess.Popen([coordinator.binary, "import", *files, f"--url={coordinator.url}", f"--token-file={environment.token_file}"],
                                cwd=environment.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    environment.processes.append(importer)
    state_file = environment.directory / "panedb-import.state"
    wait_until(lambda: state_file.exists() and state_file.read_text().count("\n") > 10, 60, "the import has not finished 10 units", 0.005)
    importer.kill()
    time.sleep(2)  # The node logs further epochs, but writes no checkpoint.
    damaged.stop(signal.SIGKILL)

    segment = sorted((damaged.data_directory / "replicas/wal").glob("*.wal"))[-1]
    content = bytearray(segment.read_bytes())
    content[len(content.rstrip(b"\0")) // 2] ^= 0xFF
    segment.write_bytes(content)
    damaged.start()
    wait_until(lambda: "from the damage on" in damaged.run_tool("node", "remove", "--force")[1], 20, "the node reports no damaged log")
    time.sleep(2)
    code, output = damaged.run_tool("node", "remove", "--force", "--confirm")
    print(output)
    require(code == 0, "the recovery failed")
    for node in nodes:
        node.wait_until_ready()
    time.sleep(5)
    print("coverage after the recovery:", coordinator.query("heartbeat", now_ms)["coverage"])

    if IS_CONTROL:
        state_file.unlink()
    code, output = coordinator.run_tool("import", *files)
    print(output)
    require(code == 0, "the second import failed")
    sample_count = coordinator.query("sum(count_over_time(load[2d]))", now_ms, min_watermark="0.001")["data"]["result"][0]["value"][1]
    return f"{FILE_COUNT * HOST_COUNT * 240} samples", f"{sample_count} samples"


run_scenario(run_test)
