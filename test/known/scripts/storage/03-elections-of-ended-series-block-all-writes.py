"""One sender with a replica label writes short-lived series: a value, then a stale marker. No series limit applies,
but each keeps its election for a lateness window. Another sender, with one existing series, must still be served
after the first has stopped. --control omits the replica label. --until-recovery waits up to 15 minutes.

[slow]
"""

import threading

from storage_helpers import *

LIMIT_MIB = 256
SERIES_COUNT, BATCH_LENGTH = 5_000_000, 5_000
STALE_MARKER = struct.pack("<Q", 0x7FF0000000000002)
HEADERS = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy", "X-Prometheus-Remote-Write-Version": "0.1.0"}


def encode_batch(first):
    labels = {"__name__": "task_seconds", "id": "########", "instance": f"host{first // BATCH_LENGTH % 50}", "job": "batch"}
    if not IS_CONTROL:
        labels["prometheus_replica"] = "a"
    now = get_now_ms()
    row = b"".join(encode_field(1, encode_field(1, k.encode()) + encode_field(2, v.encode())) for k, v in labels.items())
    prefix, suffix = encode_field(1, row + encode_point(now - 1000, 1.0) + encode_point(now, STALE_MARKER)).split(b"########")
    message = b"".join(prefix + b"%08d" % index + suffix for index in range(first, first + BATCH_LENGTH))
    return encode_varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message


def scenario(environment):
    node = environment.start_node("node", f"--memory-limit={LIMIT_MIB}MiB")
    state = {"acknowledged_at": time.monotonic(), "refusals": []}

    def run_steady_sender():
        timestamp = get_now_ms()
        while True:
            status, _, body = write_series(node.url, [({"__name__": "up", "job": "steady", "instance": "host"}, [(timestamp, 1.0)])])
            if status in (204, 400):
                state["acknowledged_at"], timestamp = time.monotonic(), timestamp + 5000
                state["refusals"] += [body] * (status == 400)
            else:
                state["error"] = body[:200]
            time.sleep(max(0, timestamp - get_now_ms()) / 1000 if status in (204, 400) else 1)

    threading.Thread(target=run_steady_sender, daemon=True).start()
    time.sleep(1)
    first, progressed_at = 0, time.monotonic()
    while first < SERIES_COUNT and time.monotonic() < progressed_at + 20:
        status, _, body = send_request(node.url + "/api/v1/write", encode_batch(first), HEADERS)
        require(status in (0, 204, 503) and node.process.poll() is None, f"write: {status} {body[:300]}")
        if status == 204:
            first, progressed_at = first + BATCH_LENGTH, time.monotonic()
        else:
            time.sleep(0.2)
    print(f"the first sender stops after {first} series")
    stopped_at, timeout_s = time.monotonic(), 900 if "--until-recovery" in sys.argv else 90
    while state["acknowledged_at"] < stopped_at and time.monotonic() < stopped_at + timeout_s:
        time.sleep(1)
    blocked_s = time.monotonic() - stopped_at
    print(f"ready: {node.is_ready()}; status exits {node.run_tool('status')[0]}; last error: {state.get('error')}")
    time.sleep(20)
    print("first refusal:", state["refusals"][:1])
    outcome = "served" if blocked_s < 60 else f"blocked for at least {blocked_s:.0f} s"
    return "steady sender served, 0 samples refused", f"steady sender {outcome}, {len(state['refusals'])} samples refused"


run_scenario(scenario)
