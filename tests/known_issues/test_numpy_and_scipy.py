"""A traced function gives what it gives on NumPy's and SciPy's objects, or is refused."""

import collections
import contextlib

import numpy as np
import scipy.sparse
from issue_support import ENDLESS, known_issue, reach

import loomsplit as ls

MATRIX = scipy.sparse.csr_matrix([[1.0, 2, 0], [0, 3, 4], [5, 0, 6]])


def assert_same_or_refused(program, wanted=None, example=None, **inputs):
    wanted = program(**inputs) if wanted is None else wanted
    with contextlib.suppress(ls.Invalid, ls.RunFailed):
        found = ls.run_local(ls.trace(program, **(example or inputs)), inputs)
        np.testing.assert_array_equal(found, np.asarray(wanted), strict=True)


@known_issue
def test_vector_over_matrix_row_sums_stays_a_vector():
    assert_same_or_refused(lambda A, x: x / A.sum(1), A=MATRIX, x=np.ones(3))


@known_issue
def test_trace_takes_a_record_of_another_class():
    Sum, Difference = (collections.namedtuple(name, "a b") for name in ("Sum", "Difference"))

    def program(pair):
        return pair.a + pair.b if isinstance(pair, Sum) else pair.a - pair.b

    assert_same_or_refused(program, example={"pair": Sum(3.0, 1.0)}, pair=Difference(3.0, 1.0))


@known_issue
def test_update_of_a_scalar_where_misses_its_second_name():
    def program(x):
        first = second = np.where(x[0] > 0, x[0], 0.0)
        second += 1
        return first

    assert_same_or_refused(program, x=np.ones(2))


@known_issue
def test_integer_lil_quotients_are_not_truncated():
    assert_same_or_refused(lambda A: (A / 2).toarray(), A=MATRIX.astype(np.int64).tolil())


@known_issue
def test_infinity_times_coo_repeats_is_not_nan():
    def inputs(second):
        return {"A": scipy.sparse.coo_matrix(([2.0, second], ([0, 0], [0, 0]))), "x": np.array([np.inf])}

    assert_same_or_refused(lambda A, x: np.reshape(A @ x, 1), example=inputs(1.0), **inputs(-1.0))


@known_issue
def test_infinity_times_dia_zero_is_not_nan():
    assert_same_or_refused(lambda A, x: A @ x, A=scipy.sparse.diags([[0.0, 1.0]], [0]), x=np.array([np.inf, 1]))


@known_issue
def test_state_of_sparse_transpose_goes_by_columns():
    def program(A):
        return ls.fori_loop(0, ENDLESS, lambda i, M: M * ls.where(i < 0, 2.0, 1.0), A.T, name="time").sum()

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(ls.trace(program, A=MATRIX), {"A": MATRIX}, checkpoint_every=0.1)
        reach(lambda: job.status()["checkpoints"])
        job.cancel()
        assert job.state("time").value.tolist() == MATRIX.T.tocsr().data.tolist()


@known_issue
def test_malformed_matrix_fails_an_untaken_branch():
    def program(columns, is_taken):
        A = ls.csr_matrix((ls.ones(2), columns, ls.arange(3)), shape=(2, 2))
        return ls.fori_loop(0, 2, lambda _, x: ls.cond(is_taken, lambda: x + A.diagonal(), lambda: x), ls.ones(2))

    inputs, found = {"columns": np.array([0, 7]), "is_taken": False}, None
    with contextlib.suppress(ls.RunFailed):
        found = ls.run_local(ls.trace(program, **inputs), inputs).tolist()
    assert found == [1, 1]


@known_issue
def test_warm_start_of_a_local_class_with_another_closure_is_refused():
    def solve(x, tol, start=None):
        class State(collections.namedtuple("State", "x")):
            def goes_on(self):
                return self.x > tol

        return ls.while_loop(State.goes_on, lambda state: State(state.x / 2), start or State(x))

    found = None
    with contextlib.suppress(ls.Invalid):
        found = ls.run_local(ls.trace(lambda x: solve(x, 0.01, solve(x, 0.1)).x, x=1.0), {"x": 1.0})
    assert found == 1 / 128


@known_issue
def test_tolerance_below_the_rounding_of_a_penalty_row_is_not_met():
    def solve(A, b):
        return ls.solvers.cg(A, b, rtol=0, atol=1e-6, M=ls.solvers.jacobi(A), throw=False)[1]

    held = np.arange(300) % 3 == 0
    A = scipy.sparse.diags([-1, 2 + 1e16 * held, -1], [-1, 0, 1], (300, 300), "csr")
    inputs = {"A": A, "b": np.where(held, 1e16 * (20 + np.sin(np.arange(300))), 0.01)}
    assert ls.run_local(ls.trace(solve, **inputs), inputs).converged


@known_issue
def test_lil_update_misses_its_alias_if_csr_was_traced():
    def program(A):
        total = A
        total += A.T
        return A @ np.ones(3)

    assert_same_or_refused(program, program(MATRIX.tolil()), {"A": MATRIX}, A=MATRIX.tolil())


@known_issue
def test_float32_fit_of_large_fractions_loses_a_rank():
    times = np.arange(2018.25, 2023)
    inputs = {"a": np.vander(times, 3).astype("float32"), "b": np.float32((times - 2020) ** 2)}
    found = ls.run_local(ls.trace(lambda a, b: ls.linalg.lstsq(a, b)[2], **inputs), inputs)
    assert found == np.linalg.lstsq(inputs["a"], inputs["b"], rcond=None)[2]


@known_issue
def test_named_first_column_of_unreadable_numbers_is_dropped(tmp_path):
    (tmp_path / "table.csv").write_text("mass,count\n5kg,1\n7kg,2\n")
    with contextlib.suppress(ls.Invalid):
        assert ls.read_array(tmp_path / "table.csv").shape == (2, 2)


@known_issue
def test_empty_cell_of_a_single_column_passes_for_a_blank_line(tmp_path):
    (tmp_path / "table.csv").write_text("x\n1.5\n\n2.5\n")
    with contextlib.suppress(ls.Invalid):
        assert ls.read_array(tmp_path / "table.csv").shape == (3,)


@known_issue
def test_lobpcg_fails_on_a_zero_among_the_largest_eigenvalues():
    rng = np.random.default_rng(0)
    for _ in range(4):
        B = rng.normal(size=(200, 2))
        inputs = {"A": B @ B.T, "X": rng.normal(size=(200, 3))}
        graph = ls.trace(lambda A, X: ls.solvers.lobpcg(A, X, maxiter=300, throw=False, return_info=True), **inputs)
        values, _, info = ls.run_local(graph, inputs)
        assert info.converged
        np.testing.assert_allclose(values, np.linalg.eigvalsh(inputs["A"])[:-4:-1], atol=1e-6)
