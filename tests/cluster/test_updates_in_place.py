"""Filling an array row by row never copies it: a copy would show as a second buffer of its size."""

import numpy as np
import pytest

import loomsplit as ls
from bench.reference import digest

ROWS, WIDTH = 256, 4096


def elsewhere(fn, *args):
    with ls.device(1):
        return fn(*args)


def plain(i, h, y):
    return h.at[i].set(y), y + 1


def in_the_true_arm(i, h, y):
    return ls.cond(i % 2 == 0, lambda h: h.at[i].set(y), lambda h: h, h), y + 1


def in_the_false_arm(i, h, y):
    return ls.cond(i % 2 == 0, lambda h: h, lambda h: h.at[i].add(y), h), y + 1


def in_both_arms_of_a_nested_branch(i, h, y):
    def inner(h):
        return ls.cond(i % 3 == 0, lambda h: h.at[i].set(y), lambda h: h.at[i, 0].add(1.0), h)

    return ls.cond(i % 2 == 0, inner, lambda h: h, h), y + 1


def in_an_inner_loop(i, h, y):
    return ls.fori_loop(0, 2, lambda j, h: h.at[i, j].set(y[j]), h), y + 1


def in_an_inner_loop_that_may_not_run(i, h, y):
    return ls.cond(i % 2 == 0, lambda h: ls.fori_loop(0, i % 3, lambda j, h: h.at[i].add(y), h), lambda h: h, h), y


def from_the_row_before(i, h, y):
    return h.at[i].set(h[i - 1] + y), y


def read_afterwards(i, h, y):
    return h.at[i].set(y), h[i - 1] + 1


def fixed_row_read_beside_the_new_array(i, h, y):
    new = h.at[i].set(y)
    return new, h[0] + new[i]


def read_in_a_branch_afterwards(i, h, y):
    return h.at[i].set(y), ls.cond(i > 0, lambda: h[i - 1] + 1, lambda: y)


def read_at_an_index_from_another_worker(i, h, y):
    return h.at[i].set(1.0), y + h[elsewhere(lambda: i // 2)]


def new_array_read_late(i, h, y):
    h = h.at[i].set(1.0)
    return h, y + h[elsewhere(lambda: i // 2)]


def row_from_another_worker(i, h, y):
    before = h[i - 1]
    return h.at[i].set(elsewhere(ls.sin, before + y)), y


def passed_on_while_it_is_read(i, h, y):
    late = h[elsewhere(lambda: i // 2)]
    return ls.cond(i % 4 == 0, lambda h: h.at[i].set(1.0), lambda h: h, h), y + late


def in_another_shape(i, h, y):
    return h.reshape(-1).at[i * WIDTH].set(y[0]).reshape(h.shape), y + h[i - 1]


def in_another_shape_in_an_inner_loop(i, h, y):
    return ls.fori_loop(0, 2, lambda j, flat: flat.at[i + j].add(1.0), h.reshape(-1)).reshape(h.shape), y


BODIES = [
    plain, in_the_true_arm, in_the_false_arm, in_both_arms_of_a_nested_branch, in_an_inner_loop,
    in_an_inner_loop_that_may_not_run, from_the_row_before, read_afterwards, fixed_row_read_beside_the_new_array,
    read_in_a_branch_afterwards, read_at_an_index_from_another_worker, new_array_read_late, row_from_another_worker,
    passed_on_while_it_is_read, in_another_shape, in_another_shape_in_an_inner_loop,
]


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("body", BODIES)
def test_a_history_has_one_buffer(cluster, body, workers):
    def fill(x):
        with ls.device(0):
            h, y = ls.fori_loop(0, ROWS, lambda i, state: body(i, *state), (ls.zeros((ROWS, WIDTH)), x))
            return {"sum": ls.sum(h), "y": y}

    inputs = {"x": np.linspace(0, 1, WIDTH)}
    graph = ls.trace(fill, **inputs)
    run = cluster.submit(graph, inputs, workers=workers)
    assert digest(run.result(60)) == digest(ls.run_local(graph, inputs))
    assert 1 <= max(run.report()["peak_memory_bytes"].values()) / (8 * ROWS * WIDTH) < 1.5
