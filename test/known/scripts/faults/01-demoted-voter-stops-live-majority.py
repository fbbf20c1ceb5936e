#!/usr/bin/env python3
"""Two of three nodes run and reach each other, but take no write and answer no query (F1, F3). It takes about 90 s.

Node A is isolated for 10 s, so its groups demote it. Its links heal at the moment at which node B is killed. At no time are two nodes
faulty. No running node has restarted. With --pause, A is paused instead. With --overlap, B is killed 3 s before A returns.
With --control, B is killed 10 s after A returns.
"""
from cluster_helpers import *

OBSERVATION_S = 60


def is_serving(port):
    samples = [({"__name__": "probe", "job": "probe", "instance": f"host-{index}"}, get_time_ms(), 1.0) for index in range(40)]
    return write_samples(port, samples, 3)[0] == 204 and post_form(port, "/api/v1/query", {"query": "count(probe)", "timeout": "2s"}, 4)[0] == 200


def run_scenario():
    with start_cluster(3, "--partitions", "6", uses_proxies=True) as cluster:
        returning, killed, healthy = 0, 1, 2
        sender = Sender([cluster.ports[healthy]], [{"__name__": "up", "job": "node", "instance": f"host-{index}"} for index in range(40)], 1000)
        wait_until(lambda: is_serving(cluster.ports[healthy]), 30, "the cluster does not serve")
        if "--pause" in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, [returning])
        else:
            cluster.cut_links = {link for peer in (killed, healthy) for link in ((returning, peer), (peer, returning))}
        time.sleep(10)
        wait_until(lambda: is_serving(cluster.ports[healthy]), 30, "the cluster does not serve with one faulty node")
        if "--overlap" in sys.argv:
            cluster.kill_nodes([killed])
            time.sleep(3)
        cluster.cut_links = set()
        cluster.signal_nodes(signal.SIGCONT, [returning])
        time.sleep(10 if IS_CONTROL else float(os.environ.get("KILL_DELAY_S", 0)))
        cluster.kill_nodes([killed])
        start_time = time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_S and not is_serving(cluster.ports[healthy]):
            time.sleep(0.2)
        interruption_s = time.monotonic() - start_time
        status = subprocess.run([cluster.binary, "status", "--url", f"http://127.0.0.1:{cluster.ports[healthy]}"], capture_output=True, text=True)
        print(status.stdout, status.stderr)
        sender.is_stopped = True
        suffix = ", and it continues" if interruption_s >= OBSERVATION_S else ""
        return "an interruption of under 10 s", f"an interruption of {interruption_s:.0f} s{suffix}", interruption_s >= 10


run_script(run_scenario)
