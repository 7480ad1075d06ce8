"""The client: submitting runs, and all that concerns the cluster as a whole."""

from __future__ import annotations

import base64
import hashlib
import os
import secrets
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from ._conversion import to_numpy
from ._dtypes import name_of, supported
from ._graph import Graph
from ._handles import RunOutput, UploadedArray
from ._run import Run
from ._scipy import is_scipy_sparse
from ._session import Json, Session, segment
from ._sweep_cases import checked_cases
from ._transfers import Upload
from .errors import Denied, Invalid, InvalidType, LoomsplitError, Refused, Unavailable

DEFAULT_URL = "http://127.0.0.1:7070"
_RUNS_PER_REQUEST = 100
# A run's small inputs travel in its submission, which saves two round trips. Each counts as at least the least.
_ENCLOSED_BYTES = 64 << 10
_LEAST_ENCLOSED_BYTES = 512

Inputs = Mapping[str, Any]
Self = TypeVar("Self", bound="Client")


class InvalidSubmission(Refused, Invalid):
    """A submission is refused because its inputs or options are wrong."""


class SweepRefused(Refused):
    """Some runs of a sweep were refused. `runs` holds the others, which go on, with `None` in place of these."""

    runs: list[Run | None]


class Client:
    """A connection to a cluster. Threads and forked processes may share it, and it can be pickled."""

    def __init__(
        self,
        url: str,
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        user: str | None = None,
    ) -> None:
        self.url = url
        self._session = Session(url, token, ca, user)

    def submit(
        self,
        graph: Graph,
        inputs: Inputs | None = None,
        *,
        workers: int | None = None,
        checkpoint_every: float | None = None,
        time_limit: float | None = None,
        key: str | None = None,
        priority: int = 0,
        timeline: bool = False,
        progress: bool | None = None,
    ) -> Run:
        """Returns once the submission is durable, or raises `Refused`.

        The run gets the quickest number of workers, or at most `workers`. Times are in seconds, and `None` takes the
        cluster's default. The same `key` gives the same run. Of one user's runs, a higher `priority` goes first.
        """
        upload = Upload(self._session, progress)
        with _refusing():
            body = _request(upload, graph, workers, checkpoint_every, time_limit, priority, timeline)
            body["inputs"] = _describe(upload, graph.check_inputs({} if inputs is None else inputs))
            body["key"] = _checked_key(key)
            self._session.check_release()
            return Run(self._session, upload.post("/v1/runs", body)["id"])

    def sweep(
        self,
        graph: Graph,
        cases: Iterable[Inputs],
        *,
        shared: Inputs | None = None,
        workers: int | None = None,
        checkpoint_every: float | None = None,
        time_limit: float | None = None,
        key: str | None = None,
        priority: int = 0,
        progress: bool | None = None,
    ) -> list[Run]:
        """Submits one run for each case, whose inputs are those of `shared` and of the case.

        All cases are checked before any is submitted. If the cluster takes only some, this raises `SweepRefused`.
        Calling it again with the same `key` submits only those that are missing.
        """
        upload = Upload(self._session, progress)
        with _refusing():
            body = _request(upload, graph, workers, checkpoint_every, time_limit, priority, False)
            checked = checked_cases(graph, shared or {}, cases)
            common = {name: value for name, value in checked[0].items() if _is_shared(name, checked)} if checked else {}
            body["inputs"] = _describe(upload, common)
            prefix = _checked_key(key) or f"sweep_{secrets.token_hex(8)}"
            runs = [
                {"key": f"{prefix}/{index}", "inputs": _describe(upload, case, skip=common)}
                for index, case in enumerate(checked)
            ]
            self._session.check_release()
            receipts = _post_sweep(upload, body, runs)
        return self._runs_of(receipts)

    def _runs_of(self, receipts: list[Json]) -> list[Run]:
        reasons = [receipt["error"]["message"] for receipt in receipts if "error" in receipt]
        if not reasons:
            return [self.run(receipt["id"]) for receipt in receipts]
        error = SweepRefused(f"{len(reasons)} of {len(receipts)} runs were refused: {reasons[0]}")
        error.runs = [self.run(receipt["id"]) if "id" in receipt else None for receipt in receipts]
        raise error

    def upload(
        self, array: ArrayLike, *, name: str | None = None, keep_for: float | None = None, progress: bool | None = None
    ) -> UploadedArray:
        """Stores an input for `keep_for` seconds: by default, 30 days. `name` is a label for `uploads`."""
        if is_scipy_sparse(array):
            raise InvalidType("an upload is one dense array; pass a sparse matrix to submit, which sends it only once")
        data = to_numpy(array)
        supported(data.dtype)
        upload = Upload(self._session, progress)
        body = {**upload.add_array(data), "name": name, "keep_for": keep_for}
        return UploadedArray(self._session, upload.post("/v1/arrays", body))

    def uploaded(self, array_id: str) -> UploadedArray:
        """An array that was uploaded earlier, perhaps by another process."""
        return UploadedArray(self._session, self._session.call("GET", f"/v1/arrays/{segment(array_id)}"))

    def uploads(self) -> list[UploadedArray]:
        return [UploadedArray(self._session, each) for each in self._session.call("GET", "/v1/arrays")["arrays"]]

    def run(self, run_id: str | int) -> Run:
        """An existing run. If there is none, using it raises `NotFound`."""
        if isinstance(run_id, Graph):
            raise InvalidType("client.run finds a run by its id; to start one, call client.submit(graph, inputs)")
        return Run(self._session, str(run_id))

    def runs(
        self, *, state: str | None = None, user: str | None = None, limit: int | None = 100
    ) -> list[dict[str, Any]]:
        """Summaries of runs, newest first. An admin sees everyone's."""
        found: list[dict[str, Any]] = []
        before = None
        while limit is None or len(found) < limit:
            wanted = 1000 if limit is None else limit - len(found)
            page = self._session.call("GET", "/v1/runs", state=state, user=user, before=before, limit=wanted)
            found += page["runs"]
            if (before := page["next"]) is None:
                break
        return found

    def workers(self) -> list[dict[str, Any]]:
        """Each has at least `id`, `host`, `pid` and `state`."""
        return list(self._session.call("GET", "/v1/workers")["workers"])

    def drain(self, name: str, drained: bool = True) -> None:
        """For admins: moves runs off a worker or a machine and gives it no more, or with `False`, takes it back."""
        self._session.call("POST", "/v1/drain", {"name": name, "drained": drained})

    def limits(self, user: str) -> dict[str, Any]:
        """The user's `share`, `max_queued`, `max_workers` and `max_bytes`, and the `stored_bytes` that count."""
        return dict(self._session.call("GET", f"/v1/users/{segment(user)}/limits"))

    def set_limits(
        self,
        user: str,
        *,
        share: float | None = None,
        max_queued: int | None = None,
        max_workers: int | None = None,
        max_bytes: int | None = None,
    ) -> None:
        """For admins. What is not given goes back to the cluster's default."""
        limits = {"share": share, "max_queued": max_queued, "max_workers": max_workers, "max_bytes": max_bytes}
        self._session.call("PUT", f"/v1/users/{segment(user)}/limits", limits)

    def add_user(self, name: str, *, admin: bool = False, replace: bool = False) -> str:
        """For admins. Gives the user's token, of which the cluster keeps only a hash.

        Only with `replace` may it be the name of a user who exists, or of a removed one who still has runs or uploads.
        """
        token = "loomsplit_" + secrets.token_urlsafe(32)
        body = {"token_hash": hashlib.sha256(token.encode()).hexdigest(), "admin": admin, "replace": replace}
        path = f"/v1/users/{segment(name)}"
        try:
            self._session.call("PUT", path, body)
        except Denied:
            if not (admin and replace):
                raise
            # A try whose answer was lost may have replaced the caller's own token.
            with closing(self._session.with_token(token)) as successor:
                successor.call("PUT", path, body)
        return token

    def remove_user(self, name: str) -> None:
        """For admins. The user's token stops working, and their runs and uploads stay until they expire."""
        self._session.call("DELETE", f"/v1/users/{segment(name)}")

    def metrics(self) -> str:
        """One coordinator's metrics, in Prometheus's text format."""
        return self._session.read("/metrics").decode()

    def health(self) -> dict[str, Any]:
        """The scheduler's name and the number of workers, or `Unavailable` if the cluster can't take runs."""
        return dict(self._session.call("GET", "/v1/health"))

    def close(self) -> None:
        """Closes the connections. Runs go on."""
        self._session.close()

    def __enter__(self: Self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.url!r})"


