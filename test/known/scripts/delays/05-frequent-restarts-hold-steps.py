"""docs/rules.md ("at most 90 s of serving time"): restarts that are about 10 s apart hold every alert until they end.

One node is killed and restarted after each 9 s of readiness. No producer is behind. With --control it is ready for 30 s each time.
[slow]
"""
from ruleslab import *

RULES = "groups:\n- name: hosts\n  rules:\n  - {alert: HostLoad, expr: 'load > 90'}\n"
UPTIME_S, DURATION_S = 30 if IS_CONTROL else int(os.environ.get("UPTIME_S", 9)), int(os.environ.get("DURATION_S", 300))


def check_restarts():
    with start_cluster(1, RULES) as cluster:
        receiver, start_time = cluster.receiver, (int(time.time()) + 45) // 15 * 15
        event_time, serving_s = start_time + 30, 0
        cluster.start_sender(lambda now: [(build_labels("load", "node", host), now, 95 if host == "a" and now >= event_time else 1) for host in "abcde"])
        sleep_until(start_time)
        while time.time() < event_time + DURATION_S and not receiver.list_notifications("HostLoad"):
            cluster.restart_node(0, signal.SIGKILL)
            time.sleep(UPTIME_S)
            serving_s += max(0, min(UPTIME_S, time.time() - event_time))
        log_event(f"end of the restarts; watermark age {time.time() - cluster.get_watermark():.0f} s; {cluster.get_rules().get('HostLoad', {}).get('lastError')}")
        is_sent = bool(receiver.list_notifications("HostLoad"))
        pages = wait_until(lambda: receiver.list_notifications("HostLoad"), 130, "the notification", False)
        log_event(f"notified alerts: {({n['labels']['alertname'] for n in receiver.notifications})}")
        return is_sent and serving_s <= 160, "a page after about 90 s of serving time", f"ready for {serving_s:.0f} s during the restarts; page after {pages and round(pages[0]['received_at'] - event_time)} s"


run_scenario(check_restarts)
