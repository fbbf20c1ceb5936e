"""K9: one acknowledged series of wide native histograms makes `panedb backup` fail for the whole cluster.

Trigger: one series has a histogram of 5,000 buckets every second for an hour, on a node of 256 MiB. No fault.
Effect: the backup retries "select a shorter time range (query-memory-limit) (backup-partition-unavailable)" without progress.
The script stops it after TIMEOUT_S.
Cause: exportPage (internal/backup/export.go) scans a series over the whole range of a file, which
internal/store/read_memory.go:36 refuses. The client never shortens the range.
Control: the histograms have 160 buckets.
"""

from helpers import *

BUCKET_COUNT, SAMPLE_COUNT, TIMEOUT_S = 160 if IS_CONTROL else int(os.environ.get("BUCKET_COUNT", 5000)), 3600, int(os.environ.get("TIMEOUT_S", 40))

with start_nodes(1, 256) as (node,):
    prefix = (encode_integer(1, BUCKET_COUNT) + encode_double(3, 1.0) + encode_varint(4 << 3) + encode_zigzag(8)
              + encode_field(11, b"\x08\x00" + encode_integer(2, BUCKET_COUNT)) + encode_field(12, b"\x02" + b"\0" * (BUCKET_COUNT - 1)))
    start_ms = get_now_ms() - 30_000 - SAMPLE_COUNT * 1000
    for first in range(0, SAMPLE_COUNT, 40):
        node.save_series([encode_series({"__name__": "latency", "instance": "h"}, histograms=[prefix + encode_integer(15, start_ms + index * 1000) for index in range(first, first + 40)])])
    node.wait_for_watermark(start_ms + SAMPLE_COUNT * 1000)
    result = subprocess.run(["timeout", str(TIMEOUT_S), os.environ["PANEDB_BINARY"], "backup", node.directory / "backup", f"--url=http://127.0.0.1:{node.port}",
                             f"--token-file={node.directory}/admin-token"], capture_output=True, text=True)
    print(result.stdout, result.stderr[-600:], node.describe_memory())
    report_result("exit status 0", f"exit status {result.returncode}", result.returncode != 0)
