"""Requests to whichever coordinator answers. One that changes something goes under an id and a lease."""

from __future__ import annotations

import ipaddress
import json
import os
import re
import ssl
import time
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

import numpy as np
import urllib3

from . import _core
from ._lease import Change, LeaseKeeper, Response
from ._roster import Roster
from .errors import Denied, LoomsplitError, Invalid, NotFound, Refused, RunFailed, Unavailable

Json = Any

GIVE_UP_SECONDS = 25.0
FIRST_PATIENCE_SECONDS = 3.0  # It grows with each round, so that a slow answer still gets through.
POLL_SECONDS = 2.0  # Short, since only a late answer shows that a coordinator is paused.
_SLOWEST_BYTES_PER_SECOND = 128 << 10  # For each of the requests that run in parallel.
_KEPT_CONNECTIONS = 32

_ERRORS: dict[str, type[LoomsplitError]] = {
    "invalid": Invalid,
    "not_found": NotFound,
    "denied": Denied,
    "refused": Refused,
    "unavailable": Unavailable,
    "stale_lease": Unavailable,
    "run_failed": RunFailed,
}


class MissingChunks(Exception):
    """The request named chunks that this user has yet to upload."""

    def __init__(self, hashes: list[str]) -> None:
        super().__init__(f"{len(hashes)} chunks are missing")
        self.hashes = hashes


def segment(name: str) -> str:
    """Makes an id or a name one part of a path, whatever it holds."""
    if not name.strip("."):
        raise Invalid(f"{name!r} is not an id or a name")
    return quote(name, safe="")


def _error_from(problem: Json) -> Exception:
    if problem["kind"] == "missing_chunks":
        return MissingChunks(problem["missing"][: problem.get("urgent")])
    return _ERRORS.get(problem["kind"], LoomsplitError)(problem["message"])


