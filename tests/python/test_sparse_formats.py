"""A graph that was traced with one format and is run with another gives SciPy's value for that one, or an error."""

import contextlib
import itertools

import numpy as np
import pytest
import scipy.io
import scipy.sparse as sp
from test_sparse_against_scipy import HELPERS, local

import loomsplit as ls
from loomsplit._cluster.sweep_cases import checked_cases

pytestmark = pytest.mark.filterwarnings("ignore")

ROWS, COLUMNS, DATA = [2, 0, 1, 0, 2, 1], [0, 2, 1, 0, 1, 0], [1.5, -2.5, 3.5, 0.75, -4.5, 6.0]
B = sp.csr_matrix(np.array([[0, 8.0, 8], [0, 0, 8], [0, 0, 8]]))


def compressed(format, rows, columns, data):
    """In the given order within each line."""
    lines, others = (rows, columns) if format == "csr" else (columns, rows)
    order = np.argsort(lines, kind="stable")
    arrays = np.take(data, order), np.take(others, order), np.searchsorted(np.sort(lines), range(4))
    return getattr(sp, f"{format}_matrix")(arrays, (3, 3))


def matrices():
    """Each is stored as six entries."""
    coo = sp.coo_matrix((DATA, (ROWS, COLUMNS)))
    twice = [0, *ROWS[1:]], COLUMNS, DATA
    return {
        **{format: coo.tocsr().asformat(format) for format in ("csr", "csc", "lil", "dok", "dia")},
        "bsr": sp.csr_matrix(np.array([[1.0, 2, 0], [3, 4, 0], [5, 6, 0]])).tobsr((3, 1)),
        "coo": coo, "coo by rows": coo.tocsr().tocoo(),
        **{f"unsorted {format}": compressed(format, ROWS, COLUMNS, DATA) for format in ("csr", "csc")},
        **{f"repeats in {format}": compressed(format, *twice) for format in ("csr", "csc")},
        "repeats in coo": sp.coo_matrix((DATA + [0.75], (ROWS + [0], COLUMNS + [0]))),
        "cancels in coo": sp.coo_matrix((DATA + [-1.5], (ROWS + [2], COLUMNS + [0]))),
        "full dia": sp.diags([[1.0, 2, 3], [4.0, 5], [6.0]], [0, -1, 2]),
        "dia with a zero": sp.diags([[1.0, 2, 3], [0.0, 5], [6.0]], [0, -1, 2]),
    }


def evaluate(expression, A):
    arrays = {"x": np.arange(1.0, 4), "D": np.arange(1.0, 10).reshape(3, 3)}
    return eval(expression, {**HELPERS, **arrays, "A": A, "B": B.copy()})


def answers(expression, give=lambda graph, A: {"A": A}):
    """The pairs of traced and later matrices that give a value. It must be SciPy's."""
    wanted, found = {}, set()
    for name, A in matrices().items():
        try:
            wanted[name] = evaluate(expression, A)
        except (AttributeError, TypeError):
            wanted[name] = None  # That format has no such name, or no numbers under it.
    later = matrices()
    for traced, example in later.items():
        try:
            graph = ls.trace(lambda A: {"y": evaluate(expression, A)}, A=example)
        except ls.Invalid:
            continue
        for name, A in later.items():
            try:
                got = ls.run_local(graph, give(graph, A))["y"]
            except (ls.Invalid, ls.RunFailed):
                continue
            found.add((traced, name))
            if wanted[name] is not None and np.asarray(wanted[name]).dtype != object:
                np.testing.assert_allclose(got, wanted[name], err_msg=f"traced with {traced}, run with {name}")
    return found


EXPRESSIONS = [
    "abs(A).toarray()", "A.power(2).toarray()", "A.astype(int).toarray()", "A.astype(bool).toarray()", "A.nnz",
    "(2 * A.T).nnz", "abs(A).nnz", "A.tocsr().nnz", "(A + B).nnz", "A.multiply(D).nnz", "A.astype('float32').nnz",
    "A.data", "A.indptr", "A.T.indices", "A.tocsr().data", "A.T.tocsr().data", "abs(A).data", "abs(A).tocsr().data",
    "(A + B).data", "(B + A).data", "(A.T + B).data", "(B + A.T).data", "(B.T + A).data", "(A + B + B).indices",
    "(abs(A) + B).data", "(A + A).tocsr().data", "(A.T.multiply(D) + B).data", "A.multiply(D).tocsr().data",
    "A.multiply(D).data", "A.T.multiply(D).data", "abs(A.multiply(D)).tocsr().data",
    "abs(A).sum() + A.data", "abs(A).sum() + A.nnz", "A.power(2).sum() + (2 * A).data", "abs(A.T).sum() + A.data",
    "abs(A.T).indices", "abs(A.T).data", "(A + A).data", "(A + A).nnz", "(A + B.T).indptr",
    "branched(A, 2 * A).nnz", "branched(A, A + A).nnz", "looped(lambda M: 2 * M, A).data", "looped(abs, A).nnz",
    "A.multiply(2).data", "A.multiply(2).nnz", "A.T.multiply(2).data", "A.T.multiply(2).nnz", "A.multiply(2).indices",
    "(A.multiply(2) + B).data", "A.multiply(2).T.data", "abs(A.multiply(2)).data",
]


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_any_format_for_any_other(expression):
    assert ("csr", "csr") in answers(expression)


