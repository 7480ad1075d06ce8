"""An eager NumPy stand-in for `ls`: the workloads in one process, with none of Loomsplit's code."""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ..workloads import Array


class Eager:
    """Runs each operation at once, in program order."""

    def __getattr__(self, name: str) -> Any:
        return getattr(np, name)

    def device(self, d: int) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    def while_loop(self, cond: Callable[..., Any], body: Callable[..., Any], init: Any, **_: Any) -> Any:
        state = tuple(np.asarray(v)[()] if isinstance(v, int | float) else v for v in init)
        while cond(state):
            state = body(state)
        return state

    def fori_loop(self, lo: Array, hi: Array, body: Callable[..., Any], init: Any, **_: Any) -> Any:
        return self.while_loop(lambda s: s[0] < hi, lambda s: (s[0] + 1, body(*s)), (lo, init))[1]

    def add_n(self, terms: Sequence[Array]) -> Array:
        while len(terms) > 1:
            terms = [terms[i] + terms[i + 1] if i + 1 < len(terms) else terms[i] for i in range(0, len(terms), 2)]
        return terms[0]

    def sum(self, x: Array) -> Array:
        return np.add.reduce(x, axis=None)

    def pad(self, x: Array, width: Any) -> Array:
        if width != 1 or x.ndim != 1:
            return np.pad(x, width)
        out = np.zeros(len(x) + 2, x.dtype)  # np.pad is many times slower on short rows
        out[1:-1] = x
        return out

    def top_k(self, x: Array, k: int) -> tuple[Array, Array]:
        index = np.argsort(-x, axis=-1, kind="stable")[..., :k]
        return np.take_along_axis(x, index, -1), index

    def logsumexp(self, x: Array, axis: int) -> Array:
        top = x.max(axis, keepdims=True)
        return np.log(np.exp(x - top).sum(axis)) + top.squeeze(axis)

    def dynamic_update_slice(self, x: Array, update: Array, starts: Sequence[Array]) -> Array:
        out = x.copy()
        out[tuple(slice(s, s + n) for s, n in zip(starts, update.shape))] = update
        return out

    def segment_sum(self, data: Array, ids: Array, n: int) -> Array:
        out = np.zeros((n, *data.shape[1:]), data.dtype)
        np.add.at(out, ids, data)
        return out

    def spmv(self, indptr: Array, indices: Array, data: Array, x: Array) -> Array:
        rows = len(indptr) - 1
        return np.bincount(np.repeat(np.arange(rows), np.diff(indptr)), data * x[indices], rows)
