"""K7: deleting a new host's series changes the past points of a rule that reads its recorded series.

The deletion matches the host's raw and recorded series, but not the sum. --control deletes only the raw series.
"""
from ruleslab import *

RULES = """groups:
- name: web
  rules:
  - record: instance:load:max
    expr: max by (instance) (load)
  - record: fleet:load:sum
    expr: sum(instance:load:max)
"""


def check_deletion():
    with start_cluster(1, RULES) as cluster:
        cluster.start_sender(lambda now: [(build_labels("load", "web", host), now, value) for host, value in (("a", 1), ("b", 10))], history_s=300)
        wait_until(lambda: cluster.get_watermark() > time.time() - 30, 90, "a current watermark")
        end = cluster.get_watermark()
        get_points = lambda: [value for _, value in cluster.query_range("fleet:load:sum", end - 60, end)[0]["values"]]
        before = get_points()
        body = urllib.parse.urlencode({"match[]": 'load{instance="b"}' if IS_CONTROL else '{instance="b"}'}).encode()
        status, _, reply = send_request(cluster.urls[0] + "/api/v1/admin/tsdb/delete_series", body, {"Authorization": "Bearer " + ADMIN_TOKEN}, 70)
        if status != 204:
            raise SetupError(f"delete_series returned {status}: {reply!r}")
        after = get_points()
        return before == after, f"fleet:load:sum stays {before}", f"it is {after}"


run_scenario(check_deletion)
