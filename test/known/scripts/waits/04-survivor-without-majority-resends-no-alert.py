#!/usr/bin/env python3
"""With 2 of 3 nodes killed, the survivor resends no firing alert.

Promise: R11 (firing alerts are resent every minute), which has no exception for an outage.
Trigger: 6 rules fire on a 3-node cluster, and nodes 1 and 2 get SIGKILL.
Effect: only PanedbRuleEvaluationIncomplete is sent. The alerts stay valid for an hour, so Alertmanager keeps them
  unless it restarts.
Cause: by design. internal/rules/fence.go (checkFence) retires every rule of a node without a coordinator, and
  dispatch.go (dispatch) skips retired rules. renewal.go begins after 20 minutes. KB12 describes this behavior.
Control: only node 1 is killed.
"""

import http.server
import json
import os
import signal
import threading
import time

from common import IS_CONTROL, run_scenario, send_request, wait_until

ALERT_NAMES = {f"High{index}" for index in range(6)}


def check_resends(environment):
    port, received_names = environment.base_port, set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            received_names.update([alert["labels"]["alertname"] for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))])
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    def send_samples():
        while True:
            send_request(f"http://127.0.0.1:{port}/api/v1/import/prometheus", b'load{job="node",instance="host"} 2\n', timeout_s=3)
            time.sleep(5)

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port + 9), Handler).serve_forever, daemon=True).start()
    rule_file = environment.directory / "rules.yaml"
    rule_file.write_text(json.dumps({"groups": [{"name": name, "rules": [{"alert": name, "expr": f'load{{job!="{name}"}} > 1'}]} for name in sorted(ALERT_NAMES)]}))
    launcher = environment.start_process(os.environ["PANEDB_BINARY"], "cluster", "--nodes", 3, "--data-dir", "cluster", "--base-port", port,
                                         "--rules", rule_file, "--alertmanager-url", f"http://127.0.0.1:{port + 9}")
    try:
        wait_until(lambda: all(send_request(f"http://127.0.0.1:{port + index}/-/ready", timeout_s=2)[0] == 200 for index in range(3)), 90, "a node is not ready")
        threading.Thread(target=send_samples, daemon=True).start()
        wait_until(lambda: ALERT_NAMES <= received_names, 150, "not every rule fires")
        time.sleep(10)
        for index in [1] if IS_CONTROL else [1, 2]:
            os.kill(int((environment.directory / f"cluster/node-{index}/pid").read_text()), signal.SIGKILL)
        time.sleep(10)
        received_names.clear()
        time.sleep(80)
        return "6 alerts are resent from 10 s to 90 s after SIGKILL", sorted(received_names), ALERT_NAMES <= received_names
    finally:
        launcher.terminate()
        launcher.wait(60)


run_scenario(check_resends)
