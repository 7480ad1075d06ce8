"""A real S3 server for tests: MinIO, which `make test-programs` fetches."""

import contextlib
import http.client
import http.server
import io
import json
import os
import secrets
import shutil
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pytest
from launch_support import free_ports

from bench.peers.s3_client import S3Client

MINIO = Path(__file__).resolve().parents[2] / "build/s3-server/bin/minio"


class S3Arrays(S3Client):
    def copy_in(self, path, folder):
        """Puts a file or a whole folder into "BUCKET[/PREFIX]", and gives its URL."""
        for file in filter(Path.is_file, [path, *path.rglob("*")]):
            self.put(f"{folder}/{file.relative_to(path.parent)}", file.read_bytes())
        return f"s3://{folder}/{path.name}"

    def load(self, url):
        """The array as NumPy or zarr-python reads it, or None."""
        path = url.removeprefix("s3://")
        try:
            if path.endswith(".npy"):
                return np.load(io.BytesIO(self.get(path)))
            self.get(f"{path}/.zarray")
        except FileNotFoundError:
            return None
        import zarr

        return zarr.open_array({name[len(path) + 1 :]: self.get(name) for name in self.sizes(f"{path}/")}, "r")[...]


class S3Server(S3Arrays):
    """It has keys of its own, and calls nobody. `prefix` starts its command, as for a network namespace."""

    def __init__(self, folder, host="127.0.0.1", port=None, prefix=()):
        self.expect_installed()
        self.host, self.port = host, port or free_ports()
        super().__init__(f"http://{host}:{self.port}", secrets.token_hex(10), secrets.token_hex(20))
        self.folder, self.prefix, self.process = Path(folder), prefix, None

    @staticmethod
    def expect_installed():
        if not MINIO.exists():
            (pytest.fail if os.environ.get("CI") else pytest.skip)("no S3 server: `make build/s3-server/bin/minio`")

    def start(self):
        """Also after `kill`, with the data that it had."""
        self.folder.mkdir(parents=True, exist_ok=True)
        settings = {"ROOT_USER": self.access_key, "ROOT_PASSWORD": self.secret_key}
        settings |= {"UPDATE": "off", "CALLHOME_ENABLE": "off", "BROWSER": "off", "API_REQUESTS_MAX": "256"}
        environment = {"PATH": os.environ["PATH"], "HOME": str(self.folder), "CI": "true"}  # `CI` saves memory.
        environment |= {f"MINIO_{name}": value for name, value in settings.items()}
        command = [*self.prefix, MINIO, "server", "--quiet", "--address", f"{self.host}:{self.port}", "data"]
        with open(self.folder / "log", "ab") as log:
            self.process = subprocess.Popen(command, cwd=self.folder, env=environment, stdout=log, stderr=log)
        while self.process.poll() is None:
            try:
                self.get("")
                return
            except OSError:
                time.sleep(0.05)
        raise RuntimeError(f"the S3 server ended: {(self.folder / 'log').read_text()}")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def make_bucket(self):
        name = f"bucket-{secrets.token_hex(6)}"
        self.put(name)
        return name

    def write_account(self, file, *endpoints):
        """For `--s3`."""
        keys = {"access_key": self.access_key, "secret_key": self.secret_key}
        settings = {"endpoints": endpoints or [self.endpoint], **keys}
        settings |= {} if self.host.startswith("127.") else {"unchecked_http": True}
        file.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
        return file

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        shutil.rmtree(self.folder / "data", ignore_errors=True)


def is_a_probe(request):
    """By which the cluster learns what the server does."""
    return "loomsplit-probe" in request.path


class _Relayed(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self):
        length = int(self.headers.get("content-length", 0))
        self.body = body = self.rfile.read(length)
        fault = self.server.fault(self) if len(body) == length else "drop"
        if isinstance(fault, tuple):
            status, code = fault
            text = f"<Error><Code>{code}</Code></Error>".encode()
            return self.answer(status, [("content-length", len(text))], b"" if self.command == "HEAD" else text)
        self.close_connection = fault is not None
        if fault != "drop":
            connection = http.client.HTTPConnection(*self.server.behind)
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # It may refuse before it has read all.
                connection.request(self.command, self.path, body, dict(self.headers))
            reply = connection.getresponse()
            text = reply.read()
            connection.close()
            if fault is None:
                self.answer(reply.status, reply.getheaders(), text)

    def answer(self, status, headers, body):
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


class FaultyEndpoint(http.server.ThreadingHTTPServer):
    """Another `endpoint` of a server. `fault` sees a request's `command`, `path`, `headers` and `body`, and may block.

    It gives None to pass that on, a status and a code such as (503, "SlowDown"), "drop", or "drop the reply".
    """

    request_queue_size = 1024

    def __init__(self, server, fault=lambda request: None, port=0):
        super().__init__((server.host, port), _Relayed)
        self.behind, self.fault = (server.host, server.port), fault
        self.endpoint = f"http://{server.host}:{self.server_address[1]}"

    def server_bind(self):
        """Without looking up the host's name."""
        self.socket.bind(self.server_address)
        self.server_address = self.socket.getsockname()

    def handle_error(self, *_):
        """Either side may hang up."""

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
