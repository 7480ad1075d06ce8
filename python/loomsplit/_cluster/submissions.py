"""The requests that submit a run or a sweep, and their answers."""

import base64
import os
import secrets
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np

from .._base.dtypes import name_of
from .._base.tracing import Classes
from .._program.graph import Graph
from .._program.references import FileArray, full_path
from ..errors import Invalid, InvalidType, LoomsplitError, Refused, Unavailable
from .files import held_to_its_values
from .run import Run, RunOutput
from .session import Json, Session
from .transfers import Upload
from .uploaded import UploadedArray

_RUNS_PER_REQUEST = 100
# A run's small inputs travel in its submission, which saves two round trips. Each counts as at least the least.
_ENCLOSED_BYTES = 64 << 10
_LEAST_ENCLOSED_BYTES = 512

Inputs = Mapping[str, Any]
Outputs = Mapping[str, str | os.PathLike[str]]


class InvalidSubmission(Refused, Invalid):
    """A submission is refused because its inputs or options are wrong."""


class SweepRefused(Refused):
    """Some runs of a sweep were refused. `runs` holds the others, which go on, with `None` in place of these."""

    runs: list[Run | None]


@contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise InvalidSubmission(str(error)) from None


def checked_key(key: str | None) -> str | None:
    if key == "":
        raise Invalid("a key can't be empty")
    return key


def as_graph(graph: Any) -> Graph:
    if not isinstance(graph, Graph):
        raise InvalidType(f"a run needs a Graph from ls.trace or ls.load, not {type(graph).__name__}")
    return graph


def request_for(
    upload: Upload,
    graph: Graph,
    workers: int | None,
    team: int | None,
    checkpoint_every: float | None,
    time_limit: float | None,
    priority: int,
    timeline: bool,
) -> Json:
    body = {
        "graph": upload.add_graph(graph),
        "workers": workers,
        "checkpoint_every": checkpoint_every,
        "time_limit": time_limit,
        "priority": priority,
        "timeline": timeline,
    }
    if team is not None:
        body["team"] = team
    return body | ({"graph_identity": graph._identity} if graph._identity else {})


def describe_inputs(upload: Upload, inputs: Inputs, skip: Iterable[str] = ()) -> Json:
    described, room = {}, _ENCLOSED_BYTES
    for name in sorted(inputs.keys() - skip):
        value = inputs[name]
        if isinstance(value, (UploadedArray, RunOutput)):
            described[name] = value._as_input(upload.session)
        elif isinstance(value, FileArray):
            described[name] = {"file": value.location, "name": value.name, "copy": value._is_copied}
            described[name] |= {"checksum": value._checksum} if value._checksum else {}
        elif isinstance(value, np.ndarray) and (cost := max(value.nbytes, _LEAST_ENCLOSED_BYTES)) <= room:
            data = base64.b64encode(value.tobytes()).decode()
            described[name], room = {"dtype": name_of(value.dtype), "shape": value.shape, "data": data}, room - cost
        elif isinstance(value, np.ndarray):
            described[name] = upload.add_array(value)
        else:
            raise InvalidType(f"a run needs the data of the input {name!r}, but got {type(value).__name__}")
    return described


def _numbered(location: Any, case: int) -> Any:
    if not isinstance(location, str | os.PathLike):
        return location
    pattern = os.fspath(location)
    with suppress(LookupError, ValueError, AttributeError, TypeError):
        if pattern.format(0) != pattern.format(1):
            return pattern.format(case)
    raise Invalid(f"a sweep's output needs one {{}} for the case's number, as in 'u-{{:03}}.npy', but is {pattern!r}")


def describe_outputs(outputs: Outputs | None, case: int | None = None) -> Json:
    if outputs is not None and not isinstance(outputs, Mapping):
        raise InvalidType(f"`outputs` must be a dict of paths by name, but is {type(outputs).__name__}")
    paths = {name: full_path(each if case is None else _numbered(each, case)) for name, each in (outputs or {}).items()}
    return {"outputs": paths} if paths else {}


