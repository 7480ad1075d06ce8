"""Stands for a cut between a client and a coordinator, which hides the hang-up and delivers a request late."""

import contextlib
import http.client
import http.server
import ssl
import threading
from urllib.parse import urlsplit


class Relay(http.server.ThreadingHTTPServer):
    """Passes plain requests on to `target`. It interferes only with those that have a lease."""

    def __init__(self, target, ca=None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.held, self.statuses = [], []
        self.interference = None
        self._target, self._ca = urlsplit(target), ca
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def hold_next(self, then=lambda: None):
        """Keeps the next try for `release`, calls `then`, and hangs up."""
        self.interference = lambda request: (self.held.append(request), then())

    def lose_next_answer(self, then=lambda: None):
        self.interference = lambda request: (self.forward(request), then())

    def release(self):
        """Delivers the tries that were kept, and gives their statuses."""
        held, self.held = self.held, []
        return [self.forward(request)[0] for request in held]

    def forward(self, request):
        if self._target.scheme == "https":
            context = ssl.create_default_context(cafile=self._ca)
            connection = http.client.HTTPSConnection(self._target.netloc, timeout=12, context=context)
        else:
            connection = http.client.HTTPConnection(self._target.netloc, timeout=12)
        try:
            connection.request(*request)
            answer = connection.getresponse()
            self.statuses.append(answer.status)
            return answer.status, answer.getheaders(), answer.read()
        except (OSError, http.client.HTTPException):
            return 502, [("Content-Length", "0")], b""
        finally:
            connection.close()


class _Handler(http.server.BaseHTTPRequestHandler):
    def relay(self):
        request = self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), dict(self.headers)
        if self.headers["Loomsplit-Lease"] and (interfere := self.server.interference):
            self.server.interference = None
            return interfere(request)
        status, headers, body = self.server.forward(request)
        self.send_response_only(status)
        for name, value in [*headers, ("Connection", "close")]:
            self.send_header(name, value)
        with contextlib.suppress(ConnectionError):  # The client may have moved on.
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = relay
