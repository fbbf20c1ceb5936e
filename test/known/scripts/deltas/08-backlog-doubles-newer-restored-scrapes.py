"""The backlog of the elected sender doubles restored scrapes that are newer than its last value.

Replica b has started its backlog when a backup of replica a is restored. With --control the backlog is complete before the restore.
"""

from common import IS_CONTROL, get_pane_end_ms, require, run_command, run_scenario

RESTORED_OFFSETS_S, EARLIER_OFFSETS_S, LATER_OFFSETS_S = range(0, 200, 10), range(53, 250 if IS_CONTROL else 100, 10), range(250 if IS_CONTROL else 103, 250, 10)


def check_scrapes(environment):
    source, target = environment.start_server(), environment.start_server()
    start_ms = get_pane_end_ms(300)

    def send_scrapes(server, replica, offsets_s):
        for offset_s in offsets_s:
            server.save_samples([({"__name__": "up", "job": "shop", "instance": "1", "prometheus_replica": replica}, start_ms + 1000 * offset_s, 1)])

    for server, replica, offsets_s in (source, "a", RESTORED_OFFSETS_S), (target, "b", EARLIER_OFFSETS_S):
        server.send_heartbeat()
        send_scrapes(server, replica, offsets_s)
    source.query_instant("heartbeat", start_ms + 300_000)
    for server, command in (source, "backup"), (target, "restore"):
        status, output = run_command(environment, server, command, environment.directory / "backup")
        require(status == 0, f"{command} exited with {status}: {output}")
    send_scrapes(target, "b", LATER_OFFSETS_S)
    times_s = [time_s for time_s, _ in target.query_instant('up{job="shop"}[6m]', start_ms + 300_000)[0]["values"]]
    doubled_count = sum(later - earlier < 5 for earlier, later in zip(times_s, times_s[1:]))
    return "0 doubled scrapes", f"{doubled_count} doubled scrapes", doubled_count == 0


run_scenario(check_scrapes)
