"""S1, S3: vmagent with default settings loses samples after a network cut that is shorter than the lateness window.

One node, 20 current hosts. vmagent scrapes one target and writes through a proxy, which fails all requests for 575 s. Its queues then
return one by one, after their backoffs of up to a minute, each with one of the oldest blocks. With --control the cut lasts 60 s. Needs vmagent.
[slow] [timing]
"""
from ruleslab import *

CUT_S = 60 if IS_CONTROL else 575


def check_vmagent():
    with start_cluster(1, "groups: []\n") as cluster:
        cut_time, refusals, accepted_times = time.time() + 40, [], []

        class Handler(http.server.BaseHTTPRequestHandler):
            def send_reply(self, status, body):
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_GET(self):
                self.send_reply(200, b"load 1\n")

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if cut_time <= time.time() < cut_time + CUT_S:
                    return self.send_reply(502, b"")
                status, _, reply = send_request(cluster.urls[0] + self.path, body, dict(self.headers))
                if b"sample-too-late" in reply:
                    refusals.append(reply)
                    log_event(reply[:200])
                elif status == 204:
                    accepted_times.append(time.time())
                self.send_reply(status, reply)

            def log_message(self, *_):
                pass

        proxy_port = cluster.base_port + 5
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", proxy_port), Handler).serve_forever, daemon=True).start()
        cluster.start_sender(lambda now: [(build_labels("load", "node", f"host-{index}"), now, 1) for index in range(20)])
        (cluster.directory / "scrape.yaml").write_text(f"scrape_configs:\n- {{job_name: edge, scrape_interval: 5s, static_configs: [{{targets: ['127.0.0.1:{proxy_port}']}}]}}\n")
        cluster.other_processes.append(subprocess.Popen(
            ["vmagent", "-promscrape.config=scrape.yaml", f"-remoteWrite.url=http://127.0.0.1:{proxy_port}/api/v1/write", f"-httpListenAddr=127.0.0.1:{proxy_port + 1}"],
            cwd=cluster.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "8"}))
        sleep_until(cut_time + CUT_S + 80)
        if not accepted_times or not accepted_times[0] < cut_time < accepted_times[-1]:
            raise SetupError("vmagent did not write before and after the cut")
        log_event(f"first write {min(t for t in accepted_times if t > cut_time + 1) - cut_time:.0f} s after the start of the cut")
        return not refusals, "no sample-too-late", f"{len(refusals)} requests got sample-too-late"


run_scenario(check_vmagent)
