"""Shared helpers: one panedb process, wire encoders, queries and the exit-code convention."""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request

STALE_MARKER = struct.pack("<Q", 0x7FF0000000000002)
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """The scenario could not be established, so the result says nothing about the promise."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, message):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require(time.monotonic() < deadline, f"{message} after {timeout_s} s")
        time.sleep(0.2)


def send_request(url, body=None, headers=None, timeout_s=100):
    """Returns (status, headers, body). The status is 0 after a transport error."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}), timeout=timeout_s) as response:
            return response.status, response.headers, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.headers, error.read()
    except OSError as error:
        return 0, {}, str(error).encode()


def encode_varint(value):
    value &= (1 << 64) - 1
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output + bytes([value]))


def encode_zigzag(value):
    return encode_varint(value << 1 ^ value >> 63)


def encode_field(number, payload):
    return encode_varint(number << 3 | 2) + encode_varint(len(payload)) + payload


def encode_labels(labels):
    return b"".join(encode_field(1, encode_field(1, name.encode()) + encode_field(2, value.encode())) for name, value in sorted(labels.items()))


def encode_sample(timestamp_ms, value):
    return encode_field(2, b"\x09" + (value if isinstance(value, bytes) else struct.pack("<d", value)) + b"\x10" + encode_varint(timestamp_ms))


def encode_snappy_literal(message):
    return encode_varint(len(message)) + (b"\xfc" + struct.pack("<I", len(message) - 1) + message if message else b"")


def get_pane_end_ms(seconds_ago):
    return (int(time.time()) - seconds_ago) // 15 * 15_000


class Server:
    """The HTTP API of one node."""

    def __init__(self, url, token_file=None):
        self.url, self.token_file = url, token_file

    def post_remote_write(self, message, content_type="application/x-protobuf", parameters=""):
        headers = {"Content-Type": content_type, "Content-Encoding": "snappy"}
        return self.post_with_retry("/api/v1/write" + parameters, encode_snappy_literal(message), headers)

    def write_samples(self, samples):
        """Sends (labels, timestamp_ms, value) tuples as one remote write 1.0 request."""
        return self.post_remote_write(b"".join(encode_field(1, encode_labels(labels) + encode_sample(timestamp, value)) for labels, timestamp, value in samples))

    def save_samples(self, samples):
        status, headers, body = self.write_samples(samples)
        require(status == 204, f"the write returned {status}: {body[:300]}")
        return headers

    def post_otlp(self, request):
        status, _, body = self.post_with_retry("/api/v1/otlp/v1/metrics", json.dumps(request).encode(), {"Content-Type": "application/json"})
        return status, json.loads(body)

    def post_with_retry(self, path, body, headers):
        for _ in range(30):
            reply = send_request(self.url + path, body, headers)
            if reply[0] not in (0, 503):
                return reply
            time.sleep(1)
        raise SetupError(f"POST {path} returned {reply[0]}: {reply[2][:300]}")

    def get_data(self, path, **form):
        status, _, body = self.post_with_retry(path, urllib.parse.urlencode(form, doseq=True).encode(), {})
        require(status == 200, f"{path} {form} returned {status}: {body[:300]}")
        return json.loads(body)["data"]

    def query_instant(self, expression, time_ms):
        """Evaluates expression at time_ms, over all samples that were acknowledged earlier."""
        seconds = f"{time_ms / 1000:.3f}"
        return self.get_data("/api/v1/query", query=expression, time=seconds, min_watermark=seconds, timeout="90s")["result"]

    def query_range(self, expression, start_ms, end_ms, step_s):
        start, end = f"{start_ms / 1000:.3f}", f"{end_ms / 1000:.3f}"
        return self.get_data("/api/v1/query_range", query=expression, start=start, end=end, step=step_s, min_watermark=end, timeout="90s")["result"]

    def send_heartbeat(self):
        """Saves one current sample, so that the watermark of a new cluster starts at the clock."""
        self.save_samples([({"__name__": "heartbeat", "job": "heartbeat", "instance": "heartbeat"}, int(time.time() * 1000), 1.0)])


class Environment:
    """A temporary directory, and the processes that use it."""

    def __init__(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="panedb-streams-"))
        self.base_port = int(os.environ["BASE_PORT"])
        self.processes = []

    def start_process(self, *arguments):
        with open(self.directory / f"process-{len(self.processes)}.log", "wb") as log:
            self.processes.append(subprocess.Popen([str(argument) for argument in arguments], stdout=log, stderr=log, cwd=self.directory))
        return self.processes[-1]

    def start_server(self, *flags):
        port = self.base_port + 2 * len(self.processes)
        address, data_directory = f"127.0.0.1:{port}", self.directory / f"data-{port}"
        self.start_process(os.environ["PANEDB_BINARY"], "serve", "--data-dir", data_directory, "--listen", address,
                           "--peer-listen", f"127.0.0.1:{port + 1}", "--memory-limit", "1GiB", *flags)
        wait_until(lambda: send_request(f"http://{address}/-/ready", timeout_s=2)[0] == 200, 90, "the node is not ready")
        return Server(f"http://{address}", data_directory / "admin-token")

    def close(self):
        for process in reversed(self.processes):
            process.send_signal(signal.SIGKILL)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """Calls scenario(environment), which returns (expected, actual, holds), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.closing(Environment()) as environment:
            expected, actual, holds = scenario(environment)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)


def encode_attributes(attributes):
    return [{"key": key, "value": {"stringValue": value}} for key, value in attributes.items()]


def build_otlp_resource(resource_attributes, metrics_by_scope):
    scopes = [{"scope": {"name": name}, "metrics": metrics} for name, metrics in metrics_by_scope.items()]
    return {"resource": {"attributes": encode_attributes(resource_attributes)}, "scopeMetrics": scopes}


def build_otlp_point(attributes, timestamp_ms, value):
    return {"attributes": encode_attributes(attributes), "timeUnixNano": str(timestamp_ms * 1_000_000), "asDouble": value}


def build_otlp_sum(name, points, is_delta=False):
    return {"name": name, "sum": {"aggregationTemporality": 1 if is_delta else 2, "isMonotonic": True, "dataPoints": points}}


def run_command(environment, server, *arguments, timeout_s=150):
    """Runs a panedb command against server, and returns (exit status, the end of its output)."""
    command = [os.environ["PANEDB_BINARY"], arguments[0], "--url", server.url, "--token-file", str(server.token_file), *map(str, arguments[1:])]
    result = subprocess.run(command, cwd=environment.directory, capture_output=True, text=True, timeout=timeout_s)
    return result.returncode, (result.stdout + result.stderr).strip()[-400:]


def try_query(server, expression, time_ms):
    """Returns the values of an instant query with 12 digits, or its error ID."""
    seconds = f"{time_ms / 1000:.3f}"
    form = urllib.parse.urlencode({"query": expression, "time": seconds, "min_watermark": seconds, "timeout": "90s"})
    reply = json.loads(server.post_with_retry("/api/v1/query", form.encode(), {})[2])
    return ["%.12g" % float(row["value"][1]) for row in reply["data"]["result"]] if reply["status"] == "success" else reply["errorId"]
