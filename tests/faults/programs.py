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
CHECK_MESSAGE = "the planned failure"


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
        ls.check(i < trips - 1, CHECK_MESSAGE)
        return stir(parts)

    return ls.fori_loop(0, trips, body, parts, window=window, name="doomed"), {}


def stencil(x, trips, window):
    """Counted sweeps with no sum between them, which may share a deep halo."""

    def sweep(_, state):
        x = state[1]
        return state[0] + 1, chaos(0.9 * x + 0.05 * (ls.roll(x, 1) + ls.roll(x, -1)))

    def stage(_, state):
        state = ls.fori_loop(0, trips, sweep, state, window=window, name="sweeps")
        ls.log("level", ls.mean(state[1]))
        return state

    count, x = ls.fori_loop(0, 4, stage, (0, x), window=window, name="stages")
    return x, {"sweeps": count}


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


SHAPES = {shape.__name__: shape for shape in (nested, pipeline, search, doomed)}
WHOLE_ARRAY_SHAPES = {shape.__name__: shape for shape in (stencil, sparse)}


@functools.cache
def graph_of(shape, devices, window):
    def program(x, trips):
        parts, counts = SHAPES[shape](each(range(devices), lambda d, _: x[d]), trips, window)
        return {"x": ls.stack(parts), "first": parts[0], "last": parts[-1], **counts}

    def whole_array_program(x, trips):
        wide = ls.reshape(ls.reshape(x, (-1, 1)) * np.linspace(0.5, 1, WIDENING), (-1,))
        x, counts = WHOLE_ARRAY_SHAPES[shape](ls.shard(wide), trips, window)
        return {"x": x, **counts}

    return ls.trace(program if shape in SHAPES else whole_array_program, x=np.zeros((devices, WIDTH)), trips=0)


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
    def inputs(self):
        return {"x": np.random.default_rng(self.seed).uniform(0.1, 0.9, (self.devices, WIDTH)), "trips": self.trips}


def draw_job(rng, long):
    if long:
        shape, devices, trips = rng.choice(["nested", "nested", "pipeline", "search"]), 8, rng.randrange(4000, 16000)
    else:
        shape = rng.choices(list(SHAPES), weights=[4, 3, 3, 1])[0]
        devices, trips = rng.choice([2, 3, 5, 8]), rng.randrange(1, 400)
    return Job(shape, devices, rng.choice([1, 4, 32, 32]), trips, rng.getrandbits(48))


def draw_whole_array_job(rng, long):
    return draw_job(rng, long)._replace(shape=rng.choice(list(WHOLE_ARRAY_SHAPES)))
