"""R1, R10: after a rule is split in two, its firing alert resolves in Alertmanager once a minute. [slow] [timing]

Trigger: no fault. A reload splits `load > 5` into `load{team="a"} > 8` and `load{team!="a"} > 5`, with the same name
and labels, which is the usual way to give one team its own threshold. The alert of team b fires throughout.
Effect: the first rule inherits that alert and ends it, and resends the end every minute for 15 minutes. The second rule
resends its start up to a minute later. So a real Alertmanager lacks the alert for part of every minute, and a group
that is flushed then gets "resolved" and later a new page. Prometheus resends both in one evaluation, in rule order,
so the alert stays active (--prometheus runs it in place of panedb).
Cause: internal/rules/dispatch.go (takeResendTurn, drawFirstResendDelay) gives each rule its own resend phase, and
internal/rules/replacement.go (linkReplacements, removeReplacedEnds) suppresses such ends only for removed rules.
Control: the reload puts the rule of team b first, so that it inherits the alert. Needs prometheus-alertmanager.
"""

import json
import signal
import sys
import time

from common import IS_CONTROL, Server, require, run_scenario, send_request, wait_until

NAMES = ["HighLoad0", "HighLoad1", "HighLoad2"]  # The resend phases are random.
SETTLE_S, OBSERVED_S = 35, 80


def write_rules(environment, expressions):
    rules = [{"alert": name, "expr": expression} for name in NAMES for expression in expressions]
    (environment.directory / "rules.yaml").write_text(json.dumps({"groups": [{"name": "hosts", "interval": "15s", "rules": rules}]}))


def start_prometheus(environment, alertmanager_address):
    configuration = {"rule_files": ["rules.yaml"], "alerting": {"alertmanagers": [{"static_configs": [{"targets": [alertmanager_address]}]}]}}
    (environment.directory / "prometheus.yml").write_text(json.dumps(configuration))
    address = f"127.0.0.1:{environment.base_port}"
    environment.start_process("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}", "--web.enable-remote-write-receiver")
    return Server(f"http://{address}")


def check_active_alerts(environment):
    address = f"127.0.0.1:{environment.base_port + 2}"
    (environment.directory / "alertmanager.yml").write_text(json.dumps({"route": {"receiver": "none"}, "receivers": [{"name": "none"}]}))
    environment.start_process("prometheus-alertmanager", "--config.file=alertmanager.yml", "--storage.path=alertmanager", f"--web.listen-address={address}", "--cluster.listen-address=")
    wait_until(lambda: send_request(f"http://{address}/-/ready")[0] == 200, 30, "Alertmanager is not ready")
    write_rules(environment, ["load > 5"])
    server = start_prometheus(environment, address) if "--prometheus" in sys.argv else environment.start_server("--rules", "rules.yaml", "--alertmanager-url", f"http://{address}")

    def count_missing_alerts():
        """Also sends one scrape, and takes a second."""
        server.save_samples([({"__name__": "load", "job": "node", "instance": "host", "team": "b"}, int(time.time() * 1000), 9.0)])
        time.sleep(1)
        return len(set(NAMES) - {alert["labels"]["alertname"] for alert in json.loads(send_request(f"http://{address}/api/v2/alerts")[2])})

    require(any(count_missing_alerts() == 0 for _ in range(90)), "the alerts did not start")
    expressions = ['load{team="a"} > 8', 'load{team!="a"} > 5']
    write_rules(environment, expressions[::-1] if IS_CONTROL else expressions)
    environment.processes[-1].send_signal(signal.SIGHUP)
    missing_s = sum([count_missing_alerts() for _ in range(SETTLE_S + OBSERVED_S)][SETTLE_S:])
    return "the alerts stay active", f"inactive for {missing_s} of {len(NAMES) * OBSERVED_S} alert-seconds", missing_s <= len(NAMES)


run_scenario(check_active_alerts)
