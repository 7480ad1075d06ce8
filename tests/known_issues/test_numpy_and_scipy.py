"""A traced function gives what it gives on NumPy's and SciPy's objects, or is refused."""

import contextlib

import numpy as np
import scipy.sparse
from issue_support import known_issue

import loomsplit as ls


def assert_same_or_refused(program, example=None, **inputs):
    wanted = program(**inputs)
    with contextlib.suppress(ls.Invalid, ls.RunFailed):
        found = ls.run_local(ls.trace(program, **(example or inputs)), inputs)
        np.testing.assert_array_equal(found, np.asarray(wanted), strict=True)


@known_issue
def test_infinity_times_coo_repeats_is_not_nan():
    def inputs(second):
        return {"A": scipy.sparse.coo_matrix(([2.0, second], ([0, 0], [0, 0]))), "x": np.array([np.inf])}

    assert_same_or_refused(lambda A, x: np.reshape(A @ x, 1), example=inputs(1.0), **inputs(-1.0))


@known_issue
def test_infinity_times_dia_zero_is_not_nan():
    A, x = scipy.sparse.diags([[0.0, 1.0]], [0]), np.array([np.inf, 1])
    assert_same_or_refused(lambda A, x: A @ x, example={"A": A.tocsr(), "x": x}, A=A, x=x)


@known_issue
def test_header_of_an_unnamed_series_of_integers_passes_for_a_value(tmp_path):
    (tmp_path / "table.csv").write_text("0\n7\n4\n")
    with contextlib.suppress(ls.Invalid):
        assert ls.read_array(tmp_path / "table.csv").tolist() == [7, 4]
