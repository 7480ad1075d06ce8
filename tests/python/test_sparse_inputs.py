"""Sparse matrices and dicts as arguments of `ls.trace`."""

import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from hypothesis import given
from numpy_oracle import assert_same

import loomsplit as ls


def banded(n):
    return scipy.sparse.diags([-1.0, 2.5, -1.0], [-1, 0, 1], (n, n), "csr")


def jacobi(A, b):
    def sweep(_, x):
        return x + (b - ls.cond(b[0] > -9, lambda: A @ x, lambda: x)) / ls.shard(A, 4).diagonal()

    return {"x": ls.fori_loop(0, 200, sweep, ls.zeros_like(ls.shard(b, 4)))}


@given(
    st.integers(0, 12), st.integers(0, 12), st.sampled_from([0, 0.1, 0.6]), st.integers(0, 5), st.booleans(),
    st.sampled_from([(), (2,)]), st.sampled_from(["float64", "float32", "int64"]), st.sampled_from(["csr", "coo"]),
)
def test_products_and_diagonals_agree_with_scipy(rows, columns, density, devices, shard_matrix, more, dtype, form):
    rng = np.random.default_rng(rows * 13 + columns)
    dense = (rng.integers(1, 9, (rows, columns)) * (rng.random((rows, columns)) < density)).astype(dtype)
    inputs = {
        "A": scipy.sparse.csr_matrix(dense).asformat(form),
        "x": rng.integers(-9, 9, (columns, *more)) / 2,
        "y": rng.integers(-9, 9, (rows, *more)) / 2,
    }

    def products(A, x, y):
        if devices:
            A, x, y = (ls.shard(A, devices), x, y) if shard_matrix else (A, ls.shard(x, devices), ls.shard(y, devices))
        return {"Ax": np.dot(A, x), "Aty": A.T @ y, "yA": y.T @ A, "d": A.diagonal(), "dt": A.T.diagonal()}

    got, x, y = ls.run_local(ls.trace(products, **inputs), inputs), inputs["x"], inputs["y"]
    want = {"Ax": dense @ x, "Aty": dense.T @ y, "yA": y.T @ dense, "d": dense.diagonal(), "dt": dense.diagonal()}
    for name in want:
        assert_same(got[name], want[name], signed_zeros=False)


def test_the_graph_holds_no_entries_and_takes_new_values_from_a_file(tmp_path):
    A, b = banded(20_000), np.linspace(1, 2, 20_000)
    graph = ls.trace(jacobi, A=A, b=b)
    assert list(graph.inputs) == ["A_indptr", "A_indices", "A_data", "b"] and len(graph.to_bytes()) < 20_000
    other = A + scipy.sparse.eye(20_000)
    x = ls.run_local(graph, {"A": other, "b": b})["x"]
    np.testing.assert_allclose(other @ x, b)
    scipy.io.mmwrite(tmp_path / "A.mtx", other)
    assert_same(ls.run_local(graph, {**ls.read_inputs(graph, tmp_path / "A.mtx"), "b": b})["x"], x)


def test_the_rows_are_prepared_before_the_loop():
    before, loop = str(ls.trace(jacobi, A=banded(40), b=np.ones(40))).split("loop", 1)
    assert "check" in before and "check" not in loop and "spmv" in loop


def test_a_product_has_the_bits_of_the_constant_matrixs():
    A, x = scipy.sparse.random(90, 90, 0.2, "csr", random_state=1), np.sin(np.arange(90.0))
    want = ls.run_local(ls.trace(lambda x: {"y": A @ x}, x=x), {"x": x})["y"]
    graph = ls.trace(lambda A, x: {"y": A @ x}, A=ls.shard(A, 7), x=x)
    assert_same(ls.run_local(graph, {"A": A, "x": x})["y"], want)


@pytest.mark.parametrize("removed, added", [((0, 1), (0, 39)), ((39, 38), (39, 0)), ((0, 1), (39, 37))])
def test_another_pattern_fails_the_run(removed, added):
    other = banded(40).tolil()
    other[removed], other[added] = 0, 1
    graph = ls.trace(jacobi, A=banded(40), b=np.ones(40))
    with pytest.raises(ls.RunFailed, match="'A' has another pattern"):
        ls.run_local(graph, {"A": other, "b": np.ones(40)})


def test_a_matrix_feeds_a_dense_input_but_no_constant():
    A, x = banded(3), np.ones(3)
    graph = ls.trace(lambda A, x: {"y": A @ x}, A=A.toarray(), x=x)
    assert_same(ls.run_local(graph, {"A": A, "x": x})["y"], A @ x)
    with pytest.raises(ls.Invalid, match="pass it to ls.trace"):
        ls.run_local(ls.trace(lambda x: {"y": A @ x}, x=x), {"A": A, "x": x})


def test_a_dict_of_parameters():
    params = {"scale": 2.0, "layer": {"w": np.arange(3.0)}}
    graph = ls.trace(lambda p: {"y": p["layer"]["w"] * p["scale"]}, p=params)
    assert list(graph.inputs) == ["p.scale", "p.layer.w"]
    assert_same(ls.run_local(graph, {"p": params})["y"], [0.0, 2, 4])
    assert_same(ls.run_local(graph, {"p.scale": 3, "p.layer.w": np.ones(3)})["y"], [3.0, 3, 3])
    with pytest.raises(ls.Invalid, match="'p.scale' is given twice"):
        ls.run_local(graph, {"p": params, "p.scale": 1})
