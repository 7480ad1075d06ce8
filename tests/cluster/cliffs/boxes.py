"""Operations that have no array of indices, or none that the user writes."""

import numpy as np

from . import Row, along_each_axis, on_a_square, on_each_shape

ONE_MATRIX = "one worker decomposes a whole matrix"


def key(axis, item):
    return (*[slice(None)] * axis, item)


def floats(xp, x, i):
    y = xp.sqrt(xp.abs(-x)) + xp.sign(x) * xp.exp(x) - xp.expm1(x) / xp.log(x) + xp.log1p(x) ** xp.log2(x)
    y = xp.minimum(y, xp.log10(x)) // xp.maximum(xp.tanh(x), xp.cos(x)) % xp.floor(x)
    y = xp.arctan2(y, xp.tan(x) + xp.arcsin(x) + xp.arccos(x) + xp.arctan(x) + xp.cbrt(x))
    return xp.where(~xp.isnan(y) & xp.isfinite(y) | (x < y) ^ (x <= y) | (x > y) & (x >= y) | (x == y), y, x != y)


def integers(xp, x, i):
    k = x.astype(np.int64)
    return ((k << 3) + (k >> i)) ** 2


def starts(x, axis, start):
    return [start if other == axis else 0 for other in range(x.ndim)]


def sizes(x, axis, size):
    return [size if other == axis else extent for other, extent in enumerate(x.shape)]


def patch(xp, x, i):
    corner = [i % 2] * x.ndim
    return xp.dynamic_update_slice(x, 1 + xp.dynamic_slice(x, corner, [2] * x.ndim), corner)


def red_black(xp, u, i):
    n = len(u)
    for a, b in ((1, 1), (2, 2), (1, 2), (2, 1)):
        rows, columns = slice(a, n - 1, 2), slice(b, n - 1, 2)
        around = u[a - 1:n - 2:2, columns] + u[a + 1:n:2, columns] + u[rows, b - 1:n - 2:2] + u[rows, b + 1:n:2]
        u = u.at[rows, columns].set(0.25 * around)
    return u


def coarsen_and_refine(xp, x, i):
    n = len(x) // 2
    return x + xp.repeat(xp.repeat(x.reshape(n, 2, n, 2).sum(axis=(1, 3)), 2, axis=0), 2, axis=1)


def scale_by_turns(xp, x, i):
    x = x / x.sum(axis=0)
    return x / x.sum(axis=1, keepdims=True)


def sweep(xp, x, axis):
    def step(before, row):
        return (row + 0.5 * before,) * 2

    rows = xp.moveaxis(x, axis, 0)
    return xp.moveaxis(xp.scan(step, rows[0], rows)[1], 0, axis)


def sweep_in_place(xp, x, axis):
    return xp.fori_loop(1, len(x), lambda k, x: x.at[key(axis, k)].add(0.5 * x[key(axis, k - 1)]), x)


def flat_fields(xp, x, i):
    u = x.reshape(3, -1, 2048)
    y = (u * u.sum(axis=0) + xp.roll(u, 1, axis=1)).ravel()
    return y / (y @ x)


def joined_fields(xp, x, i):
    u, v, p = (field.reshape(2048, -1) for field in xp.split(x, 3))
    y = xp.concatenate([(u * v).ravel(), (v + xp.roll(p, 1, axis=0)).ravel(), (p - u).ravel()])
    return y / (y @ x)


