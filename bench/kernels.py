"""Times every kernel against NumPy, small and large, and prints a Markdown table.

    python bench/kernels.py [name ...]

A kernel runs in a loop of `run_local`, and the loop's own time is taken off. NumPy's time includes its call and the
allocation of its result, as it does for its users. Each figure is the best of nine, in microseconds of CPU.
"""

from __future__ import annotations

import sys
import time
import timeit
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np
import scipy.sparse

import loomsplit as ls

SIZES = {"128": (8, 16), "1M": (1000, 1000)}
RESOLUTION = 0.01  # microseconds
Run = Callable[[int], float]  # repeats -> seconds, with some fixed cost
Case = Callable[[Any, Any], Any]  # (the module, the arrays) -> an array


def unary(name: str, array: str = "x") -> Case:
    return lambda m, a: getattr(m, name)(getattr(a, array))


def along(name: str, axis: int, array: str = "x") -> Case:
    return lambda m, a: getattr(m, name)(getattr(a, array), axis=axis)


UNARY = "abs sign sqrt exp log log1p tanh sin cos floor isnan isfinite sum max min argmax argmin cumsum"
CASES: dict[str, Case] = {
    **{name: unary(name, "flat") for name in UNARY.split()},
    **{f"{name} float32": unary(name, "single") for name in ("exp", "log", "tanh", "sin", "sum")},
    **{f"{name} axis {axis}": along(name, axis) for name in ("sum", "max", "argmax", "cumsum") for axis in (0, 1)},
    "any": unary("any", "never"),
    "all": unary("all", "mask"),
    "sum of short rows": along("sum", 1, "pairs"),
    "sum of short columns": along("sum", 0, "pairs"),
    "neg": lambda m, a: -a.x,
    "add": lambda m, a: a.x + a.y,
    "sub a row": lambda m, a: a.x - a.row,
    "mul a scalar": lambda m, a: a.x * 1.5,
    "div": lambda m, a: a.x / a.y,
    "floor_div": lambda m, a: a.x // a.y,
    "mod": lambda m, a: a.x % a.y,
    "pow": lambda m, a: a.x**a.y,
    "pow 2": lambda m, a: a.x**2,
    "maximum": lambda m, a: m.maximum(a.x, a.y),
    "less": lambda m, a: a.x < a.y,
    "where": lambda m, a: m.where(a.mask, a.x, a.y),
    "bit_and bool": lambda m, a: a.mask & a.never,
    "bit_not bool": lambda m, a: ~a.mask,
    "mul int64": lambda m, a: a.index * a.index,
    "floor_div int64": lambda m, a: a.index // 7,
    "mod int64": lambda m, a: a.index % 7,
    "pow int64": lambda m, a: a.index**3,
    "cast to int64": lambda m, a: a.x.astype(np.int64),
    "cast to float32": lambda m, a: a.x.astype(np.float32),
    "add_n of 4": lambda m, a: m.add_n([a.x, a.y, a.x, a.y]),
    "matmul": lambda m, a: a.x @ a.square,
    "matmul by a vector": lambda m, a: a.x @ a.row,
    "transpose": lambda m, a: m.dense(a.x.T),
    "broadcast": lambda m, a: m.dense(m.broadcast_to(a.row, a.x.shape)),
    "slice in steps": lambda m, a: m.dense(a.x[:, ::2]),
    "concatenate": lambda m, a: m.concatenate([a.x, a.y], axis=1),
    "pad": lambda m, a: m.pad(a.x, 1),
    "take": lambda m, a: m.take(a.row, a.index, axis=0),
    "take_along_axis": lambda m, a: m.take_along_axis(a.x, a.index, 1),
    "dynamic_slice": lambda m, a: m.dynamic_slice(a.x, (a.one, a.one), [n - 1 for n in a.x.shape]),
    "dynamic_update_slice": lambda m, a: m.dynamic_update_slice(a.x, a.y[:1], (a.one, 0)),
    "segment_sum": lambda m, a: m.segment_sum(a.flat, a.ids, a.row.shape[0]),
    "segment_max": lambda m, a: m.segment_max(a.flat, a.ids, a.row.shape[0]),
    "spmv": lambda m, a: m.spmv(a.indptr, a.ids, a.flat, a.row),
    "sort": along("sort", 0, "flat"),
    "argsort": along("argsort", 0, "flat"),
    "top_k": lambda m, a: m.top_k(a.x, 8)[1],
}


