"""The client's side of making a request take effect at most once, and never late. docs/http-api.md has the rules."""

from __future__ import annotations

import secrets
import time
from collections.abc import Callable
from typing import Any

Response = Any  # urllib3 1 has no annotations.

_STALE_LEASE = 412
_MOST_LEASES = 8
_USED_FOR_SECONDS = 60.0  # Half a lease's life, which leaves a request time to arrive and to be repeated.


class _Lease:
    """One lease and its renewals."""

    def __init__(self) -> None:
        self.renew("")

    def renew(self, text: str) -> None:
        self._latest = text, time.monotonic()

    def text(self) -> str:
        text, since = self._latest
        return text if time.monotonic() - since < _USED_FOR_SECONDS else ""


class LeaseKeeper:
    """The lease that a client's threads share."""

    def __init__(self) -> None:
        self.given_up: set[Change] = set()  # Each has a try that may yet arrive.
        self.start_afresh()

    def start_afresh(self) -> None:
        """The next request then voids all that are still on their way. Their answers renew only the old lease."""
        self.lease = _Lease()


class Change:
    """One changing request, over all its tries."""

    def __init__(self, leases: LeaseKeeper) -> None:
        self._leases = leases
        self._headers = {"Loomsplit-Request": secrets.token_hex(16)}

    def give_up(self) -> None:
        if "Loomsplit-First-Lease" in self._headers:
            self._leases.given_up.add(self)

    def send(self, send: Callable[[dict[str, str]], Response], headers: dict[str, str]) -> Response:
        """Sends the request, and again at once for as long as it only lacks a fresh lease."""
        instead_of_body: dict[str, str] = {}
        for _ in range(_MOST_LEASES):
            lease = self._leases.lease
            text, is_answered = lease.text(), False
            try:
                response = send({**headers, **self._headers, **instead_of_body, "Loomsplit-Lease": text})
                is_answered = response.status < 500
            finally:
                if text and not is_answered:
                    self._headers.setdefault("Loomsplit-First-Lease", text)
                    self._leases.start_afresh()
            if renewed := response.headers.get("Loomsplit-Lease"):
                lease.renew(renewed)
            if response.status != _STALE_LEASE:
                break
            kept = response.headers.get("Loomsplit-Kept")
            instead_of_body = {"Loomsplit-Kept": kept, "Content-Length": "0"} if kept else {}
        return response
