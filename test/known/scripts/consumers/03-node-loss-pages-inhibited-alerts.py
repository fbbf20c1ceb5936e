#!/usr/bin/env python3
"""After the loss of one node of three, Alertmanager pages alerts that its inhibit rule otherwise suppresses.

Warnings start at one step, and the alert that inhibits them by its name starts at the next, which is within the default
group_wait of 30 s. Every sample is saved on time. Needs prometheus-alertmanager.
--control kills no node. --same-step starts all alerts at one step.
[slow] [timing]
"""

import http.server
import threading

from helpers import *

BASE_PORT = int(os.environ["BASE_PORT"])
ALERTMANAGER_ADDRESS, RECEIVER_PORT = f"127.0.0.1:{BASE_PORT + 20}", BASE_PORT + 21
WARNING_COUNT = 8
CRITICAL_DELAY_S = 0 if "--same-step" in sys.argv else 15
RULES = [{"alert": f"ServiceSlow{index}", "expr": f"service_{index}_slow == 1"} for index in range(WARNING_COUNT)]
RULES.append({"alert": "DatabaseDown", "expr": "database_down == 1"})
ALERTMANAGER_CONFIG = {
    "route": {"receiver": "pager", "group_by": ["alertname"]},
    "inhibit_rules": [{"source_matchers": ['alertname="DatabaseDown"'], "target_matchers": ['alertname=~"ServiceSlow.*"'], "equal": ["instance"]}],
    "receivers": [{"name": "pager", "webhook_configs": [{"url": f"http://127.0.0.1:{RECEIVER_PORT}/"}]}],
}
page_times, incident = {}, {"start": float("inf")}


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
            page_times.setdefault(alert["labels"]["alertname"], round(time.time() - incident["start"], 1))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def send_scrapes(url):
    """Sends one scrape every 5 s, and retries each until it is acknowledged."""
    for seconds in range(int(time.time()) // 5 * 5 + 5, sys.maxsize, 5):
        time.sleep(max(0, seconds - time.time()))
        values = {f"service_{index}_slow": seconds >= incident["start"] for index in range(WARNING_COUNT)}
        values["database_down"] = seconds >= incident["start"] + CRITICAL_DELAY_S
        while write_samples(url, [({"__name__": name, "job": "app", "instance": "a"}, seconds, int(value)) for name, value in values.items()])[0] != 204:
            time.sleep(0.5)


require(shutil.which("prometheus-alertmanager"), "prometheus-alertmanager is not installed")
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", RECEIVER_PORT), Receiver).serve_forever, daemon=True).start()
with tempfile.TemporaryDirectory() as directory:
    pathlib.Path(directory, "rules.yaml").write_text(json.dumps({"groups": [{"name": "example", "rules": RULES}]}))
    pathlib.Path(directory, "alertmanager.yaml").write_text(json.dumps(ALERTMANAGER_CONFIG))
    with start_cluster(3, "--partitions", "6", "--rules", f"{directory}/rules.yaml", "--alertmanager-url", f"http://{ALERTMANAGER_ADDRESS}") as cluster:
        cluster.processes.append(subprocess.Popen(
            ["prometheus-alertmanager", f"--config.file={directory}/alertmanager.yaml", f"--storage.path={directory}/state",
             f"--web.listen-address={ALERTMANAGER_ADDRESS}", "--cluster.listen-address="], stderr=subprocess.DEVNULL, start_new_session=True))
        wait_until(lambda: send_request(f"http://{ALERTMANAGER_ADDRESS}/-/ready")[0] == 200, 30, "Alertmanager is not ready")
        threading.Thread(target=send_scrapes, args=(cluster.urls[0],), daemon=True).start()
        incident["start"] = get_pane_end() + 60
        time.sleep(incident["start"] - 12 - time.time())
        if not IS_CONTROL:
            cluster.stop_node(2)
        wait_until(lambda: "DatabaseDown" in page_times, 200, "DatabaseDown is not paged")
        time.sleep(10)
        print("seconds from the first step to each page:", page_times)
        report_result(["DatabaseDown"], sorted(page_times))
