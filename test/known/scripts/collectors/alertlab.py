"""One node with rules, a mock Alertmanager on loopback, and a live sender."""

import datetime
import http.server
import json
import threading
import time


def start_rule_server(environment, groups, *flags):
    """Returns the server, and the list to which each posted alert is appended."""
    posted_alerts = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
                posted_alerts.append(alert | {"receivedAt": time.time()})
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    port = environment.base_port + 2
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    (environment.directory / "rules.yaml").write_text(json.dumps({"groups": groups}))
    return environment.start_server("--rules", "rules.yaml", "--alertmanager-url", f"http://127.0.0.1:{port}", *flags), posted_alerts


def parse_time(text):
    return datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp()


def list_transitions(posted_alerts, origin_s, **labels):
    """Returns the distinct (event time, "start" or "end") of the alerts with labels, in seconds after origin_s."""
    transitions = set()
    for alert in list(posted_alerts):
        if labels.items() <= alert["labels"].items():
            transitions.add((round(parse_time(alert["annotations"].get("panedb_starts_at", alert["startsAt"])) - origin_s), "start"))
            if parse_time(alert["annotations"].get("panedb_ends_at", alert["endsAt"])) <= alert["receivedAt"]:
                transitions.add((round(parse_time(alert["annotations"].get("panedb_ends_at", alert["endsAt"])) - origin_s), "end"))
    return sorted(transitions)


def send_scrapes(server, origin_s, offsets_s, build_scrape):
    """Saves the (labels, value) pairs of build_scrape(offset_s) at each origin_s + offset_s."""
    for offset_s in offsets_s:
        time.sleep(max(0, origin_s + offset_s - time.time()))
        server.save_samples([(labels, (origin_s + offset_s) * 1000, value) for labels, value in build_scrape(offset_s)])
