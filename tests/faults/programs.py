"""The graphs of the load. A `Job` is a few numbers, from which anyone can rebuild its graph, inputs and answer.

All iterate a chaotic map, so one iteration too many or too few, on any device, changes the outputs. Each loop also
counts its iterations into the output of its own name.
"""

import functools
from typing import NamedTuple

import numpy as np
import scipy.sparse

import loomsplit as ls

WIDTH = 64
WIDENING = 32  # Whole-array programs make this many elements of each one in their input.
LARGE, TABLE = 1 << 19, 1 << 20
CHECK_MESSAGE = "the planned failure"
STAGES, SAVED = "stages", "stage"
ROW = [f"row{number}" for number in range(20)]


def each(parts, function):
    new = []
    for d, part in enumerate(parts):
        with ls.device(d):
            new.append(function(d, part))
    return new


def chaos(x):
    return 3.97 * x * (1 - x)


def stir(parts):
    def step(d, part):
        return chaos(0.9 * part + 0.1 * parts[d - 1])

    return each(parts, step)


def mean(parts, leader=0):
    sums = each(parts, lambda _, part: ls.sum(part))
    with ls.device(leader):
        return ls.add_n(sums) / (WIDTH * len(parts))


def pull(parts, target):
    return each(parts, lambda _, part: 0.99 * part + 0.01 * target)


