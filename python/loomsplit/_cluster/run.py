"""One run on a cluster: its status, result and log."""

from __future__ import annotations

import base64
import json
import math
import os
import time
import warnings
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._base.arguments import Shape, text
from .._base.dtypes import supported
from .._base.lazy_array import Box, BoxReader, LazyArray
from .._base.tracing import Classes
from .._core import LAST_ANSWER_SECONDS, POLL_SECONDS, save_file
from .._nests.outputs import STRUCTURE, nest_at, nested_outputs
from ..errors import Invalid, NotFound
from .output_files import file_of_output
from .progress import is_shown, run_bar
from .session import Json, Session, segment
from .transfers import download, download_box, unpack
from .values import LoopState, SavedValues, list_saved, read_state

_ENDED = ("succeeded", "failed", "cancelled")
_REDRAW_SECONDS = 0.25


class LoggedValue(NamedTuple):
    name: str
    value: NDArray[Any]
    iterations: dict[str, int]  # Of the enclosing loops by name, outermost first.


class Run:
    """A submitted run. It goes on whether or not this object, or this process, does."""

    def __init__(self, session: Session, run_id: str, classes: Classes | None = None) -> None:
        self.id = run_id
        self._classes = classes or Classes()
        self._session = session
        self._path = f"/v1/runs/{segment(run_id)}"
        self._has_succeeded = False
        self._known_outputs: list[Json] | None = None

    def status(self) -> dict[str, Any]:
        """Its `state` is `queued`, `running`, `succeeded`, `failed` or `cancelled`."""
        return dict(self._session.call("GET", self._path))

    def wait(self, timeout: float | None = None, *, progress: bool | None = None) -> dict[str, Any]:
        """Gives the status once the run has ended, however it did. After `timeout` seconds, raises `TimeoutError`."""
        return self._wait(timeout, progress)

    def _wait(self, timeout: float | None, progress: bool | None, **query: Any) -> dict[str, Any]:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        # A timeout of 0 only looks, and like `status` may need a new scheduler for that.
        last_answer = deadline + LAST_ANSWER_SECONDS if timeout and timeout > 0 else math.inf
        period = _REDRAW_SECONDS if is_shown(progress) else POLL_SECONDS
        with run_bar(self.id, progress) as show:
            while True:
                wait = round(max(0.0, min(period, deadline - time.monotonic())), 3)
                status: dict[str, Any] = json.loads(self._session.read(self._path, last_answer, wait=wait, **query))
                if status["state"] in _ENDED:
                    self._has_succeeded = status["state"] == "succeeded"
                    return status
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"run {self.id} is still {status['state']} after {timeout} s")
                show(status)

    def result(self, timeout: float | None = None, *, progress: bool | None = None) -> Any:
        """Waits as `wait` does, and gives the outputs. Raises `RunFailed` if the run failed or was cancelled."""
        # Release 0.4.1 sends no result with the status.
        sent = {} if self._has_succeeded else self._wait(timeout, progress, result=1).get("result", {})
        self._known_outputs = sent.get("outputs", self._known_outputs)
        outputs = self._outputs(timeout, progress)
        stored = [output for output in outputs if "file" not in output]
        enclosed = unpack(base64.b64decode(sent["data"]), stored) if "data" in sent else None
        downloaded = iter(enclosed or download(self._session, f"{self._path}/outputs/data", stored, progress=progress))
        arrays: list[Any] = [
            file_of_output(self._session, output) if "file" in output else next(downloaded) for output in outputs
        ]
        pairs = sorted(zip(outputs, arrays), key=lambda pair: int(pair[0].get("position", 0)))  # 0.2.0 gives none.
        return nested_outputs({output["name"]: array for output, array in pairs}, self._classes)

    def output(self, name: str) -> Any:
        """A handle that stands for this output in another run, with no download. A nest gives a nest of handles."""
        structure = self._classes.get(STRUCTURE)
        if structure is None and self._has_succeeded and any(each["name"] == STRUCTURE for each in self._outputs()):
            structure = RunOutput(self, STRUCTURE).read()
        nest = None if structure is None else nest_at(name, structure, partial(RunOutput, self), self._classes)
        return RunOutput(self, name) if nest is None else nest

    def report(self) -> dict[str, Any]:
        """Attempts, workers, times, trip counts, messages and memory."""
        return dict(self._session.call("GET", f"{self._path}/report"))

    def logs(self, *, follow: bool = False, build: str | None = None) -> Iterator[LoggedValue]:
        """The values that the graph has logged so far or, with `follow`, until the run ends.

        Warns at the end if the run logged more than the cluster keeps.
        """
        position, wait = 0, POLL_SECONDS if follow else 0
        while True:
            page = self._session.call("GET", f"{self._path}/logs", first=position, wait=wait, build=build)
            for entry in page["entries"]:
                data = base64.b64decode(entry["data"])
                value = np.frombuffer(data, supported(entry["dtype"])).reshape(entry["shape"])
                iterations = {step["loop"]: step["iteration"] for step in entry["path"]}
                yield LoggedValue(entry["name"], value.copy(), iterations)
            if page["complete"] or not (follow or page["entries"]):
                if page["truncated"]:
                    warnings.warn(f"run {self.id} logged more than the cluster keeps: the rest is lost", stacklevel=2)
                return
            position = page["next"]

    def saved(self, name: str, *, build: str | None = None) -> SavedValues:
        """The values that `ls.save` has stored under this name so far, in order. Each is downloaded when it is used."""
        return list_saved(self._session, self._path, text(name, "a saved value's name"), build)

    def builds(self) -> list[str]:
        """Those whose values `logs` and `saved` can give, the oldest first. An upgrade during the run adds one."""
        return list(self._session.call("GET", f"{self._path}/saved")["builds"])

    def state(self, loop: str) -> LoopState:
        """The state of the loop of this name at its latest durable checkpoint, unless the run has succeeded."""
        return read_state(self._session, self._path, text(loop, "a loop's name"), self._classes)

    def save_timeline(self, path: str | os.PathLike[str]) -> None:
        """Waits for a run that was submitted with `timeline=True`, and writes its trace in Chrome's format."""
        self.wait()
        save_file(os.fsencode(path), self._session.read(f"{self._path}/timeline"))

    def cancel(self) -> dict[str, Any]:
        """Does nothing to a run that has ended. Gives the status."""
        return dict(self._session.call("POST", f"{self._path}/cancel"))

    def delete(self) -> None:
        """Forgets a run that has ended, with its key, and frees its outputs' space."""
        self._session.call("DELETE", self._path)
        self._known_outputs = None

    def resume(self, *, time_limit: float | None = None) -> Run:
        """Carries on from the checkpoints of a run that was cancelled, timed out or ran out of attempts."""
        self._session.call("POST", f"{self._path}/resume", {"time_limit": time_limit})
        return self

    def _outputs(self, timeout: float | None = None, progress: bool | None = None) -> list[Json]:
        if self._known_outputs is None:
            if not self._has_succeeded:
                self.wait(timeout, progress=progress)
            self._known_outputs = self._session.call("GET", f"{self._path}/outputs")["outputs"]
        return self._known_outputs

    def __repr__(self) -> str:
        return f"Run({self.id!r})"


