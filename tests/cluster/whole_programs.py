"""Programs on whole arrays. Each takes `hint`, which marks its large arrays or leaves them alone.

Each gives its function, its inputs, and the most bytes that one worker should need to send in an iteration.
"""

import numpy as np
import scipy.sparse

import loomsplit as ls
from bench.workloads import uniform

SUM = 400  # A long sum's accumulator, there and back.
SIDE = 768
ROWS = SIDE * SIDE


def laplacian(u):
    wide, middle = ls.pad(u, 1), (slice(1, -1),) * u.ndim
    sides = [(*middle[:axis], side, *middle[axis + 1:]) for axis in range(u.ndim) for side in (np.s_[2:], np.s_[:-2])]
    return (2 * u.ndim + 0.1) * u - sum(wide[side] for side in sides)


def poisson():
    line = scipy.sparse.diags([-1.0, 2.1, -1.0], [-1, 0, 1], (SIDE, SIDE))
    return scipy.sparse.kronsum(line, line, "csr")


def cg(apply, b, name="cg"):
    def step(_, state):
        rr, x, r, p = state
        q = apply(p)
        alpha = rr / ls.sum(p * q)
        x, r = x + alpha * p, r - alpha * q
        rr_new = ls.sum(r * r)
        return rr_new, x, r, r + rr_new / rr * p

    return ls.fori_loop(0, 3, step, (ls.sum(b * b), ls.zeros_like(b), b, b), name=name)[1]


def _stencil(step, *shape):
    def program(hint):
        faces = 2 * 8 * np.prod(shape[1:], dtype=int)
        return lambda u: ls.fori_loop(0, 3, lambda _, u: step(u), hint(u)), {"u": uniform(1, *shape)}, faces + 100

    return program


def stencil_cg(hint):
    return lambda b: cg(laplacian, hint(b)), {"b": uniform(2, SIDE, SIDE)}, 16 * SIDE + 2 * SUM


def constant_sparse_cg(hint):
    A = poisson()
    return lambda b: cg(lambda p: A @ p, hint(b)), {"b": uniform(3, ROWS)}, 16 * SIDE + 2 * SUM


def several_vectors(hint):
    A = poisson()
    return lambda b: cg(lambda p: A @ p, hint(b)), {"b": uniform(3, ROWS, 4)}, 64 * SIDE + 2 * SUM


def sparse_cg(hint):
    return lambda A, b: cg(hint(A).dot, b), {"A": poisson(), "b": uniform(3, ROWS)}, 16 * SIDE + 2 * SUM


def normal_equations(hint):
    """The transposed product sends a term for each entry across a border."""
    inputs = {"A": poisson(), "b": uniform(3, ROWS)}
    return lambda A, b: cg(lambda p: A.T @ (A @ p), hint(b)), inputs, 96 * SIDE + 2 * SUM


def dense_cg(hint):
    """Each worker needs the whole vector, but never another's rows of the matrix."""
    return lambda A, b: cg(hint(A).dot, b), {"A": uniform(4, 2048, 2048), "b": uniform(5, 2048)}, 24 * 2048


def computed_matrix(hint):
    def fn(A, u):
        def newton(_, u):
            J = 2 * A.with_data(hint(A.data) * (1 + u[A.row] ** 2))
            return u - cg(lambda p: J @ p / J.diagonal(), A @ u)

        return ls.fori_loop(0, 2, newton, hint(u), name="newton")

    return fn, {"A": poisson(), "u": uniform(6, ROWS)}, 32 * SIDE + 2 * SUM


def gmres_basis(hint):
    """The grid's rows and the sums' leaves end in different places. Only vectors may cross to make up for that."""
    def fn(b):
        def arnoldi(j, V):
            w = laplacian(V[j].reshape(SIDE, SIDE)).ravel()
            w = w - (V @ w) @ V
            return V.at[j + 1].set(w / ls.norm(w))

        return ls.fori_loop(0, 4, arnoldi, hint(ls.zeros((31, ROWS)), axis=1).at[0].set(b / ls.norm(b)))

    return fn, {"b": uniform(7, ROWS)}, 48 * SIDE + 32 * SUM


def message_passing(hint):
    vertices, reach = 1 << 17, 20
    target = np.repeat(np.arange(vertices), 4)
    source = (target + np.random.default_rng(0).integers(-reach, reach, len(target))) % vertices

    def fn(h, source, target, weight):
        def step(_, h):
            return ls.tanh(ls.segment_sum(h[hint(source)] * weight[:, None], target, vertices))

        return ls.fori_loop(0, 3, step, hint(h))

    inputs = {"h": uniform(8, vertices, 4), "source": source, "target": target, "weight": uniform(9, len(target))}
    return fn, inputs, 32 * 4 * reach


def scan(hint):
    def fn(forcing):
        return ls.scan(lambda u, f: (laplacian(u) + f, u), hint(forcing[0]), forcing, reverse=True)[1]

    return fn, {"forcing": uniform(10, 4, SIDE, SIDE)}, 16 * SIDE + 100


def history(hint):
    def fn(x):
        def step(i, rows):
            return ls.cond(i % 2 == 0, lambda: rows.at[i].set(ls.sin(rows[i - 1] + x)), lambda: rows.at[i].add(x))

        return ls.fori_loop(0, 6, step, hint(ls.zeros((6, ROWS)), axis=1))

    return fn, {"x": uniform(11, ROWS)}, 100


def stacked(hint):
    def step(_, state):
        u, v = state
        return ls.stack([u + v, ls.roll(u, 1) - v])

    return lambda x: ls.fori_loop(0, 3, step, hint(x, axis=1)), {"x": uniform(12, 2, ROWS)}, 100


PROGRAMS = {
    "line": _stencil(lambda u: ls.concatenate([u[:1], 0.5 * (u[2:] + u[:-2]), u[-1:]]), 1 << 20),
    "ring": _stencil(lambda u: ls.roll(u, 1, 0) + ls.roll(u, -1, 0) + ls.roll(u, 2, 1), SIDE, SIDE),
    "interior": _stencil(lambda u: u.at[1:-1, 1:-1].add(u[2:, 1:-1] + u[:-2, 1:-1]), SIDE, SIDE),
    "plane": _stencil(laplacian, SIDE, SIDE),
    "cube": _stencil(laplacian, 96, 96, 96),
    **{program.__name__: program for program in (
        stencil_cg, constant_sparse_cg, sparse_cg, normal_equations, dense_cg, computed_matrix, gmres_basis,
        message_passing, several_vectors, scan, history, stacked,
    )},
}
