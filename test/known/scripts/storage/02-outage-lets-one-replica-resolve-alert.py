"""Replica a of a pair fails three scrapes while b scrapes without a pause, so an alert on the series must keep firing.
The node is down meanwhile, and a's backlog arrives before b's. --control leaves the outage out.

[slow]
"""

import http.server
import threading

from storage_helpers import *

STALE_MARKER = struct.pack("<Q", 0x7FF0000000000002)


def scenario(environment):
    notifications = []

    class Alertmanager(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            notifications.extend((time.time(), alert) for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    port = environment.allocate_port()
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Alertmanager).serve_forever, daemon=True).start()
    rules = environment.directory / "rules.yaml"
    rules.write_text("groups:\n- name: g\n  rules:\n  - {alert: QueueLong, expr: queue_length > 0}\n  - {alert: QueueAbsent, expr: absent(queue_length) and on() clock}\n")
    node = environment.start_node("node", f"--rules={rules}", f"--alertmanager-url=http://127.0.0.1:{port}")
    start = int(time.time()) // 15 * 15

    def send_scrape(offset_s, replica):
        labels, timestamp = {"job": "app", "instance": "host", "prometheus_replica": replica}, (start + offset_s) * 1000
        series = [({"__name__": "clock", **labels}, [(timestamp, 1.0)])]
        if replica == "b" or not 72 < offset_s < 117:
            series.append(({"__name__": "queue_length", **labels}, [(timestamp, STALE_MARKER if (replica, offset_s) == ("a", 72) else 1.0)]))
        node.save_series(series)

    backlog = []
    for offset_s, replica in sorted([(t, "a") for t in range(-63, 400, 15)] + [(t, "b") for t in range(-56, 400, 15)]):
        time.sleep(max(0, start + offset_s - time.time()))
        if not IS_CONTROL and 45 < offset_s < 125:
            if not backlog:
                node.stop(signal.SIGKILL)
            backlog.append((replica, offset_s))
            continue
        if backlog:
            node.start().wait_until_ready()
            for sender, queued_s in sorted(backlog):
                send_scrape(queued_s, sender)
            backlog = []
        send_scrape(offset_s, replica)
        if offset_s > 150 and node.get_watermark() >= (start + 150) * 1000:
            break
    time.sleep(5)
    hidden = [t for t in range(45, 125) if not node.query("queue_length", (start + t) * 1000)["data"]["result"]]
    starts = sorted({(alert["labels"]["alertname"], alert["startsAt"]) for _, alert in notifications if alert["labels"]["alertname"].startswith("Queue")})
    print("starts:", starts)
    require(starts, "no notification arrived")
    return "hidden at [], starts ['QueueLong']", f"hidden at {hidden}, starts {[name for name, _ in starts]}"


run_scenario(scenario)
