"""[fixed] K3: an interrupted import starts again after the forced recovery of a partition's log.

Trigger: an import into a single node is interrupted. One byte of the node's log is corrupted, in a frame
with imported samples. The operator runs `node remove --force --confirm`, as documented, and repeats the import.
Effect without the fix: only partitions have lost entries, so the state file stays valid. The import skips the lost units and reports success.
Control: the state file is removed before the second import.
"""

import shutil
import signal
import subprocess
import time

from keeping_helpers import IS_CONTROL, get_now_ms, require, run_scenario, wait_until

FILE_COUNT, HOST_COUNT, HOUR_MS = 40, 50, 3_600_000


def start_with_damaged_partition_log(environment, node):
    """Corrupts one frame without entries of the metadata group. A frame can hold those of several groups."""
    intact_directory = shutil.copytree(node.data_directory, environment.directory / "intact")
    for offset_percent in 50, 40, 60, 30, 70:
        segment = sorted((node.data_directory / "replicas/wal").glob("*.wal"))[-1]
        content = bytearray(segment.read_bytes())
        content[len(content.rstrip(b"\0")) * offset_percent // 100] ^= 0xFF
        segment.write_bytes(content)
        node.start()
        wait_until(lambda: "damaged log" in node.run_tool("node", "remove", "--force")[1], 60, "the node reports no damaged log")
        time.sleep(2)
        if "metadata group" not in node.run_tool("node", "remove", "--force")[1]:
            return
        node.stop(signal.SIGKILL)
        shutil.rmtree(node.data_directory)
        shutil.copytree(intact_directory, node.data_directory)
    require(False, "every corrupted frame had metadata entries")


def run_test(environment):
    node = environment.start_node("node", "--partitions=4")
    now_ms = get_now_ms() // 15000 * 15000 - 60000
    node.save_series([({"__name__": "heartbeat", "job": "a", "instance": "h"}, [(now_ms, 1.0)])])
    node.wait_for_watermark(now_ms)
    files = [f"hour-{hour}.om" for hour in range(FILE_COUNT)]
    for hour, name in enumerate(files):
        start_ms = now_ms - (hour + 2) * HOUR_MS
        lines = [f'load{{job="a",instance="h{host}"}} 1 {time_ms / 1000}\n' for host in range(HOST_COUNT) for time_ms in range(start_ms, start_ms + HOUR_MS, 15000)]
        (environment.directory / name).write_text("".join(lines) + "# EOF\n")
    importer = subprocess.Popen([node.binary, "import", *files, f"--url={node.url}", f"--token-file={environment.token_file}"],
                                cwd=environment.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    environment.processes.append(importer)
    state_file = environment.directory / "panedb-import.state"
    wait_until(lambda: state_file.exists() and state_file.read_text().count("\n") > 10, 60, "the import has not finished 10 units", 0.005)
    importer.kill()
    time.sleep(20)  # The node logs further epochs.
    node.stop(signal.SIGKILL)  # A clean stop would leave no log.

    start_with_damaged_partition_log(environment, node)
    code, output = node.run_tool("node", "remove", "--force", "--confirm")
    print(output)
    require(code == 0 and "metadata group" not in output, "the recovery failed, or included the metadata group")
    node.wait_until_ready()

    if IS_CONTROL:
        state_file.unlink()
    code, output = node.run_tool("import", *files)
    print(output)
    require(code == 0, "the second import failed")
    sample_count = node.query("sum(count_over_time(load[2d]))", now_ms)["data"]["result"][0]["value"][1]
    return f"{FILE_COUNT * HOST_COUNT * 240} samples", f"{sample_count} samples"


run_scenario(run_test)
