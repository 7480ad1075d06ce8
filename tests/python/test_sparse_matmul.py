"""Products of two sparse matrices against SciPy's."""

import numpy as np
import pytest
import scipy.sparse as sp
from numpy_oracle import run

import loomsplit as ls


def random_matrix(rng, shape, dtype):
    dense = rng.normal(size=shape) * 9 * (rng.random(shape) < rng.choice([0, 0.1, 0.2, 0.7]))
    return sp.csr_array(dense.astype(dtype)).asformat(rng.choice(["csr", "csc", "coo"]))


@pytest.mark.parametrize("seed", range(40))
def test_products_have_scipys_values(seed):
    rng = np.random.default_rng(seed)
    (m, k, n), dtype = rng.choice([1, 2, 7, 13, 31], 3), [np.float64, np.float32, np.int32, bool, complex][seed % 5]
    A, B, x = random_matrix(rng, (m, k), dtype), random_matrix(rng, (k, n), dtype), rng.normal(size=n)

    def fn(A, B):
        return (A @ B).toarray(), (B.T @ (A.T @ A) @ B) @ x

    for dense, applied in run(fn, A, B), run(lambda B: fn(A, B), B), run(lambda: fn(ls.csr_matrix(A), B)):
        np.testing.assert_array_equal(dense, fn(A, B)[0], strict=True)
        np.testing.assert_allclose(applied, fn(A, B)[1], atol=1e-5 * abs(applied).max())


LINE = sp.diags([1.0, 3.0, 2.0], [-1, 0, 1], (200, 200), "csr")


def test_the_entries_are_sorted_and_may_change_in_a_loop():
    def fn(A):
        C = ls.fori_loop(0, 3, lambda i, C: (A * (i + 1.0)) @ A, A @ A)
        return C.data, C.indices, C.indptr

    want = (3 * LINE @ LINE).sorted_indices()
    np.testing.assert_equal(run(fn, LINE), (want.data, want.indices, want.indptr))


def test_another_pattern_gives_its_own_product_or_says_that_it_has_no_room():
    graph = ls.trace(lambda A: (A.T @ A).toarray(), A=LINE)
    shuffled = LINE[np.random.default_rng(0).permutation(200)]
    np.testing.assert_equal(ls.run_local(graph, {"A": shuffled}), (shuffled.T @ shuffled).toarray())
    crowded = sp.csr_matrix((LINE.data, np.divmod(np.arange(LINE.nnz), 200)), LINE.shape)
    with pytest.raises(ls.RunFailed, match=r"has over \d+ terms; trace the graph with these"):
        ls.run_local(graph, {"A": crowded})
    blocks = sp.block_diag([np.ones((10, 10))] * 20, "csr")
    spread = sp.random(200, 200, blocks.nnz / 200**2, "csr", random_state=0)
    with pytest.raises(ls.RunFailed, match=r"has over \d+ entries; trace the graph with these"):
        ls.run_local(ls.trace(lambda A: (A @ A).diagonal(), A=blocks), {"A": spread})


def test_entries_that_cancel_are_not_passed_off_as_scipys():
    with pytest.raises(ls.RunFailed, match="some of them are zero"):
        run(lambda A: (A @ A).nnz, sp.csr_matrix([[1.0, 1], [1, -1]]))


def test_shapes_must_fit():
    with pytest.raises(ls.Invalid, match="can't multiply"):
        run(lambda A: A @ A, LINE[:5])
