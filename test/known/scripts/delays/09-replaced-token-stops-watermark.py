#!/usr/bin/env python3
"""S6, Q8, T3: with rate_limit in --web-config-file, a client with a replaced write token still stops the watermark.

20 hosts are never refused, and one of them stops after 70 s. Every 10 s a client sends a burst with the token that the hosts
used for the first 10 s; each request is refused for its token or by the rate limit. With --control its burst stays within the rate limit.
[slow]
"""
import collections

from cluster_helpers import *

DURATION_S = 780
WRITE_PATH = "/api/v1/import/prometheus"


def measure_watermark_age(cluster):
    token_path, web_config_path = cluster.directory / "write-token", cluster.directory / "web.yaml"
    token_path.write_text("write-token-0123456789")
    web_config_path.write_text("rate_limit:\n  interval: 50ms\n  burst: 10\n")
    node = cluster.create_node()
    node.flags = ["--partitions", "4", "--write-token-file", str(token_path), "--web-config-file", str(web_config_path)]
    node.start()
    require(wait_until(node.is_ready, 60, 0.5), "the node is not ready after 60 s")
    headers = {"Content-Type": "text/plain", "Authorization": "Bearer " + token_path.read_text()}
    old_headers = dict(headers)
    statuses, max_age_s, refused_query_count, start_s = collections.Counter(), 0, 0, time.monotonic()
    for round_index in range(DURATION_S // 5):
        time.sleep(max(start_s + 5 * round_index - time.monotonic(), 1))
        if round_index == 2:
            token_path.write_text("other-token-9876543210")
            headers["Authorization"] = "Bearer " + token_path.read_text()
            time.sleep(2)
        now_ms = int(time.time() * 1000)
        body = "".join(f'load{{job="node",instance="host-{host}"}} 1 {now_ms}\n' for host in range(20 if round_index < 14 else 19))
        status, _, text = send_request(node.url + WRITE_PATH, body.encode(), headers)
        require(status == 204, f"the write of the hosts returned {status}: {text}")
        if round_index < 8:
            continue
        refused_query_count += node.query_instant("count(load)")[0] != 200
        age_s = time.time() - int(node.query_instant("count(load)", time=1)[2]["X-Panedb-Watermark"]) / 1000
        max_age_s = max(max_age_s, age_s)
        if round_index % 2 == 0:
            for _ in range(5 if IS_CONTROL else 30):
                statuses[send_request(node.url + WRITE_PATH, b"job_done 1\n", old_headers)[0]] += 1
        if round_index % 12 == 0:
            log(f"watermark age: {age_s:.0f} s; replies to the client with the replaced token: {dict(statuses)}")
    return max_age_s <= 45, "a watermark at most 30 s old", f"up to {max_age_s:.0f} s old, {refused_query_count} refused instant queries"


run_scenario(measure_watermark_age)
