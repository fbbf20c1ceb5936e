#!/usr/bin/env python3
"""One query over one epoch gives 200 or 422, depending on the placement.

Promise: L1 (the placement never changes an answer), P4, Q13, Q1.
Trigger: no fault. A series with an `instance` ends, and resumes over 5 minutes later with another `__type__` (or `__unit__`).
  Panels read sum(sum_over_time(x[w])) with several windows, so one summary of 15 s panes serves them all.
Effect: a window that holds both series gives their sum under maintain-all and auto. Under rebuild-all, and in Prometheus, it gives
  422 duplicate-label-set.
Cause: internal/operator/duplicates.go extends the duplicate check by only LookbackDelta, but a reader merges up to
  45 days of panes (internal/compiler/share_panes.go excludes only selectors without a metric name).
Control: the series keeps its `__type__`.
"""
from cluster_helpers import *


def run_scenario():
    with start_cluster(1, "--placement", "maintain-all") as cluster:
        port, origin = cluster.ports[0], int(time.time()) // 60 * 60 - 3600
        for minute in range(0, 24, 2):
            step_time, samples = origin + 60 * minute, []
            for timestamp in range(step_time * 1000, step_time * 1000 + 120_000, 15_000):
                samples.append(({"__name__": "up", "job": "j", "instance": "a"}, timestamp, 1.0))
                if not 10 <= minute < 20:
                    metric_type = "gauge" if minute < 10 or IS_CONTROL else "counter"
                    samples.append(({"__name__": "x", "job": "j", "instance": "a", "__type__": metric_type}, timestamp, 1.0))
            if write_samples(port, samples)[0] != 204:
                raise SetupError(f"the write of minute {minute} failed")
            for window in ["15s", "1m", "30m"] if minute >= 4 else []:
                form = {"query": f"sum(sum_over_time(x[{window}]))", "start": step_time - 3600, "end": step_time, "step": 15, "min_watermark": step_time}
                post_form(port, "/api/v1/query_range", form)
        answers = {}
        for mode in "maintain-all", "rebuild-all":
            post_form(port, "/api/v1/admin/placement", {"mode": mode})
            time.sleep(3)
            status, _, body = post_form(port, "/api/v1/query", {"query": "sum(sum_over_time(x[30m]))", "time": step_time, "min_watermark": step_time})
            if status not in (200, 422):
                raise SetupError(f"the query returned {status} {body}")
            answers[mode] = status, json.loads(body).get("data") or json.loads(body)["errorId"]
        return "the same answer under both placements", answers, answers["maintain-all"] != answers["rebuild-all"]


run_script(run_scenario)