@pytest.mark.parametrize("expression", ["A @ x", "abs(A) @ x", "(A + B).toarray()", "A.diagonal()", "A.T.tocsr() @ x"])
def test_values_take_every_matrix_of_as_many_entries(expression):
    names = set(matrices()) - {"dia"}
    assert answers(expression) >= {(traced, later) for traced in names for later in names}


@pytest.mark.parametrize("expression", ["A @ x", "A.nnz", "A.astype(int).toarray()", "(A + B).data", "(B + A.T).data"])
def test_a_file_is_held_to_the_same(expression, tmp_path):
    def from_file(graph, A):
        if A.format not in ("csr", "csc", "coo"):
            raise ls.Invalid("it has no file")
        if id(A) not in paths:
            sp.save_npz(paths.setdefault(id(A), tmp_path / f"{len(paths)}.npz"), A, compressed=False)
        return ls.read_inputs(graph, A=paths[id(A)])

    paths = {}
    assert ("csr", "csr") in answers(expression, from_file)


def test_a_dia_matrix_with_zeros_still_takes_its_nonzeros(tmp_path):
    def fn(A):
        return {"y": ls.solvers.gmres(A, x, M=ls.solvers.ilu(A), rtol=1e-12)[0], "z": A.tocsr().data}

    A, x = sp.diags([[0.0, 5], [1.0, 2, 3], [6.0]], [-1, 0, 2]), np.arange(1.0, 4)
    graph = ls.trace(fn, A=A)
    scipy.io.mmwrite(tmp_path / "A.mtx", A.tocsr())
    for inputs in ({"A": A}, {"A": A.tocsr()}, ls.read_inputs(graph, tmp_path / "A.mtx")):
        got = ls.run_local(graph, inputs)
        np.testing.assert_allclose(A @ got["y"], x)
        np.testing.assert_array_equal(got["z"], A.tocsr().data)


@pytest.mark.parametrize("closed_over", [False, True])
@pytest.mark.parametrize("use", [lambda A, x: A @ x, lambda A, x: x @ A, lambda A, x: (A * x[0]).toarray()])
def test_an_infinity_times_repeats_of_two_signs(closed_over, use):
    def product(data, x):
        A = sp.coo_matrix((data, ([0, 0, 1], [0, 0, 1])))
        return (local(lambda x: use(A, x), x=x) if closed_over else local(use, A=A, x=x)), use(A, x)

    np.testing.assert_array_equal(*product([2.0, 1, 1], np.array([np.inf, 1])))
    np.testing.assert_array_equal(*product([2.0, -1, 1], np.array([3.0, 1])))
    with pytest.raises(ls.RunFailed, match="another sign"):
        product([2.0, -1, 1], np.array([np.inf, 1]))


def test_the_advice_works_after_scipy_would_have_sorted_in_place():
    for name in ("coo", "unsorted csr", "unsorted csc", "repeats in coo"):
        A = matrices()[name]
        local(lambda A: abs(A.copy()).sum() + A.nnz, A=A)
        A.sum_duplicates()
        np.testing.assert_array_equal(local(lambda A: abs(A).sum() + A.data, A=A), abs(A).sum() + A.data)


@pytest.mark.parametrize("name", ["coo", "repeats in coo", "dia with a zero"])
def test_an_array_class_times_a_number_lists_scipys_entries(name):
    def listed(A):
        return {"nnz": (2 * A).nnz, **({"data": (A * 2).data} if name == "coo" else {})}

    A = getattr(sp, f"{matrices()[name].format}_array")(matrices()[name])
    np.testing.assert_equal(local(listed, A=A), listed(A))


