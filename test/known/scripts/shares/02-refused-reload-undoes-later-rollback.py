#!/usr/bin/env python3
"""[fixed] R3, R4: a reload that has returned 503 takes no effect after a later reload of the previous files has returned 200.

Trigger: a node is cut off while it sends the rule set of version 1, so its reload returns 503 and logs "the running rules stay". The
operator restores version 0 and reloads another node, which returns 200. Then the links heal, and the delayed bytes arrive.
Effect without the fix: the cluster runs version 1, which no file holds.
Control: --control reloads version 2 instead of version 0.
"""
import random

import cluster_helpers
from cluster_helpers import *

PADDING = random.Random(1).randbytes(6000).hex()
MIN_TRIGGER_BYTES = 5000


class TriggeredCluster(Cluster):
    """Isolates the source of armed_link when that link carries a read of at least MIN_TRIGGER_BYTES."""

    armed_link = None

    def copy_bytes(self, input_stream, output_stream, link):
        with contextlib.suppress(OSError):
            while data := input_stream.recv(65536):
                if link == self.armed_link and len(data) >= MIN_TRIGGER_BYTES:
                    self.armed_link, self.cut_links = None, {cut for peer in self.indexes for cut in ((link[0], peer), (peer, link[0]))}
                while link in self.cut_links:
                    time.sleep(0.02)
                output_stream.sendall(data)
        with contextlib.suppress(OSError):
            output_stream.shutdown(socket.SHUT_WR)


def write_rules(cluster, version):
    rule = f"{{alert: Version{version}, expr: up == 0, annotations: {{runbook: x{PADDING}}}}}"
    (cluster.directory / "rules.yaml").write_text(f"groups:\n- name: hosts\n  rules:\n  - {rule}\n")


def prepare_cluster(cluster):
    write_rules(cluster, 0)
    cluster.flags += ["--rules", str(cluster.directory / "rules.yaml")]


def list_rule_names(port):
    replies = []
    wait_until(lambda: replies.append(send_request(port, "/api/v1/rules")) or replies[-1][0] == 200, 60, "the rules API is refused")
    return [rule["name"] for group in json.loads(replies[-1][2])["data"]["groups"] for rule in group["rules"]]


def run_scenario():
    cluster_helpers.Cluster = TriggeredCluster
    with start_cluster(3, "--partitions", "4", uses_proxies=True, prepare=prepare_cluster) as cluster:
        Sender(cluster.ports, [{"__name__": "up", "job": "node", "instance": "h0"}], 1000)
        running_version = 0
        for round_index in range(4):
            time.sleep(8)
            status = json.loads(send_request(cluster.ports[0], "/api/v1/status/cluster")[2])["data"]
            coordinator = next(cluster.ports.index(int(node["clientAddress"].split(":")[1])) for node in status["nodes"] if node["id"] == status["coordinator"])
            gateway = (coordinator + 1) % 3
            write_rules(cluster, 2 * round_index + 1)
            cluster.armed_link = (gateway, coordinator)
            status, _, body = send_request(cluster.ports[gateway], "/-/reload", b"", timeout_s=60)
            log_message("first reload:", status, body[:200])
            if status != 503:
                raise SetupError(f"the first reload returned {status}, expected 503")
            running_version += 2 * IS_CONTROL
            write_rules(cluster, running_version)
            wait_until(lambda: send_request(cluster.ports[coordinator], "/-/reload", b"", timeout_s=40)[0] == 200, 60, "the second reload is not acknowledged")
            log_message("second reload: 200,", list_rule_names(cluster.ports[coordinator]))
            cluster.cut_links = set()
            cluster.wait_until_ready()
            time.sleep(6)
            expected, actual = [f"Version{running_version}"], list_rule_names(cluster.ports[coordinator])
            log_message("after the links heal:", actual)
            if expected != actual:
                break
        return expected, actual, expected != actual


run_script(run_scenario)
