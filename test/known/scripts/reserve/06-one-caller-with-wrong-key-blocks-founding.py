#!/usr/bin/env python3
"""A joiner with a wrong key that calls during a new node's first seconds keeps it from founding a cluster, also after it has stopped.

--control starts no joiner.
"""

from maintenance_helpers import *


def run_first_start(environment):
    peer_address = f"127.0.0.1:{environment.allocate_port()}"
    joiner = Node(environment, "joiner", environment.allocate_port(),
                  [f"--peer-listen=127.0.0.1:{environment.allocate_port()}", f"--join={peer_address}", f"--cluster-key-file={environment.key_file}"])
    if not IS_CONTROL:
        joiner.start()
    first = Node(environment, "first", environment.allocate_port(), [f"--peer-listen={peer_address}", "--partitions=2"]).start()
    time.sleep(6)
    if not IS_CONTROL:
        joiner.stop()
    time.sleep(30)
    return {"ready": True}, {"ready": first.is_ready()}


run_scenario(run_first_start)
