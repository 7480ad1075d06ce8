"""Sparse matrices as values: closed over, arguments of `ls.trace`, computed and carried."""

import re

import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from hypothesis import given
from numpy_oracle import assert_same, run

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


def test_what_depends_on_no_state_is_done_before_the_loops():
    def fn(A, B, x):
        def newton(_, x):
            J = A.with_data(A.data * x[0])
            return ls.fori_loop(0, 3, lambda _, x: (J + 2 * B.T) @ x / J.diagonal(), x, name="inner")

        return {"x": ls.fori_loop(0, 3, newton, x, name="outer")}

    before, outer, inner = re.split(r"= loop\b", str(ls.trace(fn, A=banded(40), B=banded(40), x=np.ones(40))))
    assert "argsort" in before and not re.search("sort|cumsum", outer + inner)
    assert "sparse_diagonal" in outer and not re.search("diagonal|segment_sum|scatter|take", inner) and "spmv" in inner


def test_a_product_has_the_bits_of_the_constant_matrixs():
    A, x = scipy.sparse.random(90, 90, 0.2, "csr", random_state=1), np.sin(np.arange(90.0))
    want = ls.run_local(ls.trace(lambda x: {"y": A @ x}, x=x), {"x": x})["y"]
    graph = ls.trace(lambda A, x: {"y": A @ x}, A=ls.shard(A, 7), x=x)
    assert_same(ls.run_local(graph, {"A": A, "x": x})["y"], want)


@pytest.mark.parametrize("removed, added", [((0, 1), (0, 39)), ((39, 38), (39, 0)), ((0, 1), (39, 37))])
def test_a_later_matrix_may_have_another_pattern(removed, added):
    other, b = banded(40).tolil(), np.ones(40)
    other[removed], other[added] = 0, 0.25
    graph = ls.trace(jacobi, A=banded(40), b=b)
    np.testing.assert_allclose(other @ ls.run_local(graph, {"A": other, "b": b})["x"], b)


@pytest.mark.parametrize("more", [0, 1, 3, 39])
def test_every_way_to_multiply_has_the_same_bits(more):
    A, x = scipy.sparse.random(90, 90, 0.2, "csr", random_state=1), np.sin(np.arange(3600.0)).reshape(90, 40)
    x = x[:, :more] if more else x[:, 0]

    def fn(B, x):
        return [A.T @ x, (x.T @ A).T, B.T @ x, B.T.tocsr() @ x, ls.csr_matrix(A).T @ x, ls.csr_matrix(A).T.tocsr() @ x]

    first, *others = ls.run_local(ls.trace(fn, B=A, x=x), {"B": A, "x": x})
    np.testing.assert_allclose(first, A.T @ x)
    assert all(other.tobytes() == first.tobytes() for other in others)


EXPRESSIONS = [
    "A + B", "A - B", "B - A.T.T", "A + A", "(A + B) - B", "A - (A + B)", "A + C.T", "A.T + C", "A.T - B.T",
    "sum([A, B])", "2 * A", "A * s", "s * A", "np.float64(3) * A", "A / 2", "A / s", "-A", "abs(A - B)",
    "(A - B).power(2)", "A.copy()", "A.astype('float32')", "A.multiply(D)", "A.multiply(D[:1])", "A.multiply(D[:, :1])",
    "A.T.multiply(D.T)", "A + D", "D - A", "A.T.tocsr()", "A.sum()", "A.sum(0)", "A.sum(axis=1)", "A.diagonal(1)",
    "A.diagonal(-2)", "A.T.diagonal(1)", "(s * A + B).diagonal()", "(A - B) @ D.T", "D.T @ (A + B)",
    "A.transpose().data",
]


@pytest.mark.parametrize("expression", EXPRESSIONS)
@pytest.mark.parametrize("given_as", ["arguments", "values", "mixed"])
@pytest.mark.parametrize("shape, density", [((5, 7), 0.4), ((6, 3), 0.9), ((4, 4), 0)])
def test_algebra_agrees_with_scipy(expression, given_as, shape, density):
    rng = np.random.default_rng(7)
    A, B, C = (scipy.sparse.csr_matrix(rng.integers(1, 9, s) * (rng.random(s) < density) / 2)
               for s in (shape, shape, shape[::-1]))
    values = {"A": A, "B": B, "C": C, "D": rng.integers(-9, 9, shape) / 2, "s": np.float64(4)}
    closed = {"arguments": "", "values": "ABC", "mixed": "BC"}[given_as]
    inputs = {name: value for name, value in values.items() if name not in closed}

    def dense(result):
        return result.toarray() if hasattr(result, "toarray") else result

    def fn(**symbols):
        constants = {name: ls.csr_matrix(values[name]) if name == "A" else values[name] for name in closed}
        return {"y": dense(eval(expression, {"np": np, **constants, **symbols}))}

    want = np.asarray(dense(eval(expression, {"np": np, **values})))
    got = ls.run_local(ls.trace(fn, **inputs), inputs)["y"]
    assert_same(got, want.ravel() if ".sum(" in expression and want.ndim else want, signed_zeros=False)


