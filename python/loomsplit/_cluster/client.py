"""The client: submitting runs, and all that concerns the cluster as a whole."""

from __future__ import annotations

import hashlib
import os
import secrets
from collections.abc import Iterable
from contextlib import closing
from typing import Any, TypeVar

from numpy.typing import ArrayLike

from .._base.conversion import to_numpy
from .._base.scipy import is_scipy_sparse
from .._core import folder_to_list
from .._program.graph import Graph
from .._program.references import FileArray, full_path
from ..errors import Denied, InvalidType
from .files import ClusterFile
from .run import Run
from .session import Session, segment
from .streams import is_streamed
from .submissions import (
    Inputs, Outputs, as_graph, checked_key, describe_inputs, describe_outputs, describe_sweep, post_sweep, refusing,
    request_for, runs_of,
)
from .sweep_cases import checked_cases
from .transfers import Upload
from .uploaded import UploadedArray

DEFAULT_URL = "http://127.0.0.1:7070"
Folders = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]
Self = TypeVar("Self", bound="Client")


def _listed(folders: Folders) -> list[str]:
    each = [folders] if isinstance(folders, str | os.PathLike) else folders
    return [folder_to_list(os.fsencode(folder)) for folder in each]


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
        outputs: Outputs | None = None,
        workers: int | None = None,
        team: int | None = None,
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
        `team` is the most workers of a machine that share one rank's work; by default the cluster chooses.
        `outputs` names those that the workers write to new files, with a path that ends in .npy or .zarr.
        """
        upload = Upload(self._session, progress)
        with refusing():
            arrays, graph, classes = as_graph(graph)._checked({} if inputs is None else inputs)
            body = request_for(upload, graph, workers, team, checkpoint_every, time_limit, priority, timeline)
            body["inputs"] = describe_inputs(upload, arrays)
            body["key"] = checked_key(key)
            body |= describe_outputs(outputs)
            self._session.check_release()
            return Run(self._session, upload.post("/v1/runs", body)["id"], classes)

    def sweep(
        self,
        graph: Graph,
        cases: Iterable[Inputs],
        *,
        shared: Inputs | None = None,
        outputs: Outputs | None = None,
        workers: int | None = None,
        team: int | None = None,
        checkpoint_every: float | None = None,
        time_limit: float | None = None,
        key: str | None = None,
        priority: int = 0,
        progress: bool | None = None,
    ) -> list[Run]:
        """Submits one run for each case, whose inputs are those of `shared` and of the case.

        All cases are checked before any is submitted. If the cluster takes only some, this raises `SweepRefused`.
        Calling it again with the same `key` submits only those that are missing.
        `outputs` is as for `submit`, with `{}` in each path for the case's number.
        """
        upload = Upload(self._session, progress)
        with refusing():
            arrays, graph, classes = checked_cases(self._session, as_graph(graph), shared or {}, cases)
            body = request_for(upload, graph, workers, team, checkpoint_every, time_limit, priority, False)
            body["inputs"], runs = describe_sweep(upload, arrays, key, outputs)
            self._session.check_release()
            receipts = post_sweep(upload, body, runs)
        return runs_of(self._session, receipts, classes)

    def upload(
        self, array: ArrayLike, *, name: str | None = None, keep_for: float | None = None, progress: bool | None = None
    ) -> UploadedArray:
        """Stores an input for `keep_for` seconds: by default, 30 days. `name` is a label for `uploads`."""
        if is_scipy_sparse(array):
            raise InvalidType("an upload is one dense array; pass a sparse matrix to submit, which sends it only once")
        upload = Upload(self._session, progress)
        described = upload.stream_array(array) if is_streamed(array) else upload.add_array(to_numpy(array))
        body = {**described, "name": name, "keep_for": keep_for}
        return UploadedArray(self._session, upload.post("/v1/arrays", body))

    def uploaded(self, array_id: str) -> UploadedArray:
        """An array that was uploaded earlier, perhaps by another process."""
        return UploadedArray(self._session, self._session.call("GET", f"/v1/arrays/{segment(array_id)}"))

    def uploads(self) -> list[UploadedArray]:
        return [UploadedArray(self._session, each) for each in self._session.call("GET", "/v1/arrays")["arrays"]]

    def file(self, location: str | os.PathLike[str], name: str | None = None, copy: bool = False) -> FileArray:
        """As `ls.file`, for a file or a bucket that the cluster can read and this machine can't."""
        path = full_path(location)
        found = self._session.call("GET", "/v1/files", file=path, name=name)
        return ClusterFile(self._session, path, name, found, copy)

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
        """Each has at least `id`, `host`, `rack`, `pid` and `state`."""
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

    def folders(self, user: str) -> dict[str, list[str]]:
        """Those in which the user's runs may `read` files, and those in which they may also `write`."""
        return dict(self._session.call("GET", f"/v1/users/{segment(user)}/folders"))

    def set_folders(self, user: str, *, read: Folders = (), write: Folders = ()) -> None:
        """For admins. It replaces all the user's folders."""
        body = {"read": _listed(read), "write": _listed(write)}
        self._session.call("PUT", f"/v1/users/{segment(user)}/folders", body)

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

    def confirm_user(self, name: str, *, admin: bool = False) -> None:
        """For admins. The token that a recovery has suspended works again, with the role given here."""
        self._session.call("POST", f"/v1/users/{segment(name)}/confirm", {"admin": admin})

    def remove_user(self, name: str) -> None:
        """For admins. The user's token stops working, and their runs and uploads stay until they expire."""
        self._session.call("DELETE", f"/v1/users/{segment(name)}")

    def metrics(self) -> str:
        """One coordinator's metrics, in Prometheus's text format."""
        return self._session.read("/metrics").decode()

    def health(self) -> dict[str, Any]:
        """The scheduler's name and the number of workers, or `Unavailable` if the cluster can't take runs.

        If that is only because its store is full, it raises `Refused`.
        """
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
