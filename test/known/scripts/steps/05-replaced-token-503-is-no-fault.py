"""A1, S1: the 503 for a replaced write token is not treated as a fault, so steps do not wait, and the retried samples become too late. [slow]

The write token is changed on the node. The sender of 1 of 12 hosts retries with the old token for 45 s, or for 690 s with --long.
--control gives it the new token at once.
"""
import ruleslab
from ruleslab import *

EXPRESSION = "sum(rate(requests_total[30s])) < 11.5"
RULES = f"groups: [{{name: fleet, rules: [{{alert: TrafficDrop, expr: '{EXPRESSION}'}}]}}]\n"
DELAY_S = 690 if "--long" in sys.argv else 45


def check_token_change():
    with tempfile.TemporaryDirectory() as token_directory:
        token_file, tokens, statuses = pathlib.Path(token_directory, "write-token"), {"fleet": "old-token", "late": "old-token"}, []
        token_file.write_text("old-token")
        token_file.chmod(0o600)

        def send_with_token(url, body=None, headers=None, timeout_s=20):
            if not url.endswith("/write"):
                return send_request(url, body, headers, timeout_s)
            reply = send_request(url, body, {**headers, "X-Panedb-Token": tokens["late" if b"late-host" in body else "fleet"]}, timeout_s)
            statuses.append(reply[0])
            return reply

        ruleslab.send_request = send_with_token
        with start_cluster(1, RULES, f"--write-token-file={token_file}") as cluster:
            change_time = (int(time.time()) + 70) // 15 * 15
            senders = [cluster.start_sender(lambda now, hosts=hosts: [(build_labels("requests_total", "web", host), now, now - change_time + 1000) for host in hosts])
                       for hosts in (list("abcdefghijk"), ["late-host"])]
            sleep_until(change_time + 2)
            token_file.write_text("new-token")
            tokens.update(fleet="new-token", late="new-token" if IS_CONTROL else "old-token")
            sleep_until(change_time + DELAY_S)
            log_event(f"{statuses.count(503)} writes got 503; lastError: {cluster.get_rules()['TrafficDrop'].get('lastError')}")
            tokens["late"] = "new-token"
            sleep_until(change_time + DELAY_S + (25 if senders[1].refusals else 40))
            if senders[1].refusals:
                return False, "the retried samples are saved", senders[1].refusals[0].strip()
            if 401 in statuses or cluster.query_range(EXPRESSION, change_time, change_time + DELAY_S + 15):
                raise SetupError("a write got 401, or the expression holds at a step")
            cluster.receiver.print_notifications("TrafficDrop")
            count = len([n for n in cluster.receiver.list_notifications("TrafficDrop") if n["starts_at"] >= change_time])
            return count == 0, "no notification, because the expression holds at no step", f"{count} notifications"


run_scenario(check_token_change)
