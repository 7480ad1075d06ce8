"""Whatever Python or NumPy does with a traced sparse matrix gives SciPy's value, or is refused."""

import math
import operator

import numpy as np
import pytest
import scipy.sparse as sp
from numpy_oracle import run

import loomsplit as ls

pytestmark = pytest.mark.filterwarnings("ignore")

DENSE = np.array([[1.0, 2, 0], [0, -3, 4], [5, 0, 6]])
ARRAYS = {"x": np.array([1.0, 2, 3]), "D": DENSE.T + 1, "s": np.float64(2)}
OPERANDS = ["0", "2", "s", "x", "D", "B", "own_s", "own_x", "own_D", "own_B"]  # The last are NumPy's and SciPy's own.
BINARY = [
    *(f"{{}} {symbol} {{}}" for symbol in "+ - * / // % ** @ & | ^ << >> == != < <= > >=".split()), "divmod({}, {})",
    *(f"operator.{name}(copy({{}}), {{}})" for name in "iadd isub imul itruediv ipow imatmul".split()),
]
UNARY = [
    "-A", "+A", "~A", "abs(A)", "not A", "len(A)", "list(A)", "list(reversed(A))", "A[0]", "A[0, 1]", "1 in A",
    "int(A)", "float(A)", "complex(A)", "round(A)", "math.floor(A)", "math.trunc(A)", "range(A)", "max(A, B)", "any(A)",
    "operator.setitem(A, 0, 1)", "A == None", "own_B.multiply(A)", "own_B.dot(A)",
    "np.array(A)", "np.asarray([A, B])", "np.transpose(A, (0, 1))", "np.size(A, 0)", "np.add.reduce(A)",
    "own_B == D", "own_B != s", "own_B > s",
]


def plain(value):
    return value.toarray() if hasattr(value, "toarray") else value


def outcome(expression, kind=sp.csr_matrix, **names):
    """Whether it gives a value, which must be SciPy's."""
    inputs = {"A": kind(DENSE), "B": kind(np.eye(3)), **ARRAYS}

    def evaluate(values):
        own = {f"own_{name}": value.copy() for name, value in inputs.items()}
        helpers = {"np": np, "math": math, "operator": operator, "copy": lambda x: x.copy() if np.ndim(x) else x}
        return plain(eval(expression, {**helpers, **names, **own, **values}))

    def fn(**symbols):
        results.append(evaluate(symbols))
        return {"y": results[0] if isinstance(results[0], ls.Array) else 0}

    results = []
    try:
        graph = ls.trace(fn, **inputs)
    except ls.Invalid:
        return False
    got = ls.run_local(graph, inputs)["y"] if isinstance(results[0], ls.Array) else results[0]
    want = evaluate({name: value.copy() for name, value in inputs.items()})
    np.testing.assert_allclose(np.squeeze(got), np.squeeze(np.asarray(want)), err_msg=expression)
    return True


@pytest.mark.parametrize("kind", [sp.csr_matrix, sp.coo_array])
@pytest.mark.parametrize("form", BINARY)
def test_every_binary_operator(form, kind):
    for other in OPERANDS:
        if not (other == "0" and "/" in form.replace("truediv", "/")):
            outcome(form.format("A", other), kind)
        # NumPy would write into its array, and SciPy raises its own error for a power.
        if not ("operator" in form and other[-1] in "xD" or other == "own_B" and ("**" in form or "pow" in form)):
            outcome(form.format(other, "A"), kind)


@pytest.mark.parametrize("expression", UNARY)
def test_every_other_protocol(expression):
    outcome(expression)


