"""What a sharded loop sends between devices, as read from the text of its graph."""

import re
import subprocess
import sys

import numpy as np
import pytest
import scipy.sparse
import scipy.sparse.linalg

import loomsplit as ls
from bench import sharded, workloads

NODE = re.compile(r"%(\d+) = (\w+)([^:]*): \w+\[([\d,]*)\](?: @(\d+))?")


def crossings(graph):
    """The size of each array that one device makes in a loop's body and another reads there."""
    nodes = {
        int(number): (op, list(map(int, re.findall(r"%(\d+)", rest))), np.prod(list(map(int, shape.split(",")))), place)
        for line in str(graph).splitlines() if line.startswith("    %")
        for number, op, rest, shape, place in NODE.findall(line.replace("[]", "[1]"))
    }
    sent = {
        (value, place): nodes[value][2]
        for _, operands, _, place in nodes.values() for value in operands
        if value in nodes and nodes[value][3] not in ("", place) and place and nodes[value][2] > 1
    }
    return sorted(sent.values())


def loop_over(step, shape, devices=4):
    return ls.trace(lambda u: {"u": ls.fori_loop(0, 3, lambda _, u: step(u), ls.shard(u, devices))}, u=np.ones(shape))


def laplacian(u):
    wide = ls.pad(u, 1)
    return wide[2:, 1:-1] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[1:-1, :-2] + wide[2:, 2:] - 5 * u


@pytest.mark.parametrize("step, halos", [
    (lambda u: ls.pad(u[2:] + u[:-2] - 2 * u[1:-1], ((1, 1), (0, 0))), 6),
    (lambda u: ls.concatenate([u[:1], 0.5 * u[2:] + 0.5 * u[:-2], u[-1:]]), 6),
    (lambda u: ls.dynamic_update_slice(u, u[2:] + u[:-2], (1, 0)), 6),
    (lambda u: u.at[1:-1, 1:-1].add(u[2:, 1:-1] + u[:-2, 1:-1]) / ls.linalg.norm(u), 6),
    (lambda u: ls.linalg.solve(u[:, None] * u[..., None] + np.eye(5), u[..., None])[..., 0], 0),
    (lambda u: u - ls.pad(u, ((1, 0), (0, 0)))[:-1], 3),
    (lambda u: ls.roll(u, 1, 0) + ls.roll(u, -1, 0) + ls.roll(u, 2, 1), 8),
    (laplacian, 6),
    (lambda u: ls.reshape(ls.sin(ls.ravel(u)), u.shape).T.T / ls.sum(u, 1, keepdims=True) + ls.zeros_like(u), 0),
])
def test_a_stencil_moves_only_halos(step, halos):
    assert crossings(loop_over(step, (103, 5))) == [5] * halos


def test_sharded_cg_is_the_graph_that_is_pinned_by_hand():
    def measure(build):
        fn, inputs = build(ls, 5, n=23)
        graph = ls.trace(fn, **inputs)
        return graph.num_ops, crossings(graph), ls.run_local(graph, inputs)["x"].tobytes()

    assert measure(sharded.cg) == measure(workloads.cg)


def test_known_indices_move_only_the_rows_that_they_name():
    source, target = np.repeat(np.arange(100), 2), (np.arange(100)[:, None] + [-1, 1]).ravel() % 100
    assert crossings(loop_over(lambda h: ls.segment_sum(h[source], target, 100), (100, 3))) == [3] * 8
    assert crossings(loop_over(lambda h: ls.segment_sum(h[target], source, 100), (100, 3))) == [3] * 8


@pytest.mark.parametrize("devices", [4, 40])
def test_a_shuffled_matrix_moves_only_its_boundaries(devices):
    fn, inputs = sharded.matrix_cg(ls, devices, n=80)
    graph, again = (ls.trace(fn, **inputs) for _ in range(2))
    sizes = crossings(graph)
    assert 0 < sum(sizes) < 6 * 80 * devices**0.5  # A square tile's edge has 80 / sqrt(devices) points.
    expected = scipy.sparse.linalg.spsolve(sharded.shuffled_poisson(80), inputs["b"])
    np.testing.assert_allclose(ls.run_local(graph, inputs)["x"], expected, rtol=1e-6)
    assert again.to_bytes() == graph.to_bytes()


def test_diagonals_and_a_second_matrix_follow_the_first_ones_order():
    matrix = sharded.shuffled_poisson(40)
    diagonal = 1 + workloads.uniform(1, 1600)
    alone = crossings(loop_over(lambda x: matrix @ x, 1600))
    mixed = crossings(loop_over(lambda x: matrix @ (scipy.sparse.diags(diagonal) @ x) / diagonal + x, 1600))
    assert mixed == alone


def test_a_banded_matrix_is_not_renumbered():
    matrix = scipy.sparse.diags([1.0] * 5, range(-2, 3), (1000, 1000))
    graph = loop_over(lambda x: matrix @ x, 1000)
    assert crossings(graph) == [2] * 6
    assert " = take " not in str(graph)


def test_a_tall_matrix_and_its_transpose_share_one_cut():
    matrix = scipy.sparse.vstack([sharded.shuffled_poisson(40), scipy.sparse.eye(1600)])

    def fn(x):
        spread = ls.shard(matrix, 4)
        return {"x": ls.fori_loop(0, 3, lambda _, x: x - 0.01 * ((spread @ x) @ spread), x)}

    x = expected = workloads.uniform(2, 1600)
    graph = ls.trace(fn, x=x)
    assert 0 < sum(crossings(graph)) < 800
    for _ in range(3):
        expected = expected - 0.01 * (matrix.T @ (matrix @ expected))
    np.testing.assert_allclose(ls.run_local(graph, {"x": x})["x"], expected)


def test_zeros_are_made_shard_by_shard():
    graph = ls.trace(lambda: {"y": ls.sum(ls.shard(ls.ones(10**6), 4) + ls.full(10**6, 2.0))})
    assert " = slice " not in str(graph)
    assert ls.run_local(graph)["y"] == 3e6


def test_scipy_is_not_imported():
    program = """if True:
        import sys, numpy as np, loomsplit as ls
        ls.trace(lambda x: {"y": ls.shard(x, 2) @ x}, x=np.ones(4))
        assert "scipy" not in sys.modules
    """
    subprocess.run([sys.executable, "-c", program], env={"PYTHONPATH": ls.__path__[0] + "/.."}, check=True, timeout=120)
