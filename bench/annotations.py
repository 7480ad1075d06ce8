"""Times programs on whole arrays with no annotation, imported from JAX, and with `ls.shard` where a user would put it.

It needs only names that every release has, so it can time an older one: python bench/annotations.py hinted
"""

import argparse
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import scipy.sparse

import loomsplit as ls

Array = Any
Program = tuple[Callable[..., Array], dict[str, Any]]
Hint = Callable[..., Array]


def _random(*shape: int) -> Array:
    return np.random.default_rng(len(shape)).random(shape)


def _laplacian(xp: Any, u: Array) -> Array:
    wide, middle = xp.pad(u, 1), (slice(1, -1),) * u.ndim
    sides = [(*middle[:axis], side, *middle[axis + 1:]) for axis in range(u.ndim) for side in (np.s_[2:], np.s_[:-2])]
    return 2 * u.ndim * u - sum((wide[side] for side in sides[1:]), wide[sides[0]])


def _cg(xp: Any, lax: Any, apply: Callable[[Array], Array], b: Array, trips: int) -> Array:
    def step(_: Array, state: Any) -> Any:
        rr, x, r, p = state
        q = apply(p)
        alpha = rr / xp.sum(p * q)
        x, r = x + alpha * p, r - alpha * q
        rr_new = xp.sum(r * r)
        return rr_new, x, r, r + rr_new / rr * p

    return lax.fori_loop(0, trips, step, (xp.sum(b * b), xp.zeros_like(b), b, b))[1]


def line(xp: Any, lax: Any, hint: Hint) -> Program:
    def step(_: Array, u: Array) -> Array:
        return xp.concatenate([u[:1], u[1:-1] + 0.25 * (u[2:] - 2 * u[1:-1] + u[:-2]), u[-1:]])

    return lambda u: lax.fori_loop(0, 8000, step, hint(u)), {"u": _random(1_000_000)}


def plane(xp: Any, lax: Any, hint: Hint) -> Program:
    return lambda b: _cg(xp, lax, lambda p: _laplacian(xp, p), hint(b), 1500), {"b": _random(1000, 1000)}


def cube(xp: Any, lax: Any, hint: Hint) -> Program:
    def fn(f: Array) -> Array:
        f = hint(f)
        return lax.fori_loop(0, 1500, lambda _, u: u + (f - _laplacian(xp, u)) / 7, f)

    return fn, {"f": _random(120, 120, 120)}


def sparse(xp: Any, lax: Any, hint: Hint) -> Program:
    row = scipy.sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (1000, 1000))
    inputs = {"A": scipy.sparse.kronsum(row, row, "csr"), "b": _random(1_000_000)}
    return lambda A, b: _cg(xp, lax, hint(A).dot, hint(b), 600), inputs


def dense(xp: Any, lax: Any, hint: Hint) -> Program:
    def fn(A: Array, b: Array) -> Array:
        A = hint(A)
        return _cg(xp, lax, lambda p: A @ p, hint(b), 500)

    return fn, {"A": np.diag(np.geomspace(1, 1e6, 4000)), "b": _random(4000)}


def gmres(xp: Any, lax: Any, hint: Hint) -> Program:
    side, size = 500, 30

    def arnoldi(j: Array, V: Array) -> Array:
        w = _laplacian(xp, V[j].reshape(side, side)).reshape(-1)
        w = w - (V @ w) @ V
        return lax.dynamic_update_slice(V, (w / xp.sqrt(w @ w))[None], (j + 1, 0))

    def cycle(_: Array, v: Array) -> Array:
        V = hint(xp.concatenate([v[None], xp.zeros((size, side * side))]), axis=1)
        return lax.fori_loop(0, size, arnoldi, V)[size]

    b = _random(side * side)
    return lambda b: lax.fori_loop(0, 15, cycle, hint(b)), {"b": b / np.linalg.norm(b)}


PROGRAMS = [line, plane, cube, sparse, dense, gmres]


def _graph(program: Callable[..., Program], variant: str, workers: int) -> tuple[ls.Graph, dict[str, Any]]:
    def hint(x: Array, axis: int = 0) -> Array:
        return ls.shard(x, workers, axis) if variant == "hinted" else x

    if variant != "imported":
        fn, inputs = program(ls, ls, hint)
        return ls.trace(lambda **arrays: {"y": fn(**arrays)}, **inputs), inputs
    import jax

    jax.config.update("jax_enable_x64", True)
    fn, inputs = program(jax.numpy, jax.lax, hint)
    return ls.from_jax(lambda **arrays: {"y": fn(**arrays)}, **inputs), inputs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", choices=["plain", "imported", "hinted"])
    parser.add_argument("--workers", type=int, default=8)
    options = parser.parse_args()
    with ls.LocalCluster(workers=options.workers) as cluster:
        for program in PROGRAMS:
            cells, answers = [], []
            for variant in options.variants:
                if variant == "imported" and program is sparse:
                    continue
                graph, inputs = _graph(program, variant, options.workers)
                seconds = []
                for _ in range(3):
                    began = time.perf_counter()
                    run = cluster.submit(graph, inputs, workers=options.workers, progress=False)
                    answers.append(run.result(progress=False)["y"])
                    seconds.append(time.perf_counter() - began)
                cells.append(f"{variant} {min(seconds):.2f}")
            assert all(np.allclose(answer, answers[0], rtol=1e-4, atol=1e-6) for answer in answers), program.__name__
            print(f"{program.__name__}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
