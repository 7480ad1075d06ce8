"""The bits that `run_local` gives, kept on disk because it is slow at full size."""

import hashlib
import os
from collections.abc import Mapping
from pathlib import Path

import loomsplit as ls

from .catalog import WrongAnswer
from .workloads import Data

CACHE = Path(os.environ.get("LOOMSPLIT_BENCH_CACHE") or Path(__file__).resolve().parents[1] / "build" / "bench")


def digest(arrays: Mapping[str, Data]) -> str:
    """Equal for two dicts only if their names, dtypes, shapes and bits are."""
    state = hashlib.sha256()
    for name, array in sorted(arrays.items()):
        state.update(repr((name, array.dtype.str, array.shape)).encode())
        state.update(array.tobytes())
    return state.hexdigest()


def check_bits(graph: ls.Graph, inputs: Mapping[str, Data], outputs: Mapping[str, Data]) -> None:
    check_digest(graph, inputs, digest(outputs))


def check_digest(graph: ls.Graph, inputs: Mapping[str, Data], found: str) -> None:
    path = CACHE / f"{hashlib.sha256(graph.to_bytes() + digest(inputs).encode()).hexdigest()}.sha256"
    if path.exists() and path.read_text() == found:
        return
    # A kept answer may be from an older build, so only a fresh one can show that the outputs are wrong.
    expected = digest(ls.run_local(graph, inputs))
    CACHE.mkdir(parents=True, exist_ok=True)
    path.write_text(expected)
    if found != expected:
        raise WrongAnswer("the cluster's outputs don't have run_local's bits")
