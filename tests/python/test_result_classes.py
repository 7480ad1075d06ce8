"""A result has the order and the classes that the traced function gave it, here and on a cluster."""

import collections
import dataclasses
import gc
import pickle
import sys
import typing

import numpy as np
import pytest

import loomsplit as ls

INPUTS = {"x": np.float64(1)}


def model(stiffness):
    @dataclasses.dataclass
    class State:
        x: object

        def energy(self):
            return stiffness * self.x**2 / 2

    return State


def returning(kind):
    return ls.trace(lambda x: kind(x + 1), **INPUTS)


def reloaded(graph):
    return ls.Graph.from_bytes(graph.to_bytes())


def test_a_dict_keeps_its_order(cluster):
    graph = reloaded(ls.trace(lambda x: {"u": x + 1, "p": ls.full(3, 10 * x), "q": -x}, **INPUTS))
    run = cluster.submit(graph, INPUTS)
    for result in (ls.run_local(graph, INPUTS), run.result(), cluster.run(run.id).result()):
        assert [(name, x.tolist()) for name, x in result.items()] == [("u", 2), ("p", [10] * 3), ("q", -1)]
    assert run.output("p").read().tolist() == [10] * 3
    assert cluster.submit(graph, {"x": run.output("q")}).result()["u"] == 0


def test_each_graph_keeps_its_class(cluster):
    kinds = [model(2.0), model(50.0), model(2.0), *(collections.namedtuple("Twin", "x") for _ in range(2))]
    for kind, graph in [(kind, returning(kind)) for kind in kinds]:
        runs = cluster.submit(graph, INPUTS), *cluster.sweep(graph, [INPUTS])
        assert [type(run.result()) for run in runs] + [type(ls.run_local(graph, INPUTS))] == [kind] * 3


def test_a_graph_from_a_file_or_a_run_by_its_id_takes_only_a_like_class(cluster):
    soft, stiff = model(2.0), model(50.0)
    graph = reloaded(returning(soft))
    returning(stiff)
    run = cluster.submit(graph, INPUTS)
    assert ls.run_local(graph, INPUTS).energy() == cluster.run(run.id).result().energy() == 4
    del soft
    gc.collect()
    bare = pickle.loads(pickle.dumps(ls.run_local(graph, INPUTS)))
    assert bare.x == 2 and not hasattr(bare, "energy")


def test_a_class_that_is_defined_again_leaves_earlier_graphs_alone(monkeypatch):
    graphs = {}
    for kind in (model(2.0), model(50.0)):
        kind.__qualname__ = "Redefined"
        monkeypatch.setattr(sys.modules[__name__], "Redefined", kind, raising=False)
        graphs[kind] = returning(kind)
    assert [type(ls.run_local(graph, INPUTS)) for graph in graphs.values()] == list(graphs)


def test_a_class_made_while_tracing_lives_as_long_as_the_graph():
    graph = ls.trace(lambda x: model(3.0)(x), **INPUTS)
    gc.collect()
    assert ls.run_local(graph, INPUTS).energy() == 1.5


def test_a_run_with_a_local_class_can_be_pickled(cluster):
    kind = model(7.0)
    assert pickle.loads(pickle.dumps(cluster.submit(returning(kind), INPUTS))).result().energy() == pytest.approx(14)


def test_tracing_again_gives_the_same_file():
    assert returning(model(2.0)).to_bytes() == returning(model(2.0)).to_bytes()
    assert len({ls.trace(lambda x: model(x)(x), **INPUTS).to_bytes() for _ in range(2)}) == 1


def scaling(k):
    class Scaled(typing.NamedTuple):
        x: object

        def __mul__(self, other):
            return k * self.x * other

    return Scaled


@pytest.mark.parametrize("make", [model, scaling])
@pytest.mark.parametrize("join", [
    lambda x, a, b: ls.cond(x < 0, lambda: a(x), lambda: b(x)),
    lambda x, a, b: ls.fori_loop(0, 2, lambda i, s: [b(s[0].x)], [a(x)])[0],
])
def test_a_loop_or_branch_keeps_one_class(join, make):
    assert ls.run_local(ls.trace(lambda x: join(x, make(2), make(2)), **INPUTS), INPUTS).x == 1
    with pytest.raises(ls.Invalid, match="must keep its class"):
        ls.trace(lambda x: join(x, make(2), make(3)), **INPUTS)


def test_the_arms_of_a_branch_name_their_fields_alike():
    cartesian, polar = collections.namedtuple("Cartesian", "x y"), collections.namedtuple("Polar", "r angle")
    with pytest.raises(ls.Invalid, match=r"is Cartesian\(x, y\) and then another, Polar\(r, angle\)"):
        ls.trace(lambda x: ls.cond(x < 0, lambda: cartesian(x, x), lambda: polar(x, x)), **INPUTS)