@pytest.mark.parametrize("format, update", [
    ("lil", "K = A; K += A.T"), ("lil", "K = A; K -= A.T"), ("csc", "K = A.T.tocsr(); K *= 2"),
])
def test_an_update_that_scipy_makes_in_place_refuses_the_old_name(format, update):
    def product(A, name):
        exec(update, names := {"A": A})
        return names[name] @ np.ones(3)

    A = matrices()[format]
    np.testing.assert_allclose(local(lambda A: product(A, "K"), A=A), product(A.copy(), "K"))
    with pytest.raises(ls.Invalid, match="would change this"):
        ls.trace(lambda A: product(A, "A"), A=A)


@pytest.mark.parametrize("format, rows", [
    ("dia", lambda A: A.T.tocsr()), ("dia", lambda A: A.T.tocsr() * 2), ("dia", lambda A: A.T.multiply(2)),
    ("lil", lambda A: A * 0),
])
def test_one_more_tocsr_lists_scipys_entries_or_is_refused(format, rows):
    def entries(A):
        return rows(A).tocsr().data

    A = sp.csr_matrix([[2.0, -1, 0], [-3, 4, -5], [0, -6, 7]])
    assert local(entries, A=A).tolist() == entries(A).tolist()
    with contextlib.suppress(ls.Invalid, ls.RunFailed):
        assert local(entries, A=A.asformat(format)).tolist() == entries(A.asformat(format)).tolist()


def test_a_dia_matrix_whose_entries_became_zero_has_no_count():
    def count(A, c):
        return (A * c).tocsr().nnz

    A = matrices()["dia with a zero"]
    assert local(count, A=A, c=2.0) == count(A, 2.0)
    with pytest.raises(ls.RunFailed, match="became zero"):
        local(count, A=A, c=0.0)


@pytest.mark.parametrize("dtype", [int, float])
@pytest.mark.parametrize("statements", [
    "R = A / 2", "R = (A + A.T) / 2", "R = -A / 2", "R = abs(A) / 2", "A *= 0.5; R = A", "A /= 2; R = A",
    "A += A.tocsr() * 0.5; R = A", "K = A; K += A.T; R = A", "K = A.tocsr(); K *= 2; R = A",
    "K = A.tocsr(); A *= 2; R = K", "K = A.T.tocsr(); K *= 2; R = A", "R = (A * zero).tocsr().data", "R = (A * 0).nnz",
    "A *= zero; R = A.tocsr().nnz",
])
def test_what_only_some_formats_truncate_share_or_drop(statements, dtype):
    def program(A, zero):
        exec(statements, names := {"A": A, "zero": zero})
        return {"y": names["R"].toarray() if hasattr(names["R"], "toarray") else names["R"]}

    def inputs(format):
        return {"A": sp.csr_matrix([[1, 2, 0], [0, 3, 4], [5, 0, 7]], dtype=dtype).asformat(format), "zero": 0}

    formats, answered = ["csr", "csc", "coo", "lil", "dok", "dia"], set()
    for traced, later in itertools.product(formats, formats):
        with contextlib.suppress(ls.Invalid, ls.RunFailed, TypeError):  # The last is SciPy's refusal to cast.
            got = ls.run_local(ls.trace(program, **inputs(traced)), inputs(later))
            answered.add(later)
            np.testing.assert_array_equal(got["y"], program(**inputs(later))["y"], f"{traced}, then {later}")
    assert "coo" in answered


STENCIL, SPIKE = sp.diags([[1.0, 0], [2.0, 3, 4], [5.0, 0]], [-1, 0, 1]), np.array([1, 2, np.inf])


@pytest.mark.parametrize("program", [
    lambda A, x: A @ x, lambda A, x: x @ A, lambda A, x: (-2 * abs(A).T) @ x, lambda A, x: (A * x[2]).toarray(),
    lambda A, x: A @ (x[:, None] * np.ones(2)), lambda A, x: A @ x[:, None], lambda A, x: STENCIL @ x,
    lambda A, x: x @ STENCIL, lambda A, x: STENCIL @ (x[:, None] * np.ones(2)),
    lambda A, x: A.tocsr() @ x, lambda A, x: (A + B) @ x,
])
def test_an_infinity_meets_a_dia_matrixs_zeros_as_in_scipy(program):
    graph = ls.Graph.from_bytes(ls.trace(program, A=STENCIL, x=SPIKE).to_bytes())
    for A in (STENCIL, STENCIL.tocsr(), sp.diags([[0.0, 1], [2.0, 3, 0], [5.0, 6]], [-1, 0, 1])):
        np.testing.assert_array_equal(ls.run_local(graph, {"A": A, "x": SPIKE}), program(A, SPIKE))