def arrays_of(rows: int, columns: int) -> dict[str, Any]:
    rng = np.random.default_rng(0)
    x, y = rng.uniform(0.1, 10, (2, rows, columns))
    index = rng.integers(0, columns, (rows, columns))
    return dict(
        x=x, y=y, flat=x.ravel(), pairs=x.reshape(-1, 2), row=y[0], single=x.astype(np.float32), mask=x < y,
        never=x < 0, square=rng.random((columns, columns)), index=index, ids=index.ravel(),
        indptr=np.arange(rows + 1) * columns,
        one=np.asarray(1),
    )


def numpy_module(a: Any) -> Any:
    """NumPy, with the usual spelling of what it has no name for."""
    matrix = scipy.sparse.csr_matrix((a.flat, a.ids, a.indptr), a.x.shape)

    def update(x: Any, part: Any, starts: Any) -> Any:
        x = x.copy()
        x[starts[0] : starts[0] + 1] = part
        return x

    def segment_max(data: Any, ids: Any, n: int) -> Any:
        out = np.full(n, -np.inf)
        np.maximum.at(out, ids, data)
        return out

    return SimpleNamespace(
        **vars(np),
        dense=np.ascontiguousarray,
        add_n=lambda terms: (terms[0] + terms[1]) + (terms[2] + terms[3]),
        dynamic_slice=lambda x, starts, sizes: x[starts[0] :, starts[1] :].copy(),
        dynamic_update_slice=update,
        segment_sum=lambda data, ids, n: np.bincount(ids, data, n),
        segment_max=segment_max,
        spmv=lambda indptr, indices, data, x: matrix @ x,
        top_k=lambda x, k: (None, np.argpartition(x, -k)[:, -k:]),
    )


def microseconds_each(*runs: Run) -> list[float]:
    """The runs take turns, so that a busy spell of the machine falls on all alike."""
    counts = []
    for run in runs:
        enough, repeats = 4 * min(run(0), run(0), run(0)) + 0.005, 1
        while min(run(repeats), run(repeats)) < enough:
            repeats *= 2
        counts.append(repeats)
    times = np.min([[(run(0), run(n)) for run, n in zip(runs, counts)] for _ in range(9)], axis=0)
    return [(whole - fixed) / n * 1e6 for (fixed, whole), n in zip(times, counts)]


def in_loomsplit(case: Case, arrays: dict[str, Any]) -> Run:
    arrays = used_by(case, arrays)
    module = SimpleNamespace(**{name: getattr(ls, name) for name in ls.__all__}, dense=lambda x: x)

    def fn(trips: Any, **traced: Any) -> dict[str, Any]:
        def body(_: Any, state: Any) -> Any:
            result = case(module, SimpleNamespace(**traced))
            return result[(0,) * result.ndim].astype(np.float64)

        return {"first": ls.fori_loop(0, trips, body, 0.0)}

    graph = ls.trace(fn, trips=np.asarray(0), **arrays)
    return lambda n: timeit.timeit(
        lambda: ls.run_local(graph, {"trips": np.asarray(n), **arrays}), timer=time.process_time, number=1
    )


def in_numpy(case: Case, arrays: dict[str, Any]) -> Run:
    a = SimpleNamespace(**arrays)
    module = numpy_module(a)
    return timeit.Timer(lambda: case(module, a), timer=time.process_time).timeit


def used_by(case: Case, arrays: dict[str, Any]) -> dict[str, Any]:
    """Only the arrays that the case reads, since `run_local` copies its inputs."""
    used: dict[str, Any] = {}

    class Watcher:
        def __getattr__(self, name: str) -> Any:
            return used.setdefault(name, arrays[name])

    case(numpy_module(SimpleNamespace(**arrays)), Watcher())
    return used


def main() -> None:
    sized = [arrays_of(*shape) for shape in SIZES.values()]
    (loop,) = microseconds_each(in_loomsplit(lambda m, a: a.x, sized[0]))
    print("| Kernel |", " ".join(f"{size} | NumPy | Ratio |" for size in SIZES))
    print("| --- |" + " ---: |" * 3 * len(SIZES))
    for name in sys.argv[1:] or CASES:
        cells = []
        for arrays in sized:
            ours, theirs = microseconds_each(in_loomsplit(CASES[name], arrays), in_numpy(CASES[name], arrays))
            ours = max(ours - loop, RESOLUTION)
            cells += [f"{us:.2f}" if us < 100 else f"{us:.0f}" for us in (ours, theirs)] + [f"{theirs / ours:.1f}"]
        print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
