"""What the client sends is what it was given, and what comes back is what the function returned."""

import collections

import numpy as np
import pytest
import scipy.sparse

import loomsplit as ls
from loomsplit._cluster.sweep_cases import checked_cases

Fit = collections.namedtuple("Fit", "layers note")


def test_a_nest_comes_back_to_any_client(cluster):
    layers = [{"w": np.array([2**53 + 1])}, {"w": np.ones(2, np.float32)}]
    graph = ls.trace(lambda layers: Fit(layers, None), layers=layers)
    run = cluster.submit(graph, {"layers": layers})
    assert repr(ls.connect(cluster.url).run(run.id).result()) == repr(Fit(layers, None))
    again = cluster.submit(graph, {"layers": [{"w": run.output("layers.0.w")}, layers[1]]})
    assert repr(again.result()) == repr(Fit(layers, None))


@pytest.mark.parametrize("size", [3, 20_000])
def test_a_sweep_reads_each_case_when_it_is_yielded(cluster, size):
    x, shift, A = np.zeros(size), np.ones(()), scipy.sparse.eye(size, format="csr")
    graph = ls.trace(lambda A, p, shift: {"y": (A @ p["x"])[0] + shift}, A=A, p={"x": x}, shift=shift)

    def cases():
        for k in (1, 2, 2, 3):
            x[:], A.data[:], shift[...] = k, 10 * k, 99
            yield {"A": A, "p": {"x": x}}

    assert [run.result()["y"] for run in cluster.sweep(graph, cases(), shared={"shift": shift})] == [11, 41, 41, 91]


def test_an_array_that_stays_the_same_is_copied_once():
    x = np.zeros(4)
    a, b, c = checked_cases(None, ls.trace(lambda x: {}, x=x), {}, ({"x": each} for each in (x, x, -x)))[0]
    assert a["x"] is b["x"] is not x and np.signbit(c["x"]).all()
