"""A traced function gives what it gives on NumPy's and SciPy's objects, or is refused."""

import contextlib

import numpy as np
import pytest
import scipy.sparse
from issue_support import ENDLESS, known_issue, reach

import loomsplit as ls


def assert_same_or_refused(program, example=None, **inputs):
    wanted = program(**inputs)
    with contextlib.suppress(ls.Invalid, ls.RunFailed):
        found = ls.run_local(ls.trace(program, **(example or inputs)), inputs)
        np.testing.assert_array_equal(found, np.asarray(wanted), strict=True)


@known_issue
def test_a_computed_infinity_times_coo_repeats_is_not_nan():
    def inputs(second):
        return {"A": scipy.sparse.coo_matrix(([2.0, second], ([0, 0], [0, 0]))), "x": np.array([np.inf])}

    assert_same_or_refused(lambda A, x: np.reshape(A @ (2 * x), 1), example=inputs(1.0), **inputs(-1.0))


@known_issue
def test_a_computed_infinity_times_dia_zero_is_not_nan():
    A, x = scipy.sparse.diags([[0.0, 1.0]], [0]), np.array([np.inf, 1])
    assert_same_or_refused(lambda A, x: A @ (2 * x), example={"A": A.tocsr(), "x": x}, A=A, x=x)


@known_issue
def test_header_of_an_unnamed_series_of_integers_passes_for_a_value(tmp_path):
    (tmp_path / "table.csv").write_text("0\n7\n4\n")
    with contextlib.suppress(ls.Invalid):
        assert ls.read_array(tmp_path / "table.csv").tolist() == [7, 4]


@known_issue
@pytest.mark.parametrize("make", [ls.solvers.ssor, ls.solvers.ilu])
def test_a_complex_matrix_has_no_ssor_or_ilu(make):
    inputs, x = {"A": scipy.sparse.diags([1j, 4, -1j], [-1, 0, 1], (5, 5), "csr"), "b": np.ones(5, complex)}, None
    with contextlib.suppress(ls.Invalid):
        x = ls.run_local(ls.trace(lambda A, b: ls.solvers.gmres(A, b, M=make(A), rtol=1e-9)[0], **inputs), inputs)
    assert x is not None and np.allclose(inputs["A"] @ x, 1)


@known_issue
def test_state_lacks_a_transpose_whose_indices_are_computed():
    def program(A):
        start = ls.csr_matrix((A.data, A.indices + 0 * A.indices[0], A.indptr), A.shape).T
        return ls.fori_loop(0, ENDLESS, lambda i, M: M * ls.where(i < 0, 2.0, 1.0), start, name="steps") @ ls.ones(2)

    A = scipy.sparse.csr_matrix([[1.0, 2], [3, 4]])
    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(ls.trace(program, A=A), {"A": A}, checkpoint_every=0.02)
        reach(lambda: job.status()["checkpoints"])
        job.cancel()
        job.wait()
        assert np.array_equal(job.state("steps").value, [1, 3, 2, 4])


@known_issue
def test_complex_numbers_have_no_multiply_at_indices():
    z, found = np.array([1j, 2]), None
    with contextlib.suppress(ls.Invalid):
        found = ls.run_local(ls.trace(lambda z: z.at[[0, 1]].multiply(2), z=z), {"z": z}).tolist()
    assert found == [2j, 4]


@known_issue
def test_a_new_axis_gives_a_matrixs_sums_two_axes_for_three():
    matrix = scipy.sparse.csr_matrix([[1.0, 2], [3, 4]])
    assert_same_or_refused(lambda A, x: np.expand_dims(A.sum(0), 1) + x, A=matrix, x=np.arange(2.0))


@known_issue
def test_header_without_the_indexs_name_passes_for_one_with_it(tmp_path):
    (tmp_path / "table.txt").write_text("x note\n0 1.5 \n1 2.5 \n")  # to_csv(sep=" ", index_label=False)
    with contextlib.suppress(ls.Invalid):
        assert ls.read_columns(tmp_path / "table.txt")["x"].tolist() == [1.5, 2.5]


