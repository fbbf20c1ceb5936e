#!/usr/bin/env python3
"""An alert that starts and ends during an outage never reaches the receiver if it had ended shortly before.

Each alert has its own Alertmanager group. Every sample is saved in the end. Needs prometheus-alertmanager.
--control does not stop the node.
[slow] [timing]
"""

import datetime
import http.server
import threading

from helpers import *

BASE_PORT = int(os.environ["BASE_PORT"])
ALERTMANAGER_ADDRESS, RECEIVER_URL = f"127.0.0.1:{BASE_PORT + 20}", f"http://127.0.0.1:{BASE_PORT + 21}"
# Half-open ranges of seconds after the start time in which each instance's condition holds.
EPISODES = {"recurring": [(0, 15), (60, 105)], "new": [(60, 105)]}
STOP_S, RESTART_S = 45, 115
RULES = [{"alert": "HighLoad", "expr": "load == 1"}]
ALERTMANAGER_CONFIG = {
    "route": {"receiver": "pager", "group_by": ["..."], "group_wait": "5s", "group_interval": "10s"},
    "receivers": [{"name": "pager", "webhook_configs": [{"url": RECEIVER_URL + "/pages"}]}],
}
start_time, paged_instances, second_end_times = get_pane_end() + 30, set(), []


class Receiver(http.server.BaseHTTPRequestHandler):
    """Serves the webhook, and a second Alertmanager URL that logs the posts of panedb."""

    def do_POST(self):
        body, is_page = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.path == "/pages"
        for alert in body["alerts"] if is_page else body:
            instance, start_s, end_s = alert["labels"].get("instance"), get_offset(alert["startsAt"]), get_offset(alert["endsAt"])
            if instance:
                is_firing = alert["status"] == "firing" if is_page else end_s > 1000
                print(f"{time.time() - start_time:6.1f} s", "page" if is_page else "post", instance, f"startsAt={start_s}", "firing" if is_firing else "resolved", flush=True)
                if start_s == 60 and is_page and is_firing:
                    paged_instances.add(instance)
                elif start_s == 60 and not is_page and not is_firing:
                    second_end_times.append(time.time())
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def get_offset(text):
    return round(datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp() - start_time)


def send_scrapes(url):
    """Sends one scrape every 5 s, and retries each until it is acknowledged."""
    for seconds in range(int(time.time()) // 5 * 5 + 5, sys.maxsize, 5):
        time.sleep(max(0, seconds - time.time()))
        samples = [({"__name__": "load", "job": "node", "instance": instance}, seconds, int(any(start <= seconds - start_time < end for start, end in episodes)))
                   for instance, episodes in EPISODES.items()]
        while write_samples(url, samples)[0] != 204:
            time.sleep(0.5)


require(shutil.which("prometheus-alertmanager"), "prometheus-alertmanager is not installed")
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 21), Receiver).serve_forever, daemon=True).start()
with tempfile.TemporaryDirectory() as directory:
    pathlib.Path(directory, "rules.yaml").write_text(json.dumps({"groups": [{"name": "example", "rules": RULES}]}))
    pathlib.Path(directory, "alertmanager.yaml").write_text(json.dumps(ALERTMANAGER_CONFIG))
    with start_cluster(1, "--partitions", "2", "--rules", f"{directory}/rules.yaml",
                       "--alertmanager-url", f"http://{ALERTMANAGER_ADDRESS}", "--alertmanager-url", RECEIVER_URL) as cluster:
        cluster.processes.append(subprocess.Popen(
            ["prometheus-alertmanager", f"--config.file={directory}/alertmanager.yaml", f"--storage.path={directory}/state",
             f"--web.listen-address={ALERTMANAGER_ADDRESS}", "--cluster.listen-address="], stderr=subprocess.DEVNULL, start_new_session=True))
        threading.Thread(target=send_scrapes, args=(cluster.urls[0],), daemon=True).start()
        time.sleep(start_time + STOP_S - time.time())
        if not IS_CONTROL:
            cluster.stop_node(0, signal.SIGTERM)
            time.sleep(start_time + RESTART_S - time.time())
            cluster.start_node(0)
        wait_until(lambda: len(second_end_times) >= len(EPISODES), 200, "the second episode has not ended")
        time.sleep(15)
        report_result(sorted(EPISODES), sorted(paged_instances))