def test_scipys_own_matrix_meets_a_traced_scalar():
    A, x = banded(5), np.arange(5.0)
    assert_same(run(lambda s, x: (s * A + A * s - A / s) @ x, 2.0, x), 3.5 * (A @ x))


@pytest.mark.parametrize("closed_over", [False, True])
def test_a_matrix_is_loop_state_and_a_branchs_result(closed_over):
    A, shift, x = scipy.sparse.random(9, 9, 0.3, "csr", random_state=2), scipy.sparse.eye(9), np.arange(9.0)

    def fn(B, x):
        def step(i, state):
            M, x = state
            return ls.cond(i % 2 == 0, lambda: M / 2, lambda: M + shift), M @ x

        M, x = ls.fori_loop(0, 4, step, ((A if closed_over else B) + shift, x))
        return {"x": M @ x}

    M, want = A + shift, x
    for i in range(5):
        M, want = M + shift if i % 2 else M / 2, M @ want
    np.testing.assert_allclose(ls.run_local(ls.trace(fn, B=A, x=x), {"B": A, "x": x})["x"], want)


def test_a_pattern_may_be_computed_in_a_loop():
    def step(i, x):
        P = ls.csr_matrix((ls.ones(5), (ls.arange(5) + i) % 5, ls.arange(6)), (5, 5))
        return P @ x + P.diagonal()

    assert_same(run(lambda x: ls.fori_loop(0, 3, step, x), np.arange(5.0)), np.roll(np.arange(1.0, 6), -3))


@pytest.mark.parametrize("mistake, cause", [
    (lambda A, x: A * x, "write A @ x"),
    (lambda A, x: x * banded(4), "write A @ x"),
    (lambda A, x: A @ ls.csr_matrix((A.data, A.indices + 0, A.indptr), A.shape), r"A @ \(B @ x\)"),
    (lambda A, x: A + 1, "would fill"),
    (lambda A, x: A + banded(5), "same shape"),
    (lambda A, x: x < A, "less can't take a sparse matrix"),
    (lambda A, x: A.with_data(x), r"values of shape \(10,\)"),
    (lambda A, x: setattr(A, "data", A.data), "with_data"),
    (lambda A, x: A, "A.data or A.toarray"),
    (lambda A, x: ls.csr_matrix((x, x, ls.arange(5)), (4, 4)), "must be integers"),
    (lambda A, x: ls.fori_loop(0, 2, lambda _, M: M + scipy.sparse.eye(4), A), "must keep its sparse pattern"),
    (lambda A, x: ls.cond(x[0] > 0, lambda: A, lambda: A.toarray()), "must keep its sparse pattern"),
])
def test_a_mistake_is_named(mistake, cause):
    with pytest.raises(ls.Invalid, match=cause):
        ls.trace(lambda A, x: {"y": mistake(A, x)}, A=banded(4), x=np.ones(4))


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


BY_CELL = {
    "abs": lambda A, B: abs(A), "square": lambda A, B: A.T.power(2), "bool": lambda A, B: A.astype(bool),
    "inverse": lambda A, B: (A + B).power(-1.0), "difference": lambda A, B: abs(A - B),
}


@pytest.mark.parametrize("as_inputs", [False, True])
@pytest.mark.parametrize("name", BY_CELL)
def test_what_is_not_linear_sees_the_sum_of_a_cells_entries(name, as_inputs):
    A = scipy.sparse.csr_matrix(([1.0, 4, -3, 2, 5], [1, 2, 1, 0, 2], [0, 3, 4, 5]))
    fn, x = BY_CELL[name], np.arange(1.0, 4)
    inputs = {"A": A, "B": banded(3)} if as_inputs else {}
    graph = ls.trace(lambda A=A, B=banded(3): {"y": fn(ls.csr_matrix(A), ls.csr_matrix(B)) @ x}, **inputs)
    np.testing.assert_allclose(ls.run_local(graph, inputs)["y"], fn(A.copy(), banded(3)) @ x)


def test_a_negative_power_of_entries_that_cancel_is_refused():
    inputs = {"A": banded(3), "B": 2.5 * scipy.sparse.eye(3)}
    graph = ls.trace(lambda A, B, p: {"y": (A - B).power(p).toarray()}, p=1.0, **inputs)
    assert ls.run_local(graph, {**inputs, "p": 2.0})["y"].sum() == 4
    with pytest.raises(ls.RunFailed, match="test_sparse.py.*stores a zero"):
        ls.run_local(graph, {**inputs, "p": -1.0})


@pytest.mark.parametrize("scale", [lambda S: S * np.inf, lambda S: S.multiply(np.full((3, 3), -np.inf))])
def test_the_spare_entries_of_a_sum_stay_zero_times_an_infinity(scale):
    matrices = {"A": scipy.sparse.identity(3, format="csr"), "B": scipy.sparse.csr_matrix(np.tri(3))}
    graph = ls.trace(lambda A, B: {"y": scale(A + B).toarray()}, **matrices)
    assert np.array_equal(ls.run_local(graph, matrices)["y"], scale(matrices["A"] + matrices["B"]).toarray())