@known_issue
@pytest.mark.parametrize("text, columns", [
    ("var   x     y\n0   1.5  10.5\n1   2.5  20.5\n", 2),  # rename_axis(columns="var").to_string()
    ("x y z\n1.5 10.5 \n2.5 20.5 \n", 3),  # to_csv(sep=" ", index=False), with only NaN for z
])
def test_table_with_spaces_and_no_shape_has_the_frames_columns(tmp_path, text, columns):
    (tmp_path / "table.txt").write_text(text)
    with contextlib.suppress(ls.Invalid):
        assert ls.read_array(tmp_path / "table.txt").shape == (2, columns)


@known_issue
@pytest.mark.parametrize("text", [
    "x y\n1 1.5 10.5\n2 2.5 20.5\n",  # R's write.table(quote=FALSE)
    " x y\n1.5  10.5\n2.5  20.5\n",
    "element    x   y   z\nH  1.500 0.200 0.300\nO  2.500 1.200 1.300\n",
])
def test_sound_table_with_spaces_gives_its_columns_by_name(tmp_path, text):
    (tmp_path / "table.txt").write_text(text)
    assert ls.read_columns(tmp_path / "table.txt")["x"].tolist() == [1.5, 2.5]


def read_x(path, text):
    path.write_text(text)
    return ls.read_inputs(ls.trace(lambda x: x, x=np.zeros(2)), x=path)["x"].tolist()


@known_issue
def test_empty_cell_under_names_that_are_flush_left_moves_no_column(tmp_path):
    with pytest.raises(ls.Invalid):
        read_x(tmp_path / "table.txt", "x      y      note\n       10.5   run 1\n       20.5   run 2\n")


@known_issue
@pytest.mark.parametrize("text", [
    "t x\nx m\n0.5 10\n1.5 20\n",
    "# t,x\n# x,m\n0.5,10\n1.5,20\n",
    "# x y\n10,7\n20,25\n",  # savetxt(header="x y", delimiter=",", fmt="%d")
])
def test_second_header_or_one_with_another_delimiter_gives_the_named_column(tmp_path, text):
    with contextlib.suppress(ls.Invalid):
        assert read_x(tmp_path / "table.txt", text) == [10, 20]


@known_issue
@pytest.mark.parametrize("text", [
    "# x, y, name\n10.0,1.5,run 1\n20.0,2.5,run 2\n",
    "   x [deg C]   name\n0         10  run 1\n1         20  run 2\n",
    "Results\n# y,x\n487,10\n909,20\n",
])
def test_spaces_in_cells_or_a_title_move_no_column(tmp_path, text):
    with contextlib.suppress(ls.Invalid):
        assert read_x(tmp_path / "table.txt", text) == [10, 20]


@known_issue
@pytest.mark.parametrize("text", [
    "Time,x,y\n10:00,1.5,10.5,\n10:01,2.5,20.5,\n",
    "x values\n 1.5\n 2.5\n",
    " Solution vector x\n   1.5000\n   2.5000\n",
    " x kind ok\n0 1.5 a yes\n1 2.5 b no\n",
    "         x         y\n  1.50      0.15E+02\n  2.50      0.25E+02\n",
])
def test_sound_table_feeds_its_input(tmp_path, text):
    assert read_x(tmp_path / "table.txt", text) == [1.5, 2.5]


@known_issue
def test_indented_index_beside_an_empty_column_gets_no_name(tmp_path):
    (tmp_path / "table.txt").write_text("         x  y\n  0.5  1.5\n  1.0  2.5\n")
    with contextlib.suppress(ls.Invalid):
        assert ls.read_columns(tmp_path / "table.txt")["x"].tolist() == [1.5, 2.5]
