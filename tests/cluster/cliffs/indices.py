"""Operations with arrays of indices."""

import numpy as np
import scipy.sparse

from cliffs import Row

N = 3 << 20
_THREE = np.arange(3.0)


def _near(n, *shape):
    """Indices like a mesh's: each is near its own place."""
    places = np.arange(n).reshape(n, *[1] * len(shape))
    return ((places + np.random.default_rng(0).integers(0, 300, (n, *shape))) % n).astype(np.int32)


def _anywhere(n, *shape):
    return np.random.default_rng(0).integers(0, n, (n, *shape))


def _hot(n, *shape):
    """Half of them name a few places."""
    return (n * np.random.default_rng(0).random((n, *shape)) ** 16).astype(np.int32)


def _computed(xp, x, places):
    return xp.floor(x * 1e9).astype(np.int32) % places


def _vector(name, fn, inputs=lambda n: {}, **options):
    return Row(name, fn, lambda n: (n,), inputs, N, **options)


def _update(method):
    return lambda xp, x, i, at: getattr(x.at[at], method)(x if at.ndim == 1 else x[:, None])


_KNOWN = {
    "take": lambda xp, x, i, at: x[at],
    "take-from-the-end": lambda xp, x, i, at: x[at - len(x)],
    "take-invariant-indices": lambda xp, x, i, at: x[at[at]],
    "take-columns": lambda xp, x, i, at: xp.stack([x, -x])[:, at],
    "take_along_axis": lambda xp, x, i, at: xp.take_along_axis(x, at, 0),
    "take_along_axis-columns": lambda xp, x, i, at: xp.take_along_axis(x.reshape(-1, 2), at.reshape(-1, 2) // 2, 0),
    "take-two-arrays": lambda xp, x, i, at: x.reshape(-1, 4)[at // 4, at % 4],
    "scatter-two-arrays": lambda xp, x, i, at: x.reshape(-1, 4).at[at // 4, at % 4].add(x),
    "scatter-integers": lambda xp, x, i, at: xp.zeros(len(x), np.int64).at[at].add(_computed(xp, x, 9)),
    "segment_sum": lambda xp, x, i, at: xp.segment_sum(x, at, len(x)),
    "segment_max": lambda xp, x, i, at: xp.segment_max(x, at, len(x)),
    "messages": lambda xp, x, i, at: xp.segment_sum(x[at[::-1]], at, len(x)),
    **{f"scatter-{method}": _update(method) for method in ("set", "add", "multiply", "min", "max")},
}
_TABLES = {
    "take-table": lambda xp, x, i, at: x[at].sum(axis=1),
    "take-table-by-corners": lambda xp, x, i, at: x[at.T].sum(axis=0),
    "scatter-table": _update("add"),
    "scatter-table-by-corners": lambda xp, x, i, at: x.at[at.T].add(x),
}
_FEW_PLACES = {
    "take": lambda xp, x, at: xp.sin(x[:256])[at],
    "segment_sum": lambda xp, x, at: xp.segment_sum(x, at, 256),
    "segment_max": lambda xp, x, at: xp.segment_max(x, at, 256),
    "rows": lambda xp, x, at: xp.segment_sum(xp.stack([x, x * x], axis=1), at, 256),
    "counts": lambda xp, x, at: xp.zeros(256, np.int32).at[at].add(1),
    "two-arrays": lambda xp, x, at: xp.zeros((16, 16)).at[at // 16, at % 16].add(x),
    "corners": lambda xp, x, at: xp.zeros(257).at[xp.stack([at, at + 1])].add(x),
    **{
        method: lambda xp, x, at, method=method: getattr(xp.zeros(256).at[at], method)(x)
        for method in ("add", "min", "max")
    },
}
_MATRICES = {
    "spmv": lambda xp, x, i, A: A @ x,
    "spmv-transposed": lambda xp, x, i, A: A.T @ x,
    "spmv-transposed-columns": lambda xp, x, i, A: A.T @ xp.stack([x, -x], axis=1),
    "sparse_diagonal": lambda xp, x, i, A: A.diagonal() * x,
}


def _matrix(columns):
    n, width = columns.shape
    return scipy.sparse.csr_matrix((np.ones(columns.size), columns.ravel(), np.arange(n + 1) * width), (n, n))


def _in_rows(name, fn):
    def pick(xp, x, i):
        return fn(x, (xp.arange(len(x)), _computed(xp, x[:, 0], 8)))

    return Row(f"{name}-within-rows", pick, lambda n: (n, 8), n=N)


ROWS = [
    *(
        _vector(f"{name}-{make.__name__[1:]}", fn, lambda n, make=make: {"at": make(n)})
        for name, fn in _KNOWN.items()
        for make in (_near, _anywhere)
    ),
    *(
        _vector(f"{name}-hot", _KNOWN[name], lambda n: {"at": _hot(n)})
        for name in ("take", "scatter-min", "scatter-integers")
    ),
    *(_vector(name, fn, lambda n: {"at": _near(n, 3)}) for name, fn in _TABLES.items()),
    *(
        _vector(f"few-{name}", lambda xp, x, i, fn=fn: fn(xp, x, _computed(xp, x, 256)))
        for name, fn in _FEW_PLACES.items()
    ),
    *(
        _vector(f"few-{name}-known", lambda xp, x, i, at, fn=fn: fn(xp, x, at), lambda n: {"at": _anywhere(n) % 256})
        for name, fn in _FEW_PLACES.items()
    ),
    *(
        _vector(f"{name}-{make.__name__[1:]}", fn, lambda n, make=make: {"A": _matrix(make(n, 3))})
        for name, fn in _MATRICES.items()
        for make in (_near, _anywhere)
    ),
    _in_rows("take", lambda x, key: x[key]),
    _in_rows("scatter-set", lambda x, key: x.at[key].set(1.0)),
    _in_rows("scatter-add", lambda x, key: x.at[key].add(x[:, 1])),
    *(
        _vector(f"{name}-computed", lambda xp, x, i, fn=fn: fn(xp, x, i, _computed(xp, x, len(x))))
        for name, fn in _KNOWN.items()
    ),
    *(
        _vector(f"{name}-computed", lambda xp, x, i, fn=fn: fn(xp, x, i, _computed(xp, xp.outer(x, _THREE), len(x))))
        for name, fn in _TABLES.items()
    ),
]
