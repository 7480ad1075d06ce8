"""A cluster on this machine that lives until it is closed, or until this process ends."""

from __future__ import annotations

import json
import os
import select
import subprocess
import sys
import tempfile
import weakref
from pathlib import Path
from typing import IO, Any

from loomsplit_native import advice_on_libraries

from ._base.executable import find_program
from ._cluster.client import Client
from .errors import Unavailable

_START_SECONDS = 120.0
_STOP_SECONDS = 270.0  # Its workers, and then its coordinators, each stay for up to 2 minutes for checkpoints.
_QUIET_SECONDS = 5.0

# A cluster stops once the last copy of its pipe is closed, so a forked child must keep none.
_lifelines: weakref.WeakSet[Any] = weakref.WeakSet()
os.register_at_fork(after_in_child=lambda: [pipe.close() for pipe in _lifelines])


def _flags(settings: dict[str, Any]) -> list[str]:
    flags = []
    for name, value in settings.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            flags.append(flag)
        elif value is not None and value is not False:
            flags.append(f"{flag}={value}")
    return flags


def _await_end(process: subprocess.Popen[bytes], keeps_runs: bool) -> None:
    try:
        process.wait(_QUIET_SECONDS)
    except subprocess.TimeoutExpired:
        if keeps_runs:
            print("The local cluster waits up to 2 minutes for checkpoints. Ctrl-C gives that up.", file=sys.stderr)
        process.wait(_STOP_SECONDS)


def _stop(process: subprocess.Popen[bytes], messages: IO[bytes], owner: int, keeps_runs: bool) -> None:
    if os.getpid() != owner:
        return  # A forked child is exiting, and the cluster is its parent's.
    process.terminate()
    try:
        _await_end(process, keeps_runs)  # With its pipe open, since a cluster that is abandoned waits only briefly.
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
    except KeyboardInterrupt:
        process.terminate()  # A second signal gives up the wait for checkpoints.
        process.wait()
        raise
    finally:
        for file in filter(None, (process.stdin, process.stdout, messages)):
            file.close()


class LocalCluster(Client):
    """Starts a cluster of real processes on this machine, and is its client.

    It stops on `close`, at the end of a `with`, or when this process ends in any way. With `dir` its runs and data are
    kept there; otherwise they are deleted. Further settings are options of `loomsplit up`, with `_` for `-`.
    """

    def __init__(
        self,
        workers: int = 4,
        transport: str = "auto",
        *,
        coordinators: int | None = None,
        dir: str | os.PathLike[str] | None = None,
        port: int = 0,
        **settings: Any,
    ) -> None:
        settings.update(workers=workers, transport=transport, coordinators=coordinators, port=port)
        settings.update(dir=dir, temporary=dir is None, json=True, until_stdin_closes=True)
        self._messages = tempfile.TemporaryFile("a+b")
        # In its own session, so that a Ctrl-C meant for one statement of an interactive Python doesn't stop it.
        self._process = subprocess.Popen(
            [find_program(), "up", *_flags(settings)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._messages,
            start_new_session=True,
        )
        _lifelines.add(self._process.stdin)
        # It watches the process, which it also holds, so it waits for a call or the exit: runs outlive their client.
        self._stop = weakref.finalize(self._process, _stop, self._process, self._messages, os.getpid(), dir is not None)
        try:
            ready = self._wait_until_ready()
        except BaseException:
            self._stop()
            raise
        self.dir = Path(ready["dir"])
        self.pid: int = ready["pid"]
        super().__init__(ready["url"])

    def _wait_until_ready(self) -> Any:
        assert self._process.stdout is not None
        poll = select.poll()
        poll.register(self._process.stdout, select.POLLIN)
        if poll.poll(1000 * _START_SECONDS) and (line := self._process.stdout.readline()):
            return json.loads(line)
        self._messages.seek(0)
        cause = advice_on_libraries() or self._messages.read().decode(errors="replace").strip()[-2000:]
        raise Unavailable(f"the local cluster didn't start: {cause or f'it was not ready in {_START_SECONDS:.0f} s'}")

    def __reduce__(self) -> tuple[Any, ...]:
        """The copy is a plain client. The cluster stays this object's."""
        return Client, (self.url,)

    def close(self) -> None:
        """Stops all of the cluster's processes. With `dir`, it first waits for each run to reach a checkpoint."""
        super().close()
        self._stop()
