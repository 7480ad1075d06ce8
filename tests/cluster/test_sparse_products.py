"""Sparse products that the compiler packs, deals out or finds: they keep their bits and their failures."""

import numpy as np
import pytest
import scipy.sparse
from traffic import assert_split_with_little_traffic, explanation

import loomsplit as ls
from bench.reference import digest
from bench.sparse.matrices import make_matrix


def solver(method):
    def solve(A, b):
        return {"x": getattr(ls.solvers, method)(A, b, M=ls.solvers.jacobi(A), rtol=0, maxiter=30, throw=False)[0]}

    return solve


def problem(name, dtype=np.float64):
    A = make_matrix(name, symmetric=False).astype(dtype)
    return {"A": A, "b": np.cos(np.arange(A.shape[0], dtype=dtype))}


@pytest.mark.parametrize("name, method, dtype", [
    ("p7:21", "bicgstab", np.float64), ("block:9", "cg", np.float32), ("mesh:21", "gmres", np.float64),
    ("shuffled:21", "bicgstab", np.float64),
])
def test_solvers_keep_their_bits(cluster, name, method, dtype):
    inputs = problem(name, dtype)
    graph = ls.trace(solver(method), **inputs)
    want = digest(ls.run_local(graph, inputs))
    for workers in (1, 4):
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == want


def test_a_shuffled_mesh_sends_its_vector_twice_and_not_to_everyone(tmp_path):
    inputs = problem("shuffled:40")
    assert_split_with_little_traffic(ls.trace(solver("cg"), **inputs), inputs, 8, 2.5 * inputs["b"].nbytes, tmp_path)


def test_entries_that_an_outer_loop_changes_are_packed_again(cluster, tmp_path):
    def relax(A, b):
        def outer(i, x):
            B = A * (1 / (20 + i + ls.abs(x[0])))
            return ls.fori_loop(0, 4, lambda _, x: x + b - B @ x, x)

        return {"x": ls.fori_loop(0, 3, outer, b)}

    inputs = problem("shuffled:21")
    graph = ls.trace(relax, **inputs)
    before, outer, inner = explanation(graph, inputs, 4, tmp_path, "--after", "choose_kernels").split("= loop ")
    assert "pack_pattern" in before and "pack_entries" in outer and "interior_product" in inner
    assert digest(cluster.submit(graph, inputs, workers=4).result(120)) == digest(ls.run_local(graph, inputs))


def test_products_around_a_loop_share_its_packed_matrix(cluster, tmp_path):
    def relax(A, b):
        return {"x": A @ ls.fori_loop(0, 3, lambda _, x: b - A @ x / 20, A @ b)}

    inputs = {"A": make_matrix("p27:25", symmetric=True), "b": np.cos(np.arange(25**3))}
    graph = ls.trace(relax, **inputs)
    text = explanation(graph, inputs, 1, tmp_path, "--after", "choose_kernels")
    assert "= spmv" not in text and text.count("= interior_product") == 3 and text.count("= pack_entries") == 1
    want = digest(ls.run_local(graph, inputs))
    for workers, team in (1, 1), (3, 1), (3, 3):
        assert digest(cluster.submit(graph, inputs, workers=workers, team=team).result(120)) == want


def test_a_wrong_matrix_fails_only_when_it_is_used(cluster):
    def power(indices, x, trips):
        A = ls.csr_matrix((np.ones(40), indices, np.arange(41)), (40, 40))
        return {"x": ls.fori_loop(0, trips, lambda _, x: A @ x, x)}

    inputs = {"indices": np.arange(40) + 1, "x": np.ones(40), "trips": 0}
    graph = ls.trace(power, **inputs)
    assert cluster.submit(graph, inputs).result(120)["x"].tolist() == [1] * 40
    with pytest.raises(ls.RunFailed, match="spmv .*iteration 0.*index 40 is out of range"):
        cluster.submit(graph, inputs | {"trips": 2}).result(120)


@pytest.mark.parametrize("width, weighted, in_order", [(16, True, True), (37, True, False), (3, False, False)])
def test_message_passing_is_one_product(cluster, width, weighted, in_order, tmp_path):
    random = np.random.default_rng(0)
    edges = scipy.sparse.random(2000, 2000, 0.004, "csr", random_state=0).tocoo()
    order = np.arange(edges.nnz) if in_order else random.permutation(edges.nnz)

    def passing(sources, ids, weights, x):
        def step(_, h):
            messages = h[sources] * weights[:, None] if weighted else h[sources]
            return ls.tanh(x + ls.segment_sum(messages, ids, len(x)))

        return {"h": ls.fori_loop(0, 5, step, x)}

    inputs = {"sources": edges.col[order], "ids": edges.row[order], "weights": edges.data[order],
              "x": random.normal(size=(2000, width))}
    graph = ls.trace(passing, **inputs)
    assert "segment_sum" not in explanation(graph, inputs, 3, tmp_path, "--after", "expand")
    assert digest(cluster.submit(graph, inputs, workers=3).result(120)) == digest(ls.run_local(graph, inputs))
