"""Real Alertmanager processes, and a webhook receiver that records their notifications."""
import http.server
import json
import shutil
import subprocess
import threading
import time

from ruleslab import SetupError, send_request, wait_until


class Webhook:
    """Records (receive time, status, labels) of each alert that Alertmanager notifies."""

    def __init__(self, port):
        self.url, self.notifications = f"http://127.0.0.1:{port}", []
        notifications = self.notifications

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                notifications.extend((time.time(), alert["status"], alert["labels"]) for alert in message["alerts"])
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def list_instances(self, alert_name, status, after=0):
        return {labels["instance"] for received_at, received_status, labels in list(self.notifications)
                if labels["alertname"] == alert_name and received_status == status and received_at > after}


def start_alertmanager(cluster, port, webhook, route, web_config_path=""):
    """Starts an Alertmanager with no gossip. route holds the grouping settings of its only route."""
    binary = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")
    if not binary:
        raise SetupError("neither prometheus-alertmanager nor alertmanager is in PATH")
    path = cluster.directory / f"alertmanager-{port}.yaml"
    path.write_text(json.dumps({"route": {"receiver": "pager", **route}, "receivers": [{"name": "pager", "webhook_configs": [{"url": webhook.url}]}]}))
    process = subprocess.Popen([binary, f"--config.file={path}", f"--storage.path={path}.data", f"--web.listen-address=127.0.0.1:{port}", "--cluster.listen-address=",
                                f"--web.config.file={web_config_path}"],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.other_processes.append(process)
    wait_until(lambda: send_request(f"{'https' if web_config_path else 'http'}://127.0.0.1:{port}/-/ready")[0] == 200, 30, "Alertmanager to be ready")
    return process
