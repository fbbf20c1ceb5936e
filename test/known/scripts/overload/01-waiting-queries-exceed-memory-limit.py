"""M1: a small node that gets several times the queries that it can answer exceeds its memory limit. [slow] [timing]

A node of 256 MiB on two cores has 300,000 series and 1,500 panels. About 1,000 queries wait at a time.
"""
import os
import pathlib
import subprocess
import sys
import tempfile
import time

BINARY, PORT, LIMIT_MIB = os.environ["PANEDB_BINARY"], int(os.environ["BASE_PORT"]), 256


def read_anonymous_mib(process):
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) >> 10


with tempfile.TemporaryDirectory() as directory:
    cores = sorted(os.sched_getaffinity(0))[-2:]
    node = subprocess.Popen([BINARY, "serve", f"--listen=127.0.0.1:{PORT}", "--partitions=8", f"--memory-limit={LIMIT_MIB}MiB", "--placement=maintain-all",
                             "--summary-memory=140MiB"], cwd=directory, stderr=subprocess.DEVNULL, preexec_fn=lambda: os.sched_setaffinity(0, cores))
    time.sleep(5)
    load = subprocess.Popen([BINARY, "loadgen", f"--target=http://127.0.0.1:{PORT}", "--workload=moraine", "--hosts=600", "--panels=1500", "--history=12m",
                             "--duration=2m"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    peak_mib = 0
    try:
        while load.poll() is None and peak_mib <= LIMIT_MIB:
            peak_mib = max(peak_mib, read_anonymous_mib(node))
            time.sleep(0.02)
    finally:
        for process in (load, node):
            process.kill()
            process.wait()
print(f"expected: at most {LIMIT_MIB} MiB\nactual:   {peak_mib} MiB")
sys.exit(1 if peak_mib > LIMIT_MIB else 0)
