"""Random programs as users write them, on arrays large enough for strips, lists of indices and rounds."""

import random

import numpy as np
import scipy.sparse

import loomsplit as ls

SKEWS = [
    lambda rng, count, size: rng.integers(-size, size, count),
    lambda rng, count, size: np.full(count, size // 3),
    lambda rng, count, size: (size * rng.random(count) ** 8).astype(int),
    lambda rng, count, size: np.sort(rng.integers(0, size, count)),
    lambda rng, count, size: np.clip(np.arange(count) * size // count + rng.integers(-20, 20, count), 0, size - 1),
    lambda rng, count, size: np.where(rng.random(count) < 0.8, size - 1, rng.integers(0, size, count)),
]
SHAPES = [(1,), (65,), (1025,), (9001,), (7, 3), (1500, 5), (4099, 9), (33, 130), (5, 600), (11, 16, 17)]
UPDATES = ["add", "add", "set", "min", "max", "multiply"]


def fitted(y, like):
    flat = y.astype(like.dtype).ravel()
    flat = flat[:like.size] + flat[-like.size:] if y.size >= like.size else ls.pad(flat, (0, like.size - y.size))
    return flat.reshape(like.shape)


def random_inputs(seed):
    rng = np.random.default_rng(seed)
    shape, dtype = SHAPES[rng.integers(len(SHAPES))], rng.choice(["float64", "float32"])
    rows = shape[0]

    def indices(count):
        return SKEWS[rng.integers(len(SKEWS))](rng, count, rows).astype(rng.choice(["int32", "int64"]))

    count = rng.choice([rows, rows // 3 + 1, 1100, 2 * rows + 1001])
    matrix = scipy.sparse.coo_matrix((rng.normal(size=3 * rows), (indices(3 * rows) % rows, indices(3 * rows) % rows)),
                                     (rows, rows))
    return {
        "x": rng.normal(size=shape).astype(dtype), "weights": rng.normal(size=count).astype(dtype),
        "lists": {name: indices(count) for name in "abc"}, "trips": rng.integers(4),
        "A": (matrix / 30 + scipy.sparse.eye(rows)).tocsr().astype(dtype),
    }


class Author:
    """Each kind of step takes the state and a counter, and gives an array of any shape."""

    def __init__(self, seed, weights, lists, trips, A):
        self.random, self.weights, self.lists, self.trips, self.A = random.Random(seed), weights, lists, trips, A
        self.strays = self.chance(0.25)
        self.kinds = self.random.sample([self.gather, self.scatter, self.stencil, self.sparse, self.basis], 2)

    def chance(self, probability):
        return self.random.random() < probability

    def either(self, *makers):
        return self.random.choice(makers)()

    def indices(self, x, i, size):
        given = self.lists[self.random.choice("abc")]
        given = given if size == len(x) else given % size
        indices = self.either(
            lambda: given,
            lambda: given + (x.ravel()[0] > 1e30),
            lambda: (given + i * 37) % size,
            lambda: (ls.sin(self.weights * (i + 1) + x.ravel()[-1]) ** 2 * (size - 1)).astype(np.int32),
        )
        if self.strays and self.chance(0.4):
            places = ls.arange(len(given))
            is_stray = (places % 97 == self.random.randrange(97)) & (i >= self.random.randrange(2))
            indices = ls.where(is_stray, self.random.choice([1, -1]) * (size + 1 + places), indices)
        return indices

    def points(self, x, i):
        return tuple(self.indices(x, i, size)[:self.random.choice([1, None])] for size in x.shape)

    def gather(self, x, i):
        return self.either(
            lambda: x[self.indices(x, i, len(x))],
            lambda: ls.take(x, self.indices(x, i, x.shape[-1]), axis=-1),
            lambda: x[self.points(x, i)],
            lambda: x.ravel()[ls.abs(x * 9973).astype(int) % (x.size + 3 * self.strays)],
        )

    def scatter(self, x, i):
        weights, update = self.weights.reshape(-1, *[1] * (x.ndim - 1)), self.random.choice(UPDATES)
        terms = self.either(
            lambda: x[self.indices(x, i, len(x))] * weights,
            lambda: ls.tanh(x[self.indices(x, i, len(x))] - ls.flip(x[self.indices(x, i, len(x))], -1)),
            lambda: ls.sin(weights * (i + 1) + x[0]),
        )
        places = self.random.choice([3, len(x), 2 * len(x)])
        return self.either(
            lambda: getattr(x.at[self.indices(x, i, len(x))], update)(terms),
            lambda: getattr((3 * x).astype(int).at[self.indices(x, i, len(x))], update)((5 * terms).astype(int)),
            lambda: getattr(x.T.at[..., self.indices(x, i, len(x))], update)(terms.T).T,
            lambda: getattr(x.at[self.points(x, i)], update)(x.ravel()[0]),
            lambda: ls.segment_sum(terms, self.indices(x, i, places) % (places + self.strays), places),
        )

    def stencil(self, x, i):
        axis, padded = self.random.randrange(x.ndim), ls.pad(x, 2)

        def shifted():
            starts = [self.random.randrange(5) for _ in x.shape]
            return padded[tuple(slice(start, start + size) for start, size in zip(starts, x.shape))]

        return self.either(
            lambda: sum(shifted() for _ in range(self.random.randint(2, 14))) / 4,
            lambda: ls.roll(x, 1, axis) - ls.roll(x, -3, 0),
            lambda: ls.roll(x, -7 * i, axis),
            lambda: ls.argsort(ls.where(x > 0.9, np.nan, ls.round(3 * x)), axis),
            lambda: ls.cumsum(self.random.choice([x, x > 0]), axis),
            lambda: x * ls.prod(1 + x / 100, axis, keepdims=True) - x.mean(),
            lambda: 2 ** ((3 * x).astype(int) + (2 if self.strays else 30)),
        )

    def sparse(self, x, i):
        columns, A = x.reshape(len(x), -1), self.A
        solve = self.random.choice([ls.solvers.cg, ls.solvers.gmres, ls.solvers.bicgstab, ls.solvers.minres])
        return self.either(
            lambda: A @ columns,
            lambda: A.T @ columns,
            lambda: ls.solvers.ilu(A, self.random.choice([1, 3, 8]))(columns),
            lambda: ls.solve_triangular(A, columns, lower=self.chance(0.5)),
            lambda: solve(A, columns[:, 0], maxiter=2, throw=False)[0],
        )

    def basis(self, x, i):
        ahead, poison = self.random.randrange(3), self.random.choice([0.0, 0.0, np.inf, np.nan])

        def extend(j, state):
            rows, v = state[0].at[j + ahead].set(state[1]), ls.cos(2 * state[1])
            v = v + ls.where(j == 2, poison, 0.0).astype(v.dtype)
            v = v - rows.T @ (rows @ v) / len(v)
            return rows, ls.where(ls.isfinite(v), v, 1)

        return ls.fori_loop(0, self.random.randrange(6), extend, (ls.zeros((9, x.size), x.dtype), x.ravel()))[1]

    def nested(self, depth):
        """It writes the same steps however often it is traced."""
        seed = self.random.random()

        def steps(x, i):
            outer, self.random = self.random, random.Random(seed)
            x = self.steps(x, i, depth + 1)
            self.random = outer
            return x

        return steps

    def control(self, x, i, depth):
        first, second, window = self.nested(depth), self.nested(depth), self.random.choice([1, 2, 32])
        trips = self.random.choice([2, 3, self.trips])
        return self.either(
            lambda: ls.fori_loop(0, trips, lambda j, x: first(x, i + j), x, window=window),
            lambda: sum(ls.fori_loop(0, trips, lambda j, two: (first(two[1], i + j), two[0]), (x, -x), window=window)),
            lambda: ls.while_loop(lambda state: (state[0] < 2) & (second(state[1], i).sum() > -100),
                                  lambda state: (state[0] + 1, first(state[1], i + state[0])), (0, x))[1],
            lambda: ls.cond((i % 2 == 0) ^ (x.sum() > 0), first, second, x, i),
        )

    def steps(self, x, i, depth=0):
        for _ in range(self.random.randint(1, 2)):
            if self.chance([0.8, 0.3, 0.15, 0][depth]):
                x = self.control(x, i, depth)
            else:
                x = ls.sin(fitted(self.random.choice(self.kinds)(x, i), x))
            if self.strays and self.chance(0.2):
                ls.check(self.random.choice([x, x.T, ls.broadcast_to(x[..., -1:], x.shape)]) < 0.999, "too high")
            if self.chance(0.15):
                ls.log("corner", x.ravel()[:2])
        return x


def random_program(seed):
    """A graph and its inputs."""

    def fn(x, **others):
        author = Author(seed, **others)
        if author.chance(0.25):
            x = ls.shard(x, axis=author.random.choice([x.ndim - 1, tuple(range(x.ndim))]))
        return {"x": author.steps(x, ls.asarray(0))}

    inputs = random_inputs(seed)
    return ls.trace(fn, **inputs), inputs
