"""A traced function gives what it gives on NumPy's and SciPy's objects, or is refused."""

import collections
import contextlib

import numpy as np
import scipy.sparse
from issue_support import known_issue

import loomsplit as ls


def assert_same_or_refused(program, wanted=None, example=None, **inputs):
    wanted = program(**inputs) if wanted is None else wanted
    with contextlib.suppress(ls.Invalid, ls.RunFailed):
        found = ls.run_local(ls.trace(program, **(example or inputs)), inputs)
        np.testing.assert_array_equal(found, np.asarray(wanted), strict=True)


@known_issue
def test_trace_takes_a_record_of_another_class():
    Sum, Difference = (collections.namedtuple(name, "a b") for name in ("Sum", "Difference"))

    def program(pair):
        return pair.a + pair.b if isinstance(pair, Sum) else pair.a - pair.b

    assert_same_or_refused(program, example={"pair": Sum(3.0, 1.0)}, pair=Difference(3.0, 1.0))


@known_issue
def test_infinity_times_coo_repeats_is_not_nan():
    def inputs(second):
        return {"A": scipy.sparse.coo_matrix(([2.0, second], ([0, 0], [0, 0]))), "x": np.array([np.inf])}

    assert_same_or_refused(lambda A, x: np.reshape(A @ x, 1), example=inputs(1.0), **inputs(-1.0))


@known_issue
def test_infinity_times_dia_zero_is_not_nan():
    assert_same_or_refused(lambda A, x: A @ x, A=scipy.sparse.diags([[0.0, 1.0]], [0]), x=np.array([np.inf, 1]))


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
def test_lobpcg_fails_on_a_zero_among_the_largest_eigenvalues():
    rng = np.random.default_rng(0)
    for _ in range(4):
        B = rng.normal(size=(200, 2))
        inputs = {"A": B @ B.T, "X": rng.normal(size=(200, 3))}
        graph = ls.trace(lambda A, X: ls.solvers.lobpcg(A, X, maxiter=300, throw=False, return_info=True), **inputs)
        values, _, info = ls.run_local(graph, inputs)
        assert info.converged
        np.testing.assert_allclose(values, np.linalg.eigvalsh(inputs["A"])[:-4:-1], atol=1e-6)
