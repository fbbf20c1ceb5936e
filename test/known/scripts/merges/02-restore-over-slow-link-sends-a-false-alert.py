"""[slow] [timing] A1: if the recorded points of a restore fill many pages, alert rules run without the backup's last minute, and page.

Trigger: a fresh backup with 200,000 recorded series (116 MB of recorded.pages) is restored into an empty node at 20 Mbit/s.
Effect: Alertmanager gets an alert whose condition holds at no step over the restored samples, and ALERTS keeps it.
Cause: in the stage "restoring the newest samples", sendRange (internal/backup/restore.go) sends all of recorded.pages before
the raw samples. Its first page starts the watermark.
Control: the proxy does not throttle. Takes over 3 minutes.
"""

import contextlib
import http.server
import json
import random
import socket
import threading
import time

from keeping_helpers import IS_CONTROL, get_now_ms, require, run_scenario, wait_until

BYTES_PER_SECOND, RULE_COUNT, HOST_COUNT = 2500000, 200, 1000
EXPRESSION = f"sum(count_over_time(load[1h])) < {80 * HOST_COUNT}"


def start_throttling_proxy(port, target_port):
    listener, lock = socket.create_server(("127.0.0.1", port)), threading.Lock()

    def copy_stream(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                with lock:
                    time.sleep(0 if IS_CONTROL else len(data) / BYTES_PER_SECOND)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def run_test(environment):
    rule_file, alertmanager_port, received_names = environment.directory / "rules.yaml", environment.allocate_port(), set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            received_names.update([alert["labels"]["alertname"] for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))])
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", alertmanager_port), Handler).serve_forever, daemon=True).start()
    rules = [{"record": f"instance:load:scaled{index}", "expr": f"load * 1.{index}3"} for index in range(RULE_COUNT)]
    rule_file.write_text(json.dumps({"groups": [{"name": "load", "rules": rules}]}))
    flags = ["--partitions=4", f"--rules={rule_file}"]
    source = environment.start_node("source", *flags)
    time.sleep(2)  # The rules are loaded before the first sample.
    end_ms = get_now_ms() // 15000 * 15000 - 15000
    source.save_series([({"__name__": "load", "job": "a", "instance": f"h{host}"}, [(time_ms, random.random()) for time_ms in range(end_ms - 1185000, end_ms + 1, 15000)]) for host in range(HOST_COUNT)])
    source.wait_for_watermark(end_ms)
    wait_until(lambda: source.read_samples("instance:load:scaled1", end_ms, 60), 30, "the source has no recorded point")
    require(source.run_tool("backup", "backup")[0] == 0, "the backup failed")
    source.stop()
    print("file sizes:", {path.name: path.stat().st_size for path in (environment.directory / "backup").iterdir()})
    rule_file.write_text(json.dumps({"groups": [{"name": "load", "rules": [*rules, {"alert": "FewSamples", "expr": EXPRESSION}]}]}))
    target = environment.start_node("target", *flags, f"--alertmanager-url=http://127.0.0.1:{alertmanager_port}")
    direct_url, proxy_port = target.url, environment.allocate_port()
    start_throttling_proxy(proxy_port, target.port)
    target.url, start_s = f"http://127.0.0.1:{proxy_port}", time.monotonic()
    code, output = target.run_tool("restore", "backup")
    print(output)
    target.url = direct_url
    time.sleep(max(5, start_s + 100 - time.monotonic()))
    require(code == 0 and not target.query(EXPRESSION, end_ms)["data"]["result"], f"the restore is incomplete: {output}")
    print("ALERTS:", target.read_samples("ALERTS", target.get_watermark(), 600))
    return [], sorted(received_names & {"FewSamples"})


run_scenario(run_test)