def connect(
    url: str | None = None,
    token: str | None = None,
    *,
    ca: str | os.PathLike[str] | None = None,
    user: str | None = None,
) -> Client:
    """A client for the cluster at `url`, which may list several coordinators, separated by commas.

    `ca` is the file with the cluster's certificate authority. `user` counts only on a cluster without tokens. The
    defaults are LOOMSPLIT_URL, LOOMSPLIT_TOKEN, LOOMSPLIT_CA and LOOMSPLIT_USER.
    """
    return Client(
        url or os.environ.get("LOOMSPLIT_URL") or DEFAULT_URL,
        token or os.environ.get("LOOMSPLIT_TOKEN") or None,
        ca=ca or os.environ.get("LOOMSPLIT_CA") or None,
        user=user or os.environ.get("LOOMSPLIT_USER") or None,
    )


@contextmanager
def _refusing() -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise InvalidSubmission(str(error)) from None


def _checked_key(key: str | None) -> str | None:
    if key == "":
        raise Invalid("a key can't be empty")
    return key


def _request(
    upload: Upload,
    graph: Graph,
    workers: int | None,
    checkpoint_every: float | None,
    time_limit: float | None,
    priority: int,
    timeline: bool,
) -> Json:
    if not isinstance(graph, Graph):
        raise InvalidType(f"a run needs a Graph from ls.trace or ls.load, not {type(graph).__name__}")
    return {
        "graph": upload.add_graph(graph),
        "workers": workers,
        "checkpoint_every": checkpoint_every,
        "time_limit": time_limit,
        "priority": priority,
        "timeline": timeline,
    }


