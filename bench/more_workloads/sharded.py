"""Workloads on whole arrays, with no annotation. Two are the twins of ones that workloads.py pins by hand."""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from ..workloads import Array, Data, Outputs, Workload, uniform


def _poisson(ls: Any, p: Array) -> Array:
    wide = ls.pad(p, 1)
    return 4.0 * p - (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1])


def _solve(ls: Any, apply: Callable[[Array], Array], b: Array, tol: float, limit: Array, window: int) -> Outputs:
    def body(state: Any) -> Any:
        k, rr, x, r, p = state
        q = apply(p)
        alpha = rr / ls.sum(p * q)
        x, r = x + alpha * p, r - alpha * q
        rr_new = ls.sum(r * r)
        return k + 1, rr_new, x, r, r + rr_new / rr * p

    bb = ls.sum(b * b)
    goal, init = tol**2 * bb, (0, bb, ls.zeros_like(b), b, b)
    k, _, x, _, _ = ls.while_loop(lambda s: (s[1] > goal) & (s[0] < limit), body, init, window=window, name="cg")
    return {"x": x, "iterations": k}


def cg(ls: Any, devices: int, *, n: int = 1024, tol: float = 1e-8, limit: int = 5000, window: int = 32) -> Workload:
    """The twin of `workloads.cg`."""

    def fn(b: Array, limit: Array) -> Outputs:
        return _solve(ls, lambda p: _poisson(ls, p), b, tol, limit, window)

    return fn, {"b": uniform(2, n, n), "limit": np.asarray(limit, np.int64)}


def smoothed_cg(
    ls: Any, devices: int, *, n: int = 512, sweeps: int = 3, looped: int = 0, tol: float = 1e-8, limit: int = 5000,
    window: int = 32,
) -> Workload:
    """`cg` with damped Jacobi sweeps as its preconditioner. They are unrolled, or with `looped=1` an inner loop."""

    def smooth(r: Array) -> Array:
        def sweep(_: Any, z: Array) -> Array:
            return z + 0.2 * (r - _poisson(ls, z))

        if looped:
            return ls.fori_loop(0, sweeps, sweep, 0.2 * r, name="sweep")
        return functools.reduce(lambda z, i: sweep(i, z), range(sweeps), 0.2 * r)

    def body(state: Any) -> Any:
        k, rz, x, r, p = state
        q = _poisson(ls, p)
        alpha = rz / ls.sum(p * q)
        x, r = x + alpha * p, r - alpha * q
        z = smooth(r)
        rz_new = ls.sum(r * z)
        return k + 1, rz_new, x, r, z + rz_new / rz * p

    def fn(b: Array, limit: Array) -> Outputs:
        z = smooth(b)
        bz = ls.sum(b * z)
        goal, init = tol**2 * bz, (0, bz, ls.zeros_like(b), b, z)
        k, _, x, _, _ = ls.while_loop(lambda s: (s[1] > goal) & (s[0] < limit), body, init, window=window, name="cg")
        return {"x": x, "iterations": k}

    return fn, {"b": uniform(2, n, n), "limit": np.asarray(limit, np.int64)}


def nested(
    ls: Any, devices: int, *, width: int = 64, sweeps: int = 50, limit: int = 5000, window: int = 32
) -> Workload:
    """The twin of `workloads.nested`."""

    def fn(x0: Array, source: Array, limit: Array) -> Outputs:
        def sweep(_: Array, state: Any) -> Any:
            trips, x = state
            return trips + 1, 0.25 * (ls.roll(x, 1, 0) + ls.roll(x, -1, 0)) + 0.5 * x + source

        def body(state: Any) -> Any:
            k, _, total, old = state
            trips, x = ls.fori_loop(0, sweeps, sweep, (0, old), window=window, name="sweep")
            return k + 1, ls.sum((x - old) ** 2), total + trips, x

        k, residual, total, x = ls.while_loop(
            lambda s: (s[1] > 1e-12) & (s[0] < limit), body, (0, math.inf, 0, x0), window=window, name="outer"
        )
        return {"x": x, "iterations": total, "outer": k, "residual": residual}

    x0, source = uniform(3, devices, width), 1e-3 * uniform(4, devices, width)
    return fn, {"x0": x0, "source": source, "limit": np.asarray(limit, np.int64)}


def shuffled_poisson(n: int) -> Any:
    """The 5-point matrix of n x n points, numbered at random, so that no run of rows has a small halo."""
    import scipy.sparse

    line = scipy.sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (n, n))
    order: Data = np.argsort(uniform(30, n * n))
    return scipy.sparse.kronsum(line, line, "csr")[order][:, order]


def matrix_cg(
    ls: Any, devices: int, *, n: int = 512, tol: float = 1e-8, limit: int = 5000, window: int = 32
) -> Workload:
    """Conjugate gradient with a SciPy matrix."""
    matrix = shuffled_poisson(n)

    def fn(b: Array, limit: Array) -> Outputs:
        return _solve(ls, lambda p: matrix @ p, b, tol, limit, window)

    return fn, {"b": uniform(31, n * n), "limit": np.asarray(limit, np.int64)}