def butterflies(xp, x, i):
    for half in (2, 64, len(x) // 2):
        y = x.reshape(-1, 2, half)
        x = xp.stack([y[:, 0] + y[:, 1], y[:, 0] - y[:, 1]], 1).ravel()
    return x


def matrices(n):
    return n, 3, 3


ALONG_AN_AXIS = {
    "sum": lambda xp, x, i, axis: x - x.sum(axis, keepdims=True),
    "integer sum": lambda xp, x, i, axis: x - (x > 0).sum(axis, keepdims=True),
    "extremes": lambda xp, x, i, axis: x.max(axis) - x.min(axis),
    "any and all": lambda xp, x, i, axis: xp.any(x > 0, axis) ^ xp.all(x > 0, axis),
    "argmax": lambda xp, x, i, axis: xp.argmax(x, axis) + xp.argmin(x, axis),
    "integer cumsum": lambda xp, x, i, axis: xp.cumsum(x > 0, axis),
    "var": lambda xp, x, i, axis: xp.var(x, axis),
    "top_k": lambda xp, x, i, axis: sum(xp.top_k(xp.moveaxis(x, axis, -1), 2)),
    "tensordot": lambda xp, x, i, axis: xp.tensordot(x, xp.ones((x.shape[axis], 2)), ((axis,), (0,))),
    "diff": lambda xp, x, i, axis: xp.diff(x, axis=axis),
    "flip": lambda xp, x, i, axis: x + xp.flip(x, axis),
    "roll": lambda xp, x, i, axis: x + xp.roll(x, 1, axis),
    "far roll": lambda xp, x, i, axis: x + xp.roll(x, x.shape[axis] // 3, axis),
    "concatenate": lambda xp, x, i, axis: xp.concatenate([x, -x], axis),
    "stack": lambda xp, x, i, axis: xp.stack([x, -x], axis + 1),
    "repeat": lambda xp, x, i, axis: xp.repeat(x, 2, axis),
    "tile": lambda xp, x, i, axis: xp.tile(x, [2 if other == axis else 1 for other in range(x.ndim)]),
    "half": lambda xp, x, i, axis: 2 * x[key(axis, slice(x.shape[axis] // 2, None))],
    "stepped slice": lambda xp, x, i, axis: x[key(axis, slice(1, None, 2))],
    "update": lambda xp, x, i, axis: x.at[key(axis, slice(1, None))].add(x[key(axis, slice(-1))]),
    "stepped update": lambda xp, x, i, axis: x.at[key(axis, slice(None, None, 2))].multiply(2.0),
    "backward update": lambda xp, x, i, axis: x.at[key(axis, slice(None, None, -2))].set(
        x[key(axis, slice(None, None, 2))]),
    "update by arange": lambda xp, x, i, axis: x.at[key(axis, xp.arange(0, x.shape[axis], 2))].max(0.5),
    "computed row": lambda xp, x, i, axis: x.at[key(axis, i % 3)].add(x[key(axis, (i + 1) % 3)]),
    "computed rows": lambda xp, x, i, axis: xp.dynamic_update_slice(
        x, xp.dynamic_slice(x, starts(x, axis, i % 2), sizes(x, axis, 2)), starts(x, axis, 1 - i % 2)),
    "computed shift": lambda xp, x, i, axis: xp.dynamic_slice(
        x, starts(x, axis, i % 2), sizes(x, axis, x.shape[axis] - 1)),
}

ON_ANY_SHAPE = {
    "floats": floats,
    "integers": integers,
    "totals": lambda xp, x, i: x.sum() + x.max() + xp.linalg.norm(x),
    "flat argmax": lambda xp, x, i: xp.argmax(x),
    "flat dot": lambda xp, x, i: x / xp.vdot(x, x),
    "ravel": lambda xp, x, i: x + xp.sin(x.ravel()).reshape(x.shape),
    "transpose": lambda xp, x, i: x.T,
    "broadcast": lambda xp, x, i: xp.broadcast_to(x, (2, *x.shape)),
    "pad": lambda xp, x, i: xp.pad(x, 1),
    "patch": patch,
    "element": lambda xp, x, i: x.at[(i % 2,) * x.ndim].add(x[(i % 3,) * x.ndim]),
}

# These are written as JAX takes them too.
PORTABLE = [
    *(row for name, fn in ALONG_AN_AXIS.items() for row in along_each_axis(name, fn)),
    *(row for name, fn in ON_ANY_SHAPE.items() for row in on_each_shape(name, fn)),
    *(row._replace(serial=True) for row in [
        *along_each_axis("cumsum", lambda xp, x, i, axis: xp.cumsum(x, axis)),
        *along_each_axis("prod", lambda xp, x, i, axis: xp.prod(x, axis)),
        *on_each_shape("flat cumsum", lambda xp, x, i: xp.cumsum(x)),
    ]),
    *along_each_axis("sort", lambda xp, x, i, axis: xp.sort(x, axis), few=16),
    *along_each_axis("argsort", lambda xp, x, i, axis: xp.argsort(x, axis), few=16),
    Row("sort of a vector", lambda xp, x, i: xp.sort(x), lambda n: (n + 77,), few=8),
    Row("rows by a key", lambda xp, x, i: x[xp.argsort(x[:, 0])], lambda n: (n, 3), few=8),
    Row("half of an array", lambda xp, x, i: xp.dynamic_slice(x, [i], [len(x) // 2]), lambda n: (n,),
        cliff="it may lie anywhere, and is too large for each owner to offer its part"),
    *along_each_axis("computed roll", lambda xp, x, i, axis: xp.roll(x, i, axis)),
    on_a_square("red and black", red_black, n=4097),
    on_a_square("two grids", coarsen_and_refine),
    on_a_square("short sums", scale_by_turns, n=2048),
    on_a_square("symmetric part", lambda xp, x, i: x + x.T),
    on_a_square("sorts by turns", lambda xp, x, i: xp.sort(xp.sort(x, 0), 1)),
    on_a_square("sums by turns", lambda xp, x, i: xp.cumsum(xp.cumsum(x, 0), 1)),
    on_a_square("sweeps by turns", lambda xp, x, i: sweep(xp, sweep(xp, x, 0), 1)),
    on_a_square("sweeps in place", lambda xp, x, i: sweep_in_place(xp, sweep_in_place(xp, x, 0), 1)),
    on_a_square("diagonal", lambda xp, x, i: x / xp.diagonal(x)),
    on_a_square("diagonal matrix", lambda xp, x, i: x + xp.diag(x[0]) + xp.eye(len(x)) + xp.tril(x)),
    on_a_square("outer product", lambda xp, x, i: x - xp.outer(x[:, 0], x[0])),
    on_a_square("matrix and vector", lambda xp, x, i: x @ x[0] + x[1] @ x),
    Row("Gram matrix", lambda xp, x, i: x @ (x.T @ x), lambda n: (n, 8)),
    Row("fields", lambda xp, x, i: xp.einsum("pq,qxy->pxy", np.ones((3, 3)), x), lambda n: (3, n, n), n=2048),
    on_a_square("peak", lambda xp, x, i: x.at[xp.unravel_index(xp.argmax(x), x.shape)].set(0.0)),
    Row("butterflies", butterflies, lambda n: (4 * n,)),
    Row("records as fields", lambda xp, x, i: xp.sin(x.T.ravel()).reshape(3, -1).T, lambda n: (n, 3)),
    Row("history", lambda xp, x, i: xp.roll(xp.concatenate([x[1:], -x[-1:]]), i, 0), lambda n: (10, n)),
    Row("fields in another order", lambda xp, x, i: x[np.array([0, 2, 1, 4, 3])], lambda n: (5, n)),
    Row("flat fields", flat_fields, lambda n: (3 * n,)),
    Row("joined fields", joined_fields, lambda n: (3 * n,)),
    Row("small products", lambda xp, x, i: xp.einsum("eij,ekj->eik", x, x), matrices),
]

ROWS = [
    *PORTABLE,
    *on_each_shape("add_n", lambda xp, x, i: xp.add_n([x, -x, x * x])),
    *on_each_shape("random", lambda xp, x, i: x + xp.random.uniform(xp.random.key(i), x.shape)),
    *on_each_shape("check", lambda xp, x, i: xp.check(x < 2, "it is too large") or x),
    Row("hint", lambda xp, x, i: xp.shard(x), matrices),
    Row("small systems", lambda xp, x, i: xp.linalg.solve(x, x), matrices),
    Row("small factors", lambda xp, x, i: xp.linalg.cholesky(x), matrices),
    Row("special functions", lambda xp, x, i: xp.erf(x) + xp.erfc(x) + xp.lgamma(x), matrices),
    Row("small eigenproblems", lambda xp, x, i: xp.linalg.eigh(x)[1] + xp.linalg.svd(x)[0], matrices),
    Row("many right sides", lambda xp, x, i: xp.solve_triangular(x[:, :3], x), lambda n: (3, n)),
    on_a_square("one system", lambda xp, x, i: xp.linalg.solve(x, x[0]), by_panels=True),
    on_a_square("one factor", lambda xp, x, i: xp.linalg.cholesky(x), by_panels=True),
    on_a_square("one spectrum", lambda xp, x, i: xp.linalg.eigh(x)[1], cliff=ONE_MATRIX),
    on_a_square("square product", lambda xp, x, i: x @ x, cliff="a tile of a product needs whole rows and columns"),
]