def _holding_repeated_files(session: Session, cases: list[Inputs]) -> list[Inputs]:
    """Each request pins its files anew, so those that several may name must come with their checksums."""
    files = [each for case in cases for each in case.values() if isinstance(each, FileArray) and not each._checksum]
    uses, held = Counter(each.location for each in files), {}

    def hold(value: Any) -> Any:
        if not isinstance(value, FileArray) or value._checksum or uses[value.location] == 1:
            return value
        if (key := (value.location, value.name, value._is_copied)) not in held:
            held[key] = held_to_its_values(session, value)
        return held[key]

    return [{name: hold(value) for name, value in case.items()} for case in cases]


def describe_sweep(
    upload: Upload, cases: list[Inputs], key: str | None, outputs: Outputs | None
) -> tuple[Json, list[Json]]:
    """The inputs that all cases share, and each run's key, outputs and other inputs."""
    if len(cases) > _RUNS_PER_REQUEST:
        cases = _holding_repeated_files(upload.session, cases)
    common = {name: value for name, value in cases[0].items() if _is_shared(name, cases)} if cases else {}
    shared = describe_inputs(upload, common)
    prefix = f"sweep_{secrets.token_hex(8)}" if key is None else checked_key(key)
    runs = [{"key": f"{prefix}/{i}", "inputs": describe_inputs(upload, case, common)} for i, case in enumerate(cases)]
    return shared, [run | describe_outputs(outputs, case) for case, run in enumerate(runs)]


def post_sweep(upload: Upload, body: Json, runs: list[Json]) -> list[Json]:
    """Gives an id or an error for each run. No exception may hide the runs that earlier requests have started."""
    receipts: dict[str, Json] = {}
    gone = _gone_uploads(upload.session, runs)
    # These start nothing: each has a run under its key already, or its request fails. So they go first.
    repeats = _batches([run for run in runs if _uploads_of(run) & gone])
    others, refusal = _batches([run for run in runs if not _uploads_of(run) & gone]), None
    for batch in repeats + others:
        try:
            if others and batch is others[0]:
                refusal = _check_ahead(upload, body, others[1:])
            if refusal:
                raise refusal
            answers = upload.post("/v1/sweeps", {**body, "runs": batch})["runs"]
        except LoomsplitError as error:
            accepted = sum("id" in receipt for receipt in receipts.values())
            if isinstance(error, Unavailable):
                key = batch[0]["key"].rpartition("/")[0]
                raise Unavailable(
                    f"{error}; {accepted} of {len(runs)} runs are known to exist, and key={key!r} submits only the rest"
                ) from None
            if not isinstance(error, Refused) and (not accepted or batch in repeats):
                raise
            answers = [{"error": {"message": str(error)}}] * len(batch)
        receipts.update((run["key"], answer) for run, answer in zip(batch, answers))
    return [receipts[run["key"]] for run in runs]


def _check_ahead(upload: Upload, body: Json, batches: list[list[Json]]) -> Refused | None:
    """Only the cluster can look at the cases' own files, outputs and earlier runs."""
    try:
        for batch in batches:
            inputs = (each for run in batch for each in run["inputs"].values())
            if "outputs" in batch[0] or any("file" in each or "run" in each for each in inputs):
                upload.post("/v1/sweeps/check", {**body, "runs": batch})
    except Refused as refusal:
        return refusal
    return None


def _uploads_of(run: Json) -> set[str]:
    return {each["array"] for each in run["inputs"].values() if "array" in each}


def _gone_uploads(session: Session, runs: list[Json]) -> set[str]:
    """The cluster checks one request as a whole, but can't see the next."""
    named = set().union(*map(_uploads_of, runs)) if len(runs) > _RUNS_PER_REQUEST else set()
    return named and named - {each["id"] for each in session.call("GET", "/v1/arrays")["arrays"]}


def _batches(runs: list[Json]) -> list[list[Json]]:
    return [runs[first : first + _RUNS_PER_REQUEST] for first in range(0, len(runs), _RUNS_PER_REQUEST)]


def _is_shared(name: str, cases: list[Inputs]) -> bool:
    return all(case[name] is cases[0][name] for case in cases)


def runs_of(session: Session, receipts: list[Json], classes: list[Classes]) -> list[Run]:
    runs = [Run(session, str(each["id"]), own) if "id" in each else None for each, own in zip(receipts, classes)]
    if reasons := [receipt["error"]["message"] for receipt in receipts if "error" in receipt]:
        error = SweepRefused(f"{len(reasons)} of {len(receipts)} runs were refused: {reasons[0]}")
        error.runs = runs
        raise error
    return [run for run in runs if run is not None]