def _from_numpy(value: Any) -> Any:
    if not isinstance(value, np.generic):
        raise ValueError(f"it is of the type {type(value).__name__}")
    return value.item()


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _tls_context(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    """All connections share it, since making one takes longer than a handshake."""
    try:
        util: Any = urllib3.util.ssl_  # urllib3 1 has no annotations.
        context: ssl.SSLContext = util.create_urllib3_context(cert_reqs=ssl.CERT_REQUIRED)
        if ca is None:
            context.load_default_certs()
        else:
            context.load_verify_locations(ca)
    except OSError as error:
        raise Invalid(f"can't use {ca} as the cluster's certificate authority: {error}") from None
    return context


class _LoopbackConnection(urllib3.connection.HTTPConnection):
    """Sends nothing to a port that another user of this machine holds."""

    def connect(self) -> None:
        connection: Any = super()  # urllib3 1 has no annotations.
        connection.connect()
        try:
            _core.check_local_server(self.sock.fileno(), f"{self.host}:{self.port}")
        except Invalid:
            raise
        except LoomsplitError as error:
            raise ConnectionError(str(error)) from None


class _LoopbackPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _LoopbackConnection


def _open_pool(url: str, has_token: bool, tls: ssl.SSLContext | None) -> urllib3.HTTPConnectionPool:
    try:
        parts = urlsplit(url)
        host, port = parts.hostname, parts.port
    except ValueError as error:
        raise Invalid(f"{url!r} is not a URL: {error}") from None
    if parts.scheme not in ("http", "https") or not host or parts.path.strip("/") or parts.query or parts.username:
        raise Invalid(f"{url!r} is not a cluster's URL, such as https://host:7070")
    if parts.scheme == "https":
        return urllib3.HTTPSConnectionPool(
            host, port, maxsize=_KEPT_CONNECTIONS, cert_reqs="CERT_REQUIRED", ssl_context=tls
        )
    if _is_loopback(host):
        return _LoopbackPool(host, port, maxsize=_KEPT_CONNECTIONS)
    if has_token:
        raise Invalid(f"a token is never sent unencrypted beyond this machine: use https in place of {url}")
    return urllib3.HTTPConnectionPool(host, port, maxsize=_KEPT_CONNECTIONS)


class Session:
    """Threads may share it, and so may forked processes."""

    def __init__(self, url: str, token: str | None, ca: str | os.PathLike[str] | None, user: str | None) -> None:
        self._urls = [part.strip() for part in url.split(",")]
        is_secure = any(each.lower().startswith("https:") for each in self._urls)
        self._has_token, self._tls = token is not None, _tls_context(ca) if is_secure else None
        self._ca = ca and os.path.abspath(ca)
        self._open_pools()
        self._leases = LeaseKeeper()
        self._transfers_are_slow = False
        self._other_releases: set[int] = set()
        self._headers = {"Loomsplit-Release": _core.RELEASE}
        if token is not None:
            self._headers["Authorization"] = "Bearer " + _header_word("token", token.strip())
        if user is not None:
            self._headers["Loomsplit-User"] = _header_word("user's name", user)
        self._closed = False

    def _open_pools(self) -> None:
        self._pools = [_open_pool(each, self._has_token, self._tls) for each in self._urls]
        self._roster = Roster(len(self._pools))
        self._pools_owner = os.getpid()

    def close(self) -> None:
        self._closed = True
        for pool in self._pools:
            pool.close()

    def call(self, method: str, path: str, body: Json = None, **query: Any) -> Json:
        """A `wait` in the query makes it a long poll."""
        try:
            data = b"" if body is None else json.dumps(body, allow_nan=False, default=_from_numpy).encode()
        except ValueError as error:
            raise Invalid(f"an option has a value that can't be used: {error}") from None
        exchange = partial(self.exchange, method, path, [memoryview(data)], "application/json", query)
        if method == "GET":
            self._void_lost_tries()
            return json.loads(exchange())
        change = Change(self._leases)
        try:
            return json.loads(exchange(change))
        except BaseException:
            change.give_up()
            raise

    def _void_lost_tries(self) -> None:
        """So that a read settles whether a change that was given up has happened."""
        if changes := self._leases.given_up.copy():
            self.exchange("DELETE", "/v1/lease", [], "application/json", {})
            self._leases.given_up -= changes

    def with_token(self, token: str) -> Session:
        return Session(",".join(self._urls), token, self._ca, None)

    def exchange(
        self,
        method: str,
        path: str,
        body: Sequence[memoryview],
        content_type: str,
        query: dict[str, Any],
        change: Change | None = None,
    ) -> bytes:
        """Reads and chunks need no `change`, since they do no harm if they are repeated or late."""
        if self._pools_owner != os.getpid():
            self._open_pools()  # On inherited connections, processes would read each other's answers.
            self._leases.start_afresh()
        given = {name: value for name, value in query.items() if value is not None}
        target = f"{path}?{urlencode(given)}" if given else path
        size = sum(map(len, body))
        headers = {**self._headers, "Content-Type": content_type, "Content-Length": str(size)}
        problems: dict[str, str] = {}
        for index, patience in self._turns(size):
            started = time.monotonic()
            send = partial(self._send, index, method, target, body, patience + given.get("wait", 0))
            try:
                with self._roster.asking(index):
                    answer = self._read(index, change.send(send, headers) if change else send(headers))
            except _NoAnswer as problem:
                problems.setdefault(self._urls[index], str(problem))
            except Unavailable as problem:
                problems[self._urls[index]] = str(problem)
            else:
                if size > _SLOWEST_BYTES_PER_SECOND:
                    self._transfers_are_slow = time.monotonic() - started > FIRST_PATIENCE_SECONDS / 2
                return answer
            self._roster.failed(index)
        causes = "; ".join(f"{url}: {problem}" for url, problem in problems.items())
        raise Unavailable(f"the cluster has not been available for {GIVE_UP_SECONDS:.0f} s ({causes})")

    def _turns(self, size: int) -> Iterator[tuple[int, float]]:
        """Whom to ask next, and for how long to wait, until it is time to give up."""
        deadline = time.monotonic() + GIVE_UP_SECONDS
        order = self._roster.order()
        patience, pause = FIRST_PATIENCE_SECONDS if len(order) > 1 else GIVE_UP_SECONDS, 0.05
        while True:
            # Until there is a sign of a slow link or disk, silence more likely means a coordinator that has stopped.
            is_slow = self._transfers_are_slow or patience > FIRST_PATIENCE_SECONDS
            for index in order:
                if (left := deadline - time.monotonic()) <= 0:
                    return
                yield index, min(patience, max(left, 1.0)) + is_slow * size / _SLOWEST_BYTES_PER_SECOND
            time.sleep(pause)
            patience, pause = min(4 * patience, GIVE_UP_SECONDS), min(2 * pause, 0.5)

    def _send(
        self, index: int, method: str, target: str, body: Sequence[memoryview], timeout: float, headers: dict[str, str]
    ) -> Response:
        if self._closed:
            raise Invalid("this client has been closed")
        try:
            pool: Any = self._pools[index]  # urllib3 1 has no annotations.
            body = [] if "Loomsplit-Kept" in headers else body
            return pool.urlopen(method, target, body, headers, retries=False, redirect=False, timeout=timeout)
        except urllib3.exceptions.NewConnectionError as error:
            raise _NoAnswer(f"can't connect: {error.__context__}") from None
        except urllib3.exceptions.TimeoutError:
            raise _NoAnswer("no answer") from None
        except urllib3.exceptions.HTTPError as error:
            # A wrong authority and a wrong host name have different classes, but both are a ValueError.
            if isinstance(error, urllib3.exceptions.SSLError) and isinstance(error.args[0], ValueError):
                raise Denied(
                    f"the certificate of {self._urls[index]} is not trusted ({error}): "
                    "give the cluster's certificate authority as `ca` or in LOOMSPLIT_CA"
                ) from None
            raise _NoAnswer(f"the connection failed: {error.args[-1]}") from None

    def _read(self, index: int, response: Response) -> bytes:
        data: bytes = response.data
        if response.status < 500:
            self._roster.answered(index)
        if response.status == 200:
            if len(data) != int(response.headers.get("Content-Length", len(data))):
                raise _NoAnswer("the answer was cut short")
            return data
        failure = _failure(self._urls[index], response.status, data)
        if isinstance(failure, Invalid) and response.headers.get("Loomsplit-Release") != _core.RELEASE:
            self._other_releases.add(index)
            if len(self._other_releases) < len(self._urls):  # In an upgrade, another may have this one.
                raise Unavailable(str(failure))
        else:
            self._other_releases.discard(index)
        raise failure


class _NoAnswer(Exception):
    """Says less than a coordinator's own account of why it is unavailable."""


def _failure(url: str, status: int, data: bytes) -> Exception:
    try:
        return _error_from(json.loads(data)["error"])
    except (ValueError, KeyError, TypeError):
        if status in (502, 503, 504):
            return _NoAnswer(f"HTTP status {status}")
        return Invalid(f"{url} doesn't seem to be a Loomsplit cluster: it answered with HTTP status {status}")


def _header_word(what: str, text: str) -> str:
    if not re.fullmatch(r"[!-~]+", text):
        raise Invalid(f"the {what} is empty, or has spaces or characters that are not ASCII")
    return text
