"""Which coordinator a client asks next."""

from __future__ import annotations

import math
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

_SHUNNED_SECONDS = 60.0


class Roster:
    """Clients start at random, and stay with a coordinator that answers. Requests made at once are shared out."""

    def __init__(self, count: int) -> None:
        self._lock = threading.Lock()
        self._preferred = secrets.randbelow(count)  # Programs often seed `random` alike.
        self._busy = [0] * count
        self._failed_at = [-math.inf] * count

    def order(self) -> list[int]:
        """Those that failed lately come last."""
        count, lately = len(self._busy), time.monotonic() - _SHUNNED_SECONDS
        turns = [(self._preferred + step) % count for step in range(count)]
        return sorted(turns, key=lambda index: (max(self._failed_at[index], lately), self._busy[index]))

    @contextmanager
    def asking(self, index: int) -> Iterator[None]:
        with self._lock:
            self._busy[index] += 1
        try:
            yield
        finally:
            with self._lock:
                self._busy[index] -= 1

    def answered(self, index: int) -> None:
        self._preferred, self._failed_at[index] = index, -math.inf

    def failed(self, index: int) -> None:
        self._failed_at[index] = time.monotonic()