def nested(parts, trips, window):
    """Three deep. The data decide the inner loop's trips."""

    def inner(state):
        k, _, parts = state
        parts = stir(parts)
        level = mean(parts)
        return k + 1, level, pull(parts, level)

    def unsettled(state):
        with ls.device(0):
            return (state[0] < 3) | ((state[0] < 17) & (state[1] * 1000 % 1 > 0.1))

    def middle(_, state):
        k, _, parts = ls.while_loop(unsettled, inner, (0, 0.0, state[2]), window=window, name="inner")
        return state[0] + 1, state[1] + k, parts

    def outer(_, state):
        state = ls.fori_loop(0, trips // 50 + 1, middle, state, window=window, name="middle")
        ls.log("level", mean(state[2]))
        return state

    with ls.device(0):
        middles, inners, parts = ls.fori_loop(0, 5, outer, (0, 0, parts), window=window, name="outer")
    return parts, {"middle": middles, "inner": inners}


def pipeline(parts, trips, window):
    """Counted, with no sum to wait for, so it fills its window."""

    def body(i, state):
        def note():
            ls.log("corner", state[1][-1][0])
            return 0

        ls.cond(i % 97 == 0, note, lambda: 0)
        return state[0] + 1, stir(state[1])

    with ls.device(0):
        count, parts = ls.fori_loop(0, 2 * trips, body, (0, parts), window=window, name="sweep")
    return parts, {"sweep": count}


def search(parts, trips, window):
    """The last device leads. Each step sorts, and a branch holds a loop, which may have no trips."""
    last = len(parts) - 1

    def refine(count, parts, steps):
        def body(_, state):
            return state[0] + 1, stir(state[1])

        return ls.fori_loop(0, steps, body, (count, parts), window=window, name="refine")

    def body(state):
        k, count, parts = state
        best = each(stir(parts), lambda _, part: ls.top_k(part, 2)[0])
        with ls.device(last):
            winner = ls.argmax(ls.concatenate(best))
            target = ls.mean(ls.stack(best))
        parts = pull(stir(parts), target)
        count, parts = ls.cond(winner % 4 == 0, refine, lambda *same: same[:2], count, parts, k % 3)
        return k + 1, count, parts

    def unfinished(state):
        with ls.device(last):
            return state[0] < trips // 2

    k, count, parts = ls.while_loop(unfinished, body, (0, 0, parts), window=window, name="search")
    return parts, {"search": k, "refine": count}


def doomed(parts, trips, window):
    """Fails in its last iteration, and must never give a result."""

    def body(i, parts):
        ls.log("corner", parts[-1][0])
        ls.check(i < trips - 1, CHECK_MESSAGE)
        return stir(parts)

    return ls.fori_loop(0, trips, body, parts, window=window, name="doomed"), {}


def in_stages(step, x, trips, window, rest=()):
    """Counted sweeps of `step(x, *rest)`. Each stage saves its `x`, so the state of their loop is known too."""

    def sweep(_, state):
        return state[0] + 1, *step(*state[1:])

    def stage(_, state):
        state = ls.fori_loop(0, trips, sweep, state, window=window, name="sweeps")
        ls.log("level", ls.mean(state[1]))
        ls.save(SAVED, state[1])
        return state

    count, x, *_ = ls.fori_loop(0, 4, stage, (0, x, *rest), window=window, name=STAGES)
    return x, {"sweeps": count}


def digits(x, below):
    """Integers that depend on the low bits of `x`."""
    return (x * 2.0**40).astype(np.int64) % below


def stencil(x, trips, window):
    """No sum lies between the sweeps, so they may share a deep halo."""
    return in_stages(lambda x: [chaos(0.9 * x + 0.05 * (ls.roll(x, 1) + ls.roll(x, -1)))], x, trips, window)


def solves(methods, x, trips, window):
    """The library's solvers, whose last bits the map makes large."""
    size = x.shape[0]
    matrix = ls.csr_matrix(scipy.sparse.diags([-0.5, -1, 4, -1, -0.5], [-WIDTH, -1, 0, 1, WIDTH], (size, size)))
    solvers = [method(matrix) for method in methods]

    def step(x):
        for solve in solvers:
            x = chaos(0.9 * x + 0.09 * solve(matrix, x, rtol=1e-4)[0])
        return [x]

    return in_stages(step, x, trips // (300 if len(solvers) == 1 else 1000) + 1, window)


def row(x, trips, window):
    """Loops that follow each other, which are saved in groups."""

    def sweep(_, state):
        return state[0] + 1, chaos(0.9 * state[1] + 0.09 * ls.roll(state[1], 1) + 0.01 * ls.mean(state[1]))

    counts = {}
    for name in ROW:
        counts[name], x = ls.fori_loop(0, trips // len(ROW) + 1, sweep, (0, x), window=window, name=name)
        ls.log("level", ls.mean(x))
    return x, counts


def narrow(x, trips, window):
    """Its checkpoints and halos hold small integers, halves and complex numbers."""
    dtypes = [ls.int8, ls.uint16, ls.uint64, ls.float16, ls.bfloat16, ls.complex64]

    def step(x, *rest):
        byte, short, long, half, brain, wave = (ls.roll(each, 1) for each in rest)
        new = digits(x, 100)
        byte, short, long = (each * 31 + new.astype(each.dtype) for each in (byte, short, long))
        half, brain = (0.5 * each + 0.5 * x.astype(each.dtype) for each in (half, brain))
        wave = wave * 0.5j + x.astype(ls.float32) + ls.mean(wave) * 0.25
        terms = [each.astype(ls.float64) % 7 for each in (byte, short, long >> 40, half, brain, abs(wave))]
        return chaos(0.9 * x + 0.002 * ls.add_n(terms)), byte, short, long, half, brain, wave

    return in_stages(step, x, trips // 100 + 1, window, [digits(x, 2).astype(dtype) for dtype in dtypes])


def through_large(function):
    """A sweep that applies `function` to about `LARGE` integers. A small array would just be gathered."""

    def step(x):
        copies = ls.arange(1, LARGE // x.shape[0] + 1)
        large = function(ls.reshape(ls.reshape(digits(x, 1 << 20), (-1, 1)) * copies % 999983, (-1,)))
        return [chaos(0.9 * x + 0.09 * (ls.sum(ls.reshape(large, (x.shape[0], -1)), axis=1) % 97) / 97)]

    return step


def indexed(x, trips, window):
    """A gather and two scatters, whose indices change in every sweep."""

    def scramble(large):
        places = large % large.size
        sums = ls.zeros(large.size).at[places].add(large / 7)
        return large[places] + digits(sums / 1e9, 1000) + ls.sum(ls.segment_max(large, places % 16, 16))

    return in_stages(through_large(scramble), x, trips // 1000 + 1, window)


def sorts(x, trips, window):
    return in_stages(through_large(lambda a: ls.sort(a) + ls.cumsum(ls.argsort(a))), x, trips // 4000 + 1, window)


def labels(x, trips, window):
    """Maxima spread over a random graph, so only their changes cross between machines."""
    size = LARGE // x.size * x.size
    links = np.random.default_rng(0).integers(0, size, (2, size))

    def spread(_, marks):
        return ls.maximum(marks, ls.maximum(marks[links[0]], marks[links[1]]))

    def settle(marks):
        return ls.fori_loop(0, 10, spread, marks, window=window, name="spread")

    return in_stages(through_large(settle), x, trips // 4000 + 1, window)


def lookup(x, trips, window, table):
    """Every worker needs all of an input of several chunks."""
    return in_stages(lambda x: [chaos(0.9 * x + 0.1 * table[digits(x, TABLE)])], x, trips // 20 + 1, window)


def sparse(x, trips, window):
    """One sum decides the trips and another starts each iteration, so the loop is worth rotating."""
    size = x.shape[0]
    matrix = ls.csr_matrix(scipy.sparse.diags([0.03, 0.02, 0.9, 0.04], [-WIDTH, -1, 0, 1], (size, size)))

    def body(state):
        k, _, x = state
        y = matrix @ x
        x = chaos(y + 0.01 * (x @ y) / size)
        return k + 1, ls.mean(x), x

    def unsettled(state):
        return (state[0] < trips // 4) | (state[1] * 1000 % 1 > 0.25)

    k, _, x = ls.while_loop(unsettled, body, (0, 0.0, x), window=window, name="products")
    return x, {"products": k}


def mapped(x, trips, window):
    """Each row goes its own way through a loop."""

    def settle(row):
        def unsettled(state):
            return (state[0] < 2) | ((state[0] < 40) & (state[1][0] * 1000 % 1 > 0.1))

        return ls.while_loop(unsettled, lambda state: (state[0] + 1, chaos(state[1])), (0, row), name="settle")[1]

    def step(x):
        return [ls.reshape(ls.map(settle, ls.reshape(0.9 * x + 0.1 * ls.roll(x, 1), (-1, WIDTH))), (-1,))]

    return in_stages(step, x, trips // 100 + 1, window)


SHAPES = {shape.__name__: shape for shape in (nested, pipeline, search, doomed)}
SOLVERS = {
    "cg": lambda matrix: functools.partial(ls.solvers.cg, M=ls.solvers.ilu(matrix, blocks=8)),
    "pipelined": lambda _: functools.partial(ls.solvers.cg, variant="pipelined"),
    "gmres": lambda _: functools.partial(ls.solvers.gmres, restart=4),
    "bicgstab": lambda matrix: functools.partial(ls.solvers.bicgstab, M=ls.solvers.jacobi(matrix)),
    "minres": lambda matrix: functools.partial(ls.solvers.minres, M=ls.solvers.chebyshev(matrix)),
}
SOLVES = {name: [method] for name, method in SOLVERS.items()} | {"all_solvers": list(SOLVERS.values())}
WHOLE_ARRAY_SHAPES = {each.__name__: each for each in (stencil, sparse, row, narrow, indexed, sorts, labels, lookup)}
WHOLE_ARRAY_SHAPES |= {name: functools.partial(solves, methods) for name, methods in SOLVES.items()}
DRAWN_SHAPES = list(WHOLE_ARRAY_SHAPES)  # A further one would change the load of every seed.
WHOLE_ARRAY_SHAPES["mapped"] = mapped


@functools.cache
def graph_of(shape, devices, window):
    def program(x, trips):
        parts, counts = SHAPES[shape](each(range(devices), lambda d, _: x[d]), trips, window)
        return {"x": ls.stack(parts), "first": parts[0], "last": parts[-1], **counts}

    def whole_array_program(x, trips, **more):
        wide = ls.reshape(ls.reshape(x, (-1, 1)) * np.linspace(0.5, 1, WIDENING), (-1,))
        x, counts = WHOLE_ARRAY_SHAPES[shape](ls.shard(wide), trips, window, **more)
        return {"x": x, **counts}

    return ls.trace(program if shape in SHAPES else whole_array_program, **Job(shape, devices, window, 0, 0).inputs)


@functools.cache
def table_of(seed):
    return np.random.default_rng(seed).uniform(0.1, 0.9, TABLE)


class Job(NamedTuple):
    shape: str
    devices: int
    window: int
    trips: int
    seed: int

    @property
    def graph(self):
        return graph_of(self.shape, self.devices, self.window)

    @property
    def has_stages(self):
        return self.shape in WHOLE_ARRAY_SHAPES.keys() - {"sparse", "row"}

    @property
    def inputs(self):
        x = np.random.default_rng(self.seed).uniform(0.1, 0.9, (self.devices, WIDTH))
        return {"x": x, "trips": self.trips, **({"table": table_of(self.seed % 5)} if self.shape == "lookup" else {})}


def draw_job(rng, long_trips=None, long_devices=8):
    if long_trips:
        shape = rng.choice(["nested", "nested", "pipeline", "search"])
        devices, trips = long_devices, rng.randrange(long_trips // 4, long_trips)
    else:
        shape = rng.choices(list(SHAPES), weights=[4, 3, 3, 1])[0]
        devices, trips = rng.choice([2, 3, 5, 8]), rng.randrange(1, 400)
    return Job(shape, devices, rng.choice([1, 4, 32, 32]), trips, rng.getrandbits(48))


def draw_whole_array_job(rng, long_trips=None, shape=None, rows=8):
    job = draw_job(rng, long_trips, rows)._replace(shape=shape or rng.choice(DRAWN_SHAPES))
    return job._replace(window=32) if job.shape in SOLVES else job  # The window of the library's loops.