@pytest.mark.parametrize("module", [np, np.linalg, np.fft])
def test_every_numpy_function(module, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    functions = {name: f for name, f in vars(module).items() if isinstance(f, np.ufunc | type(np.sum))}
    dispatched = {name: f for name, f in functions.items() if isinstance(f, np.ufunc) or hasattr(f, "_implementation")}
    assert len(dispatched) > 10
    for name, f in dispatched.items():
        if name in ("dot", "matmul", "multiply", "add", "subtract", "result_type", "common_type"):
            continue  # SciPy's own matrices give no number here. See below.
        for call in ("f(A)", "f(A, B)"):
            try:
                outcome(call, f=f)
            except (TypeError, ValueError):  # Then the call must be wrong for dense arrays too.
                with pytest.raises((TypeError, ValueError, IndexError)):
                    eval(call, {"f": f, "A": DENSE.copy(), "B": DENSE.copy()})


@pytest.mark.parametrize("expression", [
    "np.transpose(A)", "np.size(A)", "np.shape(A)", "np.ndim(A)", "np.real(A)", "np.imag(A)", "np.iscomplexobj(A)",
    "np.size(A, 0)", "np.size(A, axis=1)",
    "np.result_type(A, np.float32).itemsize", "np.dot(A, 2.0)", "own_x @ A", "own_s * A", "own_D - A", "own_B + A",
    "{A: 1}[A] if hasattr(A, 'with_data') else 1",
])
def test_what_has_a_value(expression):
    assert outcome(expression)


def test_dot_of_sparse_arrays_is_not_taken_for_their_product():
    square = DENSE @ DENSE.T
    np.testing.assert_allclose(run(lambda A: np.dot(A, A).toarray(), sp.csr_matrix(square)), square @ square)
    with pytest.raises(ls.Invalid, match="A @ B"):
        run(lambda A: np.dot(A, A).toarray(), sp.csr_array(square))


def test_numpys_functions_of_operators_mean_the_operators():
    def fn(A, x):
        return [np.dot(A, x), np.matmul(A, x), np.dot(A, ARRAYS["x"]), np.add(A, np.multiply(0, A)) @ x]

    np.testing.assert_array_equal(run(fn, sp.csr_matrix(DENSE), ARRAYS["x"]), [DENSE @ ARRAYS["x"]] * 4)


@pytest.mark.parametrize("expression", [
    "A.multiply(1 / A.sum(axis=1))", "A.multiply(np.sqrt(abs(A).sum(1)).astype('float32'))", "D / A.sum(1)",
    "A.multiply(A.sum(0).T)", "np.multiply(D, (A + D).sum(1))", "A.multiply(B @ A.sum(-1))", "(A + D) * D",
    "own_D * (D - A)", "(2 * (A + D)) ** 2", "(A + D).T * D", "A.sum(0) * D", "A.multiply((1j * A).sum(1) + 1)",
    "x / A.sum(1)", "A.sum(1) - A.diagonal()", "A.sum(0) + A.sum(1)", "np.maximum(x, D @ A.sum(1))",
    "A.sum(0).transpose() + D", "np.transpose(A.sum(0)) + D", "(A.sum(0) @ D).T + D",
    "A.sum(0).swapaxes(0, -1) + D", "np.moveaxis(A.sum(0), 0, -1) + D",
    "A.sum(1).ravel().T + D", "A.sum(1).flatten() * D", "A.sum(1).reshape(-1)[0]", "A.sum(1).squeeze()[1:]",
    "A.sum(0)[::-1]", "np.flip(A.sum(0), 0)", "np.flip(A.sum(0)).T + D", "np.roll(A.sum(0), 1)", "np.roll(A + D, 1)",
    "np.roll(A.sum(0), 1, -1).T + D", "np.sort(A.sum(1))", "A.sum(0).max(0)", "np.linalg.norm(A.sum(0), 1)",
    "np.diag(A.sum(1).ravel())", "A.sum(0).T @ A.sum(0)", "sum(A.sum(0))",
    "D - A.sum(1) @ A.sum(1).T", "np.dot(A.sum(1), A.sum(0))", "D / np.broadcast_to(A.sum(1), A.shape)",
    "np.inner(A.sum(0), A.sum(0)) + abs(1j * A.sum(0))[::-1]",
    "A.sum(0).reshape(1, -1) * D", "D * A.sum(1).reshape(-1, 1)", "A.sum(1).reshape(-1, 1).T * D", "((A + D) @ D) * D",
    "np.vstack([A.sum(0)] * 3) ** 2", "np.concatenate([A.sum(1), A.sum(1)]) + np.ones(6)", "((A + D) @ x)[::-1]",
    "(np.where(A.sum(0) > 0, 1, 2) * x).sum() + A.sum(0)[::-1]", "np.split(A.sum(0), 1)[0][0]", "sum(A + D)[0]",
    "A.sum(0)[np.argmin(x)]", "np.take(A.sum(0), 0, axis=0)", "(A + D).diagonal()[0]", "np.linalg.solve(D, A + D) * D",
    "(x / A.sum(1)[0]).max(0)", "(np.sqrt(A.sum(1)[0]) * x)[1:]", "(D / (x @ A.sum(1))) * D", "(x + sum(A.sum(1)))[0]",
    "(x / A.sum(1).max(0))[0]", "(x / np.take(A.sum(1), 0))[0]", "(x / A.sum(1)[0]).T + D",
])
def test_what_an_np_matrix_would_change_is_refused(expression):
    assert not outcome(expression) and (outcome(expression, sp.csr_array) or "sum" not in expression)


@pytest.mark.parametrize("expression", [
    "A.multiply(1 / A.sum(1).reshape(-1, 1))", "A.multiply(1 / A.sum(1).ravel())", "A.multiply(A.sum(0))",
    "A.multiply(A.sum(1).T)", "D / A.sum(0)", "2 * A.sum(1) + B.sum(1)", "np.multiply(A + D, D)", "(A + D) @ D * 2",
    "x @ A.sum(1)", "x / A.sum(1).ravel()", "x / A.sum(0)", "A.sum(1) + np.flip(A.sum(1)) + D @ A.sum(1)",
    "np.maximum(A.sum(1), np.ones_like(A.sum(1)))", "A.sum(1) + abs((1j * A).sum(1))", "x + np.cumsum(A.sum(1))",
    "A.sum(1).transpose() + D", "np.transpose(A.sum(1)) + D", "A.sum(0) @ D + D",
    "np.ravel(A.sum(1))[::-1] * D", "np.roll(np.ravel(A.sum(0)), 1)", "np.flip(A.sum(0))", "np.sort(A.sum(0))",
    "np.roll(A.sum(1), 1, 0)", "A.sum(1)[::-1]", "x[:, None] * A.sum(1).ravel()", "np.linalg.norm(A.sum(1), 1)",
    "A.sum(1).ravel() @ x", "np.cumsum(A.sum(1), 0) + A.sum(1)",
    "np.tile(A.sum(1), (2, 1))", "np.tile(A.sum(1), (1, 3)) + D", "np.tile(A.sum(1), 2)", "np.hstack([D, A.sum(1)])",
    "np.concatenate([A.sum(0), 2 * A.sum(0)])[-1]", "np.vstack([A.sum(1), B.sum(1)])[1]", "D / A.sum(1).reshape(-1, 1)",
    "np.where(A.sum(0) > 0, 1 / A.sum(0), 0) * D", "np.where(A + D > 2, D, 0) * D", "np.linalg.norm(A + D, axis=0)[0]",
    "A.sum(1).reshape(-1, 1) * A.sum(0).reshape(1, -1)", "np.hstack([A.sum(0), B.sum(0)]) + np.ones(6)",
    "np.round(A + D, 1) * D", "x / A.sum(1)[0]", "(x / A.sum(1)[0].max())[0]",
    "(x / A.sum(1).max())[0]", "A.sum(1) * A.sum(1)[0] + A.sum(1)", "np.column_stack([A.sum(0), B.sum(0)])",
])
def test_what_it_would_not_change_is_kept(expression):
    assert outcome(expression)


@pytest.mark.parametrize("fn", [
    lambda A, d, x: (d * x)[::-1], lambda A, d, x: (A @ (x / d))[0], lambda A, d, x: d[A.row],
    lambda A, d, x: A.toarray() * d, lambda A, d, x: np.roll(d ** -0.5, 1), lambda A, d, x: d[1] + x[:2],
    lambda A, d, x: ls.fori_loop(0, 3, lambda i, y: y + (x - A @ y) / d, x),
    lambda A, d, x: ls.solvers.gmres(A, x, M=lambda r: r / d)[0][::-1], lambda A, d, x: ls.diag(d) + ls.roll(d, 1),
    lambda A, d, x: A.toarray() / A.sum(1)[:, None],
    lambda A, d, x: d.reshape(-1, 1) * A.toarray(), lambda A, d, x: (A.toarray()[:, :2] / d.reshape(-1, 1)) ** 2,
])
def test_rows_are_vectors_where_scipy_has_no_value(fn):
    def program(A, x):
        return fn(A, A.sum(1).ravel(), x)

    np.testing.assert_array_equal(*(run(program, kind(DENSE), ARRAYS["x"]) for kind in (sp.csr_matrix, sp.csr_array)))


@pytest.mark.parametrize("fn", [
    lambda A, c, x: (x * c)[0], lambda A, c, x: (A / c).data[0], lambda A, c, x: x.at[0].add(c)[0],
    lambda A, c, x: (A @ (x / c))[0], lambda A, c, x: ls.random.uniform(ls.random.key(0), (3,), maxval=c)[0],
])
def test_one_of_the_sums_is_a_scalar_where_scipy_has_no_value(fn):
    def program(A, x):
        return fn(A, A.sum(1)[0], x)

    np.testing.assert_array_equal(*(run(program, kind(DENSE), ARRAYS["x"]) for kind in (sp.csr_matrix, sp.csr_array)))


def test_a_row_with_a_new_axis_only_spreads_over_an_array():
    A, D = sp.csr_matrix(DENSE), ARRAYS["D"]
    np.testing.assert_array_equal(run(lambda A, D: D / A.sum(0)[None, :], A, D), D / DENSE.sum(0))
    assert not outcome("A.sum(0)[None, :] * D") and not outcome("1 / A.sum(1)[:, None]")


def test_a_column_times_a_row_is_refused_even_where_rows_are_vectors():
    assert not outcome("A @ A.sum(0) + A.sum(1) @ A.sum(1).T")


@pytest.mark.parametrize("step", ["np.where(s > 0, s, 1) ** -0.5", "s ** -0.5", "s[A.row]"])
def test_a_row_times_a_matrix_is_refused_even_where_rows_are_vectors(step):
    def program(A, D, x):
        s = A.sum(0)
        return eval(step, {"np": np, "s": s, "A": A}).sum() + (2 * s) * D

    with pytest.raises(ls.Invalid, match="multiplies matrices"):
        run(program, sp.csr_matrix(DENSE), ARRAYS["D"], ARRAYS["x"])


def test_a_run_fails_if_computed_indices_pick_a_whole_row():
    with pytest.raises(ls.RunFailed, match="whole row"):
        run(lambda A, i: A.sum(0)[i], sp.csr_matrix(DENSE), np.array([0, -1]))


def test_a_product_takes_inputs_with_long_names():
    a, b = "a" * 130, "b" * 130
    inputs = {a: sp.csr_array(DENSE), b: ARRAYS["x"]}
    graph = ls.trace(lambda **named: named[a] @ named[b], **inputs)
    np.testing.assert_array_equal(ls.run_local(graph, inputs), DENSE @ ARRAYS["x"])


def test_such_results_serve_the_library_as_any_array_does():
    def fn(A, D):
        s, M = abs(A).sum(1), A + D
        return [
            ls.diag(s), ls.outer(s, s), ls.stack([s, s]), D.at[0].set(s), D.at[:, 1].add(s), ls.solve(M, s), M @ s,
            ls.solvers.gmres(M, s, s, M=ls.solvers.jacobi(M))[0], ls.solvers.lobpcg(M @ M.T, M[:, :1])[0], ls.tril(M),
            ls.softmax(M, 1), ls.var(M, 1), ls.linalg.det(M), ls.linalg.pinv(M), ls.linalg.lstsq(M, s)[0],
            ls.einsum("i,ij->j", s, M), ls.norm(M, axis=1), ls.logsumexp(M, 1), ls.linalg.inv(M), M.sum(1) @ D,
            ls.sum(D / s.reshape(-1, 1), 1) + D[0],
        ]

    for got, want in zip(*(run(fn, kind(DENSE), ARRAYS["D"]) for kind in (sp.csr_matrix, sp.csr_array))):
        np.testing.assert_array_equal(got, want)


@pytest.mark.parametrize("through", [
    lambda s, M: ls.fori_loop(0, 1, lambda i, x: x, s),
    lambda s, M: ls.fori_loop(0, 1, lambda i, x: s, ls.ones(3)),
    lambda s, M: ls.cond(M.sum() > 0, lambda: ls.ones(3), lambda: s),
    lambda s, M: s[::-1], lambda s, M: s[:], lambda s, M: s[np.array([2, 0, 1])], lambda s, M: M[:, 0],
    lambda s, M: M[::-1].sum(1),
])
def test_a_column_stays_one_through_loops_branches_and_subscripts(through):
    def scaled(A, D, shaped=lambda column: column):
        return D / shaped(through(abs(A).sum(1), A + D))

    D = np.arange(11.0, 20).reshape(3, 3)
    with pytest.raises(ls.Invalid, match="a column in SciPy's matrix classes"):
        ls.trace(scaled, A=sp.csr_matrix(DENSE), D=D)
    for shaped in (lambda column: column.reshape(-1, 1), lambda column: column.ravel()):
        got, want = (run(lambda A, D: scaled(A, D, shaped), kind(DENSE), D) for kind in (sp.csr_matrix, sp.csr_array))
        np.testing.assert_array_equal(got, want)


@pytest.mark.parametrize("name", ["asarray", "array"])
@pytest.mark.parametrize("fn", [
    lambda f, A, D: f(A + D) * D, lambda f, A, D: f(A + D, "float32") ** 2, lambda f, A, D: f(A.sum(0)) * D,
    lambda f, A, D: f(A.sum(1)).ravel()[::-1], lambda f, A, D: f(A + D)[0][0],
])
def test_asarray_gives_a_plain_array(name, fn):
    A, D = sp.csr_matrix(DENSE), ARRAYS["D"]
    np.testing.assert_array_equal(run(lambda A, D: fn(getattr(ls, name), A, D), A, D), fn(getattr(np, name), A, D))
    with pytest.raises(ls.Invalid, match="a column in SciPy's matrix classes"):
        run(lambda A, D: D / getattr(ls, name)(A.sum(1)), A, D)
