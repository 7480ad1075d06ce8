"""The rows of test_no_cliffs.py, and how a row's plan is measured."""

import functools
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from traffic import explain

import loomsplit as ls


class Row(NamedTuple):
    """`fn(xp, x, i, **inputs)` is run in a loop, where `x` is float state and `i` the counter. `xp` is loomsplit."""

    name: str
    fn: Callable
    shape: Callable  # of `x`, from the length `n` of a long axis
    inputs: Callable = lambda n: {}  # more of them, such as indices that are known before the run
    n: int = 1 << 22
    cliff: str = ""  # why it can't be split, if so
    small_factor: bool = False  # every worker reads all of an operand that is much smaller than a share
    serial: bool = False  # pieces run in turn, so a plan with memory to spare may spend it on something quicker
    few: int = 4  # workers, against four times as many; more for a plan that only then takes its last form
    by_panels: bool = False  # workers share a matrix, but need its narrow panels whole, one by one


def along_each_axis(name, fn, *, few=4):
    """Rows for `fn(xp, x, i, axis)` on three axes, of which only one is long enough to split, and on a square.

    `few` holds where the long axis is `axis`.
    """
    rows = [
        Row(f"{name}-axis{axis}-long{long}", functools.partial(fn, axis=axis), functools.partial(_one_long, long),
            few=few if axis == long else 4)
        for axis, long in [(0, 0), (1, 1), (2, 2), (0, 1), (1, 2), (2, 0)]
    ]
    return rows + [on_a_square(f"{name}-axis{axis}-square", functools.partial(fn, axis=axis)) for axis in (0, 1)]


def on_each_shape(name, fn, *, cliff=""):
    """The same for `fn(xp, x, i)`, which has no axis of its own."""
    rows = [Row(f"{name}-long{long}", fn, functools.partial(_one_long, long), cliff=cliff) for long in range(3)]
    return [*rows, on_a_square(f"{name}-square", fn, cliff=cliff)]


def on_a_square(name, fn, *, n=4096, **options):
    return Row(name, fn, lambda n: (n, n), n=n, **options)


def _one_long(long, n):
    return tuple(n if axis == long else 3 for axis in range(3))


def one_at_a_time(*arguments):
    """A wider window may spend spare memory on a pipeline."""
    return ls.fori_loop(*arguments, window=1)


def program(row, xp=ls, loop=one_at_a_time):
    def fn(x, trips, **inputs):
        def step(i, state):
            return xp.sin(state[0]), row.fn(xp, state[0], i, **inputs)

        x, y = loop(0, trips, step, (x, xp.zeros_like(row.fn(xp, x, trips, **inputs))))
        return {"x": x, "y": y}

    return fn


def trace(row, convert=ls.trace, **options):
    """No memory is behind `x`."""
    inputs = {"x": np.broadcast_to(0.0, row.shape(row.n)), "trips": 2, **row.inputs(row.n)}
    return convert(program(row, **options), **inputs), inputs


def check(row, graph, inputs, folder):
    """A worker's memory and bytes received fall with the width, or else the plan names a line that gathers."""
    options = ["--memory", "128MiB"] if row.serial else []
    width = 4 * row.few
    few, many = (explain(graph, inputs, workers, folder, *options) for workers in (row.few, width))
    share = 8 * np.prod(row.shape(row.n)) / width

    def is_tiled(plan):
        return any(array["shape"][0] > len(plan["workers"]) > array["parts"][0] for array in plan["divided"][:1])

    def falls(figure, spare=3):
        """The wider plan may have another layout, and then hold and move a few shares more."""
        before, after = (max(worker[figure] for worker in plan["workers"]) for plan in (few, many))
        assert after <= 1.25 * before / 4 + spare * share, f"{figure} go from {before} to {after}"

    gathers = many["placement"]["gathers"]
    if row.cliff:
        assert gathers or len(many["workers"]) < width, f"no gather is named, though {row.cliff}"
        assert all(".py:" in gather["line"] and gather["bytes"] > share for gather in gathers)
    elif row.by_panels:
        assert gathers and len(many["workers"]) == width
        assert all(".py:" in gather["line"] and gather["bytes"] <= share * width / 4 for gather in gathers), gathers
    else:
        assert all(row.small_factor and gather["bytes"] <= share / 8 for gather in gathers), gathers
        falls("received_bytes")
        if row.few == 4 and is_tiled(many) and not is_tiled(few):
            # Going from slabs to tiles costs once, as both outputs are dealt out again to be stored.
            falls("array_bytes", 5)
            check(row._replace(few=width), graph, inputs, folder)
        else:
            falls("array_bytes")