@pytest.mark.parametrize("traced", [STENCIL, STENCIL.tocsr()])
def test_a_dia_matrixs_zeros_have_no_negative_power(traced):
    with pytest.raises((ls.Invalid, ls.RunFailed), match="zero"):
        ls.run_local(ls.trace(lambda A: A.power(-1.0).tocsr().toarray(), A=traced), {"A": STENCIL})


REPEATS = sp.coo_matrix(([5.0, -1, 2, 3, 4, 1, 6], ([2, 2, 0, 1, 0, 1, 2], [2, 2, 0, 1, 1, 0, 0])))


@pytest.mark.parametrize("A", [STENCIL, REPEATS])
@pytest.mark.parametrize("product", [
    lambda A, x: A @ x, lambda A, x: x @ A, lambda A, x: -A.T @ x, lambda A, x: x @ A.T + A.tocsr() @ np.ones(3),
])
def test_a_graph_without_checks_refuses_a_matrix_that_would_lose_what_an_infinity_meets(A, product):
    graph = ls.Graph.from_bytes(ls.trace(product, A=A.tocsr(), x=SPIKE).to_bytes())
    assert "check" not in str(graph)
    with pytest.raises(ls.Invalid, match="would not give SciPy's result"):
        ls.run_local(graph, {"A": A, "x": SPIKE})
    with pytest.raises(ls.Invalid, match="case 1: the input 'A'"):
        checked_cases(None, graph, {"x": SPIKE}, [{"A": A.tocsr()}, {"A": A}])
    np.testing.assert_array_equal(ls.run_local(graph, {"A": A.tocsr(), "x": SPIKE}), product(A.tocsr(), SPIKE))


@pytest.mark.parametrize("A", [STENCIL, REPEATS])
def test_an_infinity_in_the_cluster_that_meets_what_a_matrix_loses_is_an_error(cluster, A):
    def program(A, x):
        return ls.fori_loop(0, 2, lambda _, y: A @ y + A.tocsr() @ np.ones(3), x)

    earlier = cluster.submit(ls.trace(lambda x: +x, x=SPIKE), {"x": SPIKE})
    graph = ls.trace(program, A=A, x=SPIKE)
    for x in cluster.upload(SPIKE), earlier.output("result"):
        with pytest.raises(ls.Invalid, match="would not give SciPy's result"):
            cluster.submit(ls.trace(program, A=A.tocsr(), x=SPIKE), {"A": A, "x": x})
        with pytest.raises(ls.RunFailed, match="an infinity"):
            cluster.submit(graph, {"A": A, "x": x}).result()
    found = cluster.submit(graph, {"A": A, "x": cluster.upload(np.zeros(3))}).result()
    np.testing.assert_array_equal(found, A @ (A @ np.ones(3) + 1))


@pytest.mark.parametrize("program", [
    lambda A, x: A @ np.where(np.isfinite(x), x, 0), lambda A, x: A.tocsr() @ x,
    lambda A, x: np.minimum(A @ (np.ones(3) + np.isnan(x)), x),
    lambda A, x: ls.cond(np.isfinite(x).all(), lambda: A @ x, lambda: x),
])
@pytest.mark.parametrize("A", [STENCIL, REPEATS])
def test_an_infinity_that_meets_no_lost_entry_is_taken(A, program):
    graph = ls.trace(program, A=A, x=SPIKE)
    np.testing.assert_array_equal(*(ls.run_local(graph, {"A": each, "x": SPIKE}) for each in (A, A.tocsr())))


@pytest.mark.parametrize("A", [STENCIL, REPEATS])
def test_a_solver_takes_any_such_matrix(A):
    graph = ls.trace(lambda A, b: ls.solvers.gmres(A, b, rtol=1e-9)[0], A=A.tocsr(), b=np.ones(3))
    np.testing.assert_allclose(A @ ls.run_local(graph, {"A": A, "b": np.ones(3)}), 1)


def test_a_file_is_refused_for_repeats_only_if_they_have_two_signs(tmp_path):
    graph, path = ls.trace(lambda A, x: A @ x, A=REPEATS.tocsr(), x=SPIKE), tmp_path / "A.mtx"
    scipy.io.mmwrite(path, REPEATS)
    with pytest.raises(ls.Invalid, match="sum_duplicates"):
        ls.read_inputs(graph, path)
    scipy.io.mmwrite(path, positive := sp.coo_matrix((abs(REPEATS.data), (REPEATS.row, REPEATS.col))))
    np.testing.assert_array_equal(ls.run_local(graph, {**ls.read_inputs(graph, path), "x": SPIKE}), positive @ SPIKE)
