"""Black-box helpers: start panedb nodes as separate processes, write, query and run the data tools."""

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

ADMIN_TOKEN = "test-admin-token"
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """A step before the checked behavior failed."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, message, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        require(time.monotonic() < deadline, f"{message} after {timeout_s} s")
        time.sleep(interval_s)
    return result


def get_now_ms():
    return int(time.time() * 1000)


def send_request(url, body=None, headers=None, timeout_s=40):
    """Returns (status, headers, body). The status is 0 after a transport error."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}), timeout=timeout_s) as response:
            return response.status, response.headers, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.headers, error.read()
    except Exception as error:
        return 0, {}, str(error).encode()


def encode_varint(value):
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output + bytes([value]))


def encode_field(number, payload):
    return bytes([number << 3 | 2]) + encode_varint(len(payload)) + payload


def encode_point(timestamp_ms, value):
    """value is a float, its 8 raw bytes, or a 1-tuple with an encoded Histogram message without timestamp."""
    if isinstance(value, tuple):
        return encode_field(4, value[0] + b"\x78" + encode_varint(timestamp_ms))
    return encode_field(2, b"\x09" + (value if isinstance(value, bytes) else struct.pack("<d", value)) + b"\x10" + encode_varint(timestamp_ms))


def write_series(url, series_list, timeout_s=40):
    """Sends one remote-write 1.0 request. series_list holds (labels, [(timestamp_ms, value), ...])."""
    message = b"".join(
        encode_field(
            1,
            b"".join(encode_field(1, encode_field(1, k.encode()) + encode_field(2, v.encode())) for k, v in sorted(labels.items()))
            + b"".join(encode_point(*point) for point in points),
        )
        for labels, points in series_list
    )
    body = encode_varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message
    headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy", "X-Prometheus-Remote-Write-Version": "0.1.0"}
    return send_request(url + "/api/v1/write", body, headers, timeout_s)


class Node:
    def __init__(self, environment, name, port, flags, binary=None):
        self.environment, self.name, self.flags = environment, name, list(flags)
        self.binary = binary or os.environ["PANEDB_BINARY"]
        self.port, self.url = port, f"http://127.0.0.1:{port}"
        self.data_directory = environment.directory / name
        self.log_path = environment.directory / f"{name}.log"
        self.process = None

    def start(self):
        arguments = [self.binary, "serve", f"--data-dir={self.data_directory}", f"--listen=127.0.0.1:{self.port}",
                     f"--admin-token-file={self.environment.token_file}", "--memory-limit=1GiB", *self.flags]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(arguments, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})
        self.environment.processes.append(self.process)
        return self

    def is_ready(self):
        return send_request(self.url + "/-/ready", timeout_s=2)[0] == 200

    def wait_until_ready(self, timeout_s=90):
        wait_until(self.is_ready, timeout_s, f"{self.name} is not ready")
        return self

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait(60)

    def save_series(self, series_list):
        for _ in range(60):
            status, _, body = write_series(self.url, series_list)
            if status == 204:
                return
            require(status != 400, f"write refused: {body[:400]}")
            time.sleep(0.5)
        raise SetupError(f"write not acknowledged: {status} {body[:400]}")

    def call_api(self, path, form):
        status, _, body = send_request(self.url + path, urllib.parse.urlencode(form, doseq=True).encode(), {"Authorization": "Bearer " + ADMIN_TOKEN}, 70)
        return status, (json.loads(body) if status == 200 else body.decode(errors="replace"))

    def query(self, expression, time_ms=None, **parameters):
        """Returns the answer of an instant query, retrying after 503."""
        form = {"query": expression, **parameters}
        if time_ms is not None:
            form["time"] = f"{time_ms / 1000:.3f}"
        for _ in range(60):
            status, answer = self.call_api("/api/v1/query", form)
            if status == 200:
                return answer
            require(status in (0, 503), f"query {expression}: {status} {answer}")
            time.sleep(0.5)
        raise SetupError(f"query {expression}: {status} {answer}")

    def get_watermark(self):
        return int(send_request(self.url + "/api/v1/query?query=1&time=1")[1].get("X-Panedb-Watermark", 0))

    def wait_for_watermark(self, watermark_ms, timeout_s=150):
        wait_until(lambda: self.get_watermark() >= watermark_ms, timeout_s, f"the watermark of {self.name} is below {watermark_ms}")

    def read_samples(self, selector, end_ms, width_s):
        """Returns {sorted label tuple: {timestamp_ms: value text}} of selector[width_s] at end_ms."""
        samples = {}
        for row in self.query(f"{selector}[{width_s}s]", end_ms, min_watermark="0.001")["data"]["result"]:
            points = {round(t * 1000): v for t, v in row.get("values", [])}
            points.update({round(t * 1000): json.dumps(v) for t, v in row.get("histograms", [])})
            samples[tuple(sorted(row["metric"].items()))] = points
        return samples

    def delete_series(self, selector, start_ms=None, end_ms=None):
        form = {"match[]": selector}
        form.update({name: f"{value / 1000:.3f}" for name, value in (("start", start_ms), ("end", end_ms)) if value is not None})
        return self.call_api("/api/v1/admin/tsdb/delete_series", form)[0]

    def run_tool(self, *arguments, binary=None, timeout_s=400):
        """Runs a panedb command against this node. Returns (exit code, output without progress lines)."""
        result = subprocess.run([binary or self.binary, *map(str, arguments), f"--url={self.url}", f"--token-file={self.environment.token_file}"],
                                capture_output=True, text=True, cwd=self.environment.directory, timeout=timeout_s)
        errors = [line for line in result.stderr.splitlines() if "error" in line]
        return result.returncode, "\n".join([result.stdout.strip(), *errors]).strip()


class Environment:
    def __init__(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="panedb-tools-"))
        self.token_file, self.key_file = self.directory / "admin-token", self.directory / "cluster-key"
        self.token_file.write_text(ADMIN_TOKEN)
        self.key_file.write_text("0123456789abcdef" * 4)
        self.processes, self.next_port = [], int(os.environ["BASE_PORT"])

    def allocate_port(self):
        self.next_port += 1
        return self.next_port - 1

    def start_node(self, name, *flags, binary=None):
        return Node(self, name, self.allocate_port(), [f"--peer-listen=127.0.0.1:{self.allocate_port()}", *flags], binary).start().wait_until_ready()

    def create_cluster(self, name, node_count, *flags, binary=None):
        """Returns nodes that are not started yet."""
        peers = [f"127.0.0.1:{self.allocate_port()}" for _ in range(node_count)]
        shared_flags = [f"--initial-peers={','.join(peers)}", f"--cluster-key-file={self.key_file}", *flags]
        return [Node(self, f"{name}-{index}", self.allocate_port(), [f"--peer-listen={peer}", *shared_flags], binary) for index, peer in enumerate(peers)]

    def close(self):
        for process in self.processes:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        for process in self.processes:
            process.wait()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)


def start_nodes(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()
    return nodes


def get_cluster_status(node):
    return json.loads(send_request(node.url + "/api/v1/status/cluster")[2])["data"]


def find_coordinator(nodes):
    status = get_cluster_status(nodes[0])
    address = next(member["clientAddress"] for member in status["nodes"] if member["id"] == status["coordinator"])
    return next(node for node in nodes if node.url.endswith(address))


def count_samples(samples):
    return sum(map(len, samples.values()))


def run_scenario(scenario):
    """scenario(environment) returns (expected, actual). Exits 0 if they are equal, 1 if not, and 2 after a set-up failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    environment = Environment()
    try:
        expected, actual = scenario(environment)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        environment.close()
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else 1)
