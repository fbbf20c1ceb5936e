"""K9, K10: a restore exits 0 while most of its samples cannot be queried.

Trigger: a backup is taken just after a load of 6 hours of history, while the source's watermark is still behind.
         One series ends early without a stale marker.
Effect:  the target's watermark stays where that series ended, until a sender writes.
Control: no series ends.

[timing] The source's watermark can catch up before the backup.
"""
from maintenance_helpers import *

MINUTE = 60_000


def check_restored_samples(environment):
    source = environment.start_node("source", "--partitions=4")
    target = environment.start_node("target", "--partitions=4")
    end = get_now_ms() // MINUTE * MINUTE - 600 * MINUTE
    start = end - 360 * MINUTE
    for slice_start in range(start, end, 10 * MINUTE):
        points = [(timestamp, 1.0) for timestamp in range(slice_start, slice_start + 10 * MINUTE, 15_000)]
        names = ["load"] + (["ended"] if slice_start < start + 30 * MINUTE and not IS_CONTROL else [])
        source.save_series([({"__name__": name, "job": "a", "instance": "a"}, points) for name in names])
    for node, command in ((source, "backup"), (target, "restore")):
        code, output = node.run_tool(command, environment.directory / "backup")
        print(output)
        require(code == 0, output)
    manifest = json.loads((environment.directory / "backup/manifest.json").read_text())
    print(f"the backup's watermark is {(end - manifest['watermark']) / MINUTE:.1f} minutes before the last sample")
    source.wait_for_watermark(end - 15_000)
    time.sleep(10)
    print(f"the target's watermark is {(end - target.get_watermark()) / MINUTE:.1f} minutes before the last sample")

    def count_steps(node):
        _, answer = node.call_api("/api/v1/query_range", {"query": "load", "start": start / 1000, "end": end / 1000 - 60, "step": 60})
        return len(answer["data"]["result"][0]["values"])

    return count_steps(source), count_steps(target)


run_scenario(check_restored_samples)
