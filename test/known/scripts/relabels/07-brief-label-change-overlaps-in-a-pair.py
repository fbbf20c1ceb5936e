"""S8, S10: a label value that only one replica of a healthy pair scrapes overlaps the usual one, permanently.

Trigger: two replicas scrape every 30 s, b 10 s after a, and neither lags or fails. A state label changes just
before a scrape of a, and changes back before that of b.
Effect: both series exist until a's next scrape, from b's or, with no watermark step between, from a's. count() is 2, so an alert can fire or a join fail,
which happens on neither replica. The known issues list other label changes only.
Control: the label changes back after b's scrape.
"""

from common import IS_CONTROL, STALE_MARKER, get_pane_end_ms, run_scenario

INTERVAL_MS, CHANGE_SCRAPE = 30_000, 8
PHASES_MS = {"a": 500, "b": 10_500}


def check_overlap(environment):
    server = environment.start_server()
    server.send_heartbeat()
    end_ms = get_pane_end_ms(30)
    start_ms, previous_roles = end_ms - 12 * INTERVAL_MS, {}
    for scrape in range(12):
        for replica, phase_ms in PHASES_MS.items():
            labels = {"__name__": "node_role", "job": "db", "instance": "db-1", "prometheus_replica": replica}
            role = "candidate" if scrape == CHANGE_SCRAPE and (replica == "a" or IS_CONTROL) else "follower"
            timestamp, previous = start_ms + scrape * INTERVAL_MS + phase_ms, previous_roles.get(replica, role)
            server.save_samples([({**labels, "role": role}, timestamp, 1.0)] + [({**labels, "role": previous}, timestamp, STALE_MARKER)] * (previous != role))
            previous_roles[replica] = role
    steps = server.query_range("count(node_role)", start_ms + 1_000, end_ms, 1)[0]["values"]
    overlap_s = sum(value != "1" for _, value in steps)
    return "never two series", f"two series for {overlap_s} s", overlap_s == 0


run_scenario(check_overlap)
