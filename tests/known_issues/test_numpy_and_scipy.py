"""A traced function gives what it gives on NumPy's and SciPy's objects, or is refused."""

import contextlib

import numpy as np
import pytest
import scipy.sparse
from issue_support import ENDLESS, known_issue, reach

import loomsplit as ls


@known_issue
@pytest.mark.parametrize("make", [ls.solvers.ssor, ls.solvers.ilu])
def test_a_complex_matrix_has_no_ssor_or_ilu(make):
    inputs, x = {"A": scipy.sparse.diags([1j, 4, -1j], [-1, 0, 1], (5, 5), "csr"), "b": np.ones(5, complex)}, None
    with contextlib.suppress(ls.Invalid):
        x = ls.run_local(ls.trace(lambda A, b: ls.solvers.gmres(A, b, M=make(A), rtol=1e-9)[0], **inputs), inputs)
    assert x is not None and np.allclose(inputs["A"] @ x, 1)


@known_issue
@pytest.mark.parametrize("solver", [ls.solvers.cg, ls.solvers.gmres, ls.solvers.bicgstab, ls.solvers.minres])
def test_a_huge_null_vector_in_a_good_guess_keeps_a_singular_system_unsolved(solver):
    A = scipy.sparse.diags([-1.0, np.r_[1, np.full(18, 2.0), 1], -1.0], [-1, 0, 1], (20, 20), "csr")
    x = np.sin(np.arange(20))
    inputs = {"A": A, "b": A @ x, "x0": x + 1e12}
    graph = ls.trace(lambda A, b, x0: solver(A, b, x0, rtol=1e-8, throw=False)[1].converged, **inputs)
    assert ls.run_local(graph, inputs)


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
@pytest.mark.parametrize("use, form", [(lambda A, x: A @ x, "dia"), (lambda A, x: A.data * 2, "csc")])
def test_a_graph_refuses_another_format_with_as_many_entries(use, form):
    A, x, found = scipy.sparse.diags([[0.0, 1], [2.0, 3, 4], [5.0, 6]], [-1, 0, 1], format=form), np.ones(3), None
    graph = ls.trace(use, A=A.tocsr(), x=x)
    with contextlib.suppress(ls.Invalid):
        found = ls.run_local(graph, {"A": A, "x": x})
    assert np.array_equal(found, use(A, x))


@known_issue
def test_complex_numbers_have_no_multiply_at_indices():
    z, found = np.array([1j, 2]), None
    with contextlib.suppress(ls.Invalid):
        found = ls.run_local(ls.trace(lambda z: z.at[[0, 1]].multiply(2), z=z), {"z": z}).tolist()
    assert found == [2j, 4]
