"""T7: a client that is removed from client_allowed_sans still opens new connections, by resuming its TLS session.

--control connects without the session ticket. Needs openssl.
"""
import socket
import ssl

from ruleslab import *

WEB_CONFIG = ("tls_server_config: {{cert_file: server.crt, key_file: server.key, client_auth_type: RequireAndVerifyClientCert,"
              " client_ca_file: client.crt, client_allowed_sans: [{}]}}\n")
PORT = int(os.environ["BASE_PORT"])


def send_query(context, session=None):
    """Returns the TLS session if a query on a new connection gets 200, or None."""
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection(("127.0.0.1", PORT)), server_hostname="server", session=session) as connection:
        connection.sendall(b"GET /api/v1/query?query=1 HTTP/1.1\r\nHost: server\r\n\r\n")
        return connection.session if connection.recv(12) == b"HTTP/1.1 200" else None


def check_removal():
    with tempfile.TemporaryDirectory() as directory:
        for name in ("server", "client"):
            subprocess.run(f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.crt -subj /CN={name} -days 2 -addext subjectAltName=DNS:{name}".split(),
                           cwd=directory, check=True, capture_output=True)
        path = pathlib.Path(directory, "web.yaml")
        path.write_text(WEB_CONFIG.format("client"))
        context = ssl.create_default_context(cafile=f"{directory}/server.crt")
        context.load_cert_chain(f"{directory}/client.crt", f"{directory}/client.key")
        process = subprocess.Popen([os.environ["PANEDB_BINARY"], "serve", f"--listen=127.0.0.1:{PORT}", f"--peer-listen=127.0.0.1:{PORT + 1}",
                                    f"--web-config-file={path}", "--memory-limit=1GiB"], cwd=directory, stderr=subprocess.DEVNULL)
        try:
            session = wait_until(lambda: send_query(context), 60, "a 200 for the allowed client")
            path.write_text(WEB_CONFIG.format("other"))
            is_served = send_query(context, None if IS_CONTROL else session) is not None
        finally:
            process.kill()
            process.wait()
        return not is_served, "the new connection is refused", "the query got 200" if is_served else "it is refused"


run_scenario(check_removal)