class RunOutput(LazyArray):
    """One output of a run. Using it waits for the run to end, and indexing it downloads that part."""

    def __init__(self, run: Run, name: str) -> None:
        self.run = run
        self.name = name

    @property
    def dtype(self) -> np.dtype[Any]:
        return supported(self._locate()[0]["dtype"])

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self._locate()[0]["shape"])

    def read(self, *, progress: bool | None = None) -> NDArray[Any]:
        """Downloads this output alone."""
        description, first = self._locate()
        if "file" in description:
            return file_of_output(self.run._session, description).read()
        return download(self.run._session, f"{self.run._path}/outputs/data", [description], first, progress)[0]

    def _read_box(self, start: Shape, out: NDArray[Any]) -> None:
        self._reader_of([(start, out.shape)])(start, out)

    def _reader_of(self, boxes: Sequence[Box]) -> BoxReader:
        description, first = self._locate()
        if "file" in description:
            return file_of_output(self.run._session, description)._reader_of(boxes)
        return partial(download_box, self.run._session, f"{self.run._path}/outputs/data", description, first)

    def _locate(self) -> tuple[Json, int]:
        """The output's description, and the number of its first chunk."""
        outputs, first = self.run._outputs(), 0
        for output in outputs:
            if output["name"] == self.name:
                return output, first
            first += len(output["chunks"])
        names = ", ".join(output["name"] for output in outputs if output["name"] != STRUCTURE)
        raise NotFound(f"run {self.run.id} has no output {self.name!r}; it has {names}")

    def _as_input(self, session: Session) -> Json:
        description, _ = self._locate()
        if session is not self.run._session and description not in self._outputs_through(session):
            raise Invalid(f"{self!r} is on another cluster; pass its data instead, from read()")
        return {"run": self.run.id, "output": self.name}

    def _outputs_through(self, session: Session) -> Json:
        """Each cluster numbers its own runs, so for another client the id may mean another run."""
        if session.call("GET", self.run._path)["state"] != "succeeded":
            return []
        return session.call("GET", f"{self.run._path}/outputs")["outputs"]

    def __repr__(self) -> str:
        return f"RunOutput(run {self.run.id}, {self.name!r})"