def _describe(upload: Upload, inputs: Inputs, skip: Iterable[str] = ()) -> Json:
    described, room = {}, _ENCLOSED_BYTES
    for name in sorted(inputs.keys() - skip):
        value = inputs[name]
        if isinstance(value, (UploadedArray, RunOutput)):
            described[name] = value._as_input(upload.session)
        elif isinstance(value, np.ndarray) and (cost := max(value.nbytes, _LEAST_ENCLOSED_BYTES)) <= room:
            data = base64.b64encode(value.tobytes()).decode()
            described[name], room = {"dtype": name_of(value.dtype), "shape": value.shape, "data": data}, room - cost
        elif isinstance(value, np.ndarray):
            described[name] = upload.add_array(value)
        else:
            raise InvalidType(f"a run needs the data of the input {name!r}, but got {type(value).__name__}")
    return described


def _post_sweep(upload: Upload, body: Json, runs: list[Json]) -> list[Json]:
    """Gives an id or an error for each run. No exception may hide the runs that earlier requests have started."""
    receipts: list[Json] = []
    for first in range(0, len(runs), _RUNS_PER_REQUEST):
        batch = runs[first : first + _RUNS_PER_REQUEST]
        try:
            receipts += upload.post("/v1/sweeps", {**body, "runs": batch})["runs"]
        except LoomsplitError as error:
            accepted = sum("id" in receipt for receipt in receipts)
            if isinstance(error, Unavailable):
                key = batch[0]["key"].rpartition("/")[0]
                raise Unavailable(
                    f"{error}; {accepted} of {len(runs)} runs are known to exist, and key={key!r} submits only the rest"
                ) from None
            if not accepted and not isinstance(error, Refused):
                raise
            receipts += [{"error": {"message": str(error)}}] * len(batch)
    return receipts


def _is_shared(name: str, cases: list[Inputs]) -> bool:
    return all(case[name] is cases[0][name] for case in cases)
