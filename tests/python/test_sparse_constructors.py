"""`ls.sparse` and subscripts, against SciPy. Each use gives its value, or an error where that is allowed."""

import contextlib

import numpy as np
import pytest
import scipy.sparse as sp

import loomsplit as ls

pytestmark = pytest.mark.filterwarnings("ignore")

ROWS, COLUMNS = np.array([4, 0, 0, 2, 3, 1]), np.array([1, 3, 2, 2, 0, 4])
CONSTANT = sp.random(5, 5, 0.5, "csr", random_state=7)
NAMES = {"np": np, "sp": sp, "rows": ROWS, "columns": COLUMNS, "C": CONSTANT, "mask": np.arange(5) % 2 == 0}
BUILT = [
    "S.eye(5)", "S.eye(4, 5, 1, dtype=int, format='csr')", "S.eye(5) * v[0]", "S.diags([1, -2, 1], [-1, 0, 1], (5, 5))",
    "S.diags(v)", "S.diags(v[:3], -2)", "S.diags([v], [0], format='csr')", "S.diags(v.astype('float32'))",
    "S.diags([v[1:], 2 * v, -1], [-1, 0, 2], (5, 5))", "S.diags([v[0], v[1]], [1, 0], (4, 5), 'csc')",
    "S.diags(v[:2], [0, 1], (5, 5), 'coo')", "S.diags(D[:2], [0, 1], (5, 6))", "S.diags(i, dtype='complex128')",
    "S.diags([v[0], v[1], 3])", "S.diags(i)", "A + S.diags(v)", "S.diags(v) @ A @ S.diags(v)", "S.diags(v * (v > 0))",
    "S.coo_matrix((w, (rows, columns)))", "S.coo_matrix((w, (rows, columns)), (5, 7)).tocsr()",
    "S.coo_matrix((w, (rows % 2, columns % 2)), (5, 5))", "S.coo_matrix((w, (rows % 2, columns % 2))).tocsr()",
    "S.coo_matrix((v, (i, i[::-1])), shape=(5, 5))", "S.coo_matrix((v, (i % 2, i * 0)), (3, 5), 'float32').tocsr()",
    "S.coo_matrix((np.ones(5), (i, columns[:5])), (5, 5))", "S.coo_matrix((v[:0], ([], [])), (2, 2))",
    "S.coo_matrix(A)", "S.coo_matrix(C)", "S.coo_matrix(D * (D > 0))", "S.coo_matrix((3, 4))",
    "S.bmat([[A, C], [C.T, None]])", "S.bmat([[A, A.T], [None, -A]], 'csr')", "S.bmat([[A], [S.diags(v)]], 'csc')",
    "S.bmat([[A + C, v[:, None]], [v[None], None]])", "S.bmat([[C, None], [None, C * v[0]]], 'csr', 'float32')",
    "S.bmat([[A, np.ones((5, 2))], [None, S.eye(2, dtype=int)]], format='csr')",
    "S.bmat([[S.coo_matrix((v, (i, i * 0)), (5, 5)), A]])", "S.bmat([[A, A], [A, None]], 'csr')[rows][:, columns]",
]
SUBSCRIPTS = [
    "[rows]", "[:, columns]", "[rows][:, columns]", "[[3, 1]][:, [4, 0, 1]]", "[mask][:, ~mask]", "[1:4, ::2]",
    "[::-1]", "[[-1, 0], :]", "[np.ix_([0, 2], [3, 1])]", "[rows[:, None], columns]", "[2:2]", "[:, []]", "[:]",
    "[i]", "[:, i]", "[i[:3] - 5][:, i[1:]]",
]
SELECTED = [f"{matrix}{key}" for matrix in ("A.tocsr()", "A.tocsr().T", "(C * v[0])", "(A - C).tocsr()")
            for key in SUBSCRIPTS]
USES = {
    "dense": lambda M: M.toarray(), "product": lambda M: M @ np.arange(M.shape[1]),
    "transposed": lambda M: M.T @ np.arange(M.shape[0]), "sum": lambda M: (M + M).toarray(),
    "magnitudes": lambda M: abs(M).toarray(),
}
MAY_BE_REFUSED = {
    "infinity": lambda M: M @ np.full(M.shape[1], np.inf), "nnz": lambda M: M.nnz, "data": lambda M: M.data,
    "csr": lambda M: (M.tocsr().data, M.tocsr().indices, M.tocsr().indptr),
}


def inputs(seed, format="csr"):
    rng = np.random.default_rng(seed)
    A = sp.random(5, 5, 0.5, format, random_state=seed)
    return {"A": A, "v": rng.normal(size=5), "w": rng.normal(size=6), "D": rng.normal(size=(5, 5)),
            "i": rng.permutation(5)}


def assert_as_scipy(expression, use, format="csr", seeds=(0, 1)):
    def evaluate(module, values):
        return use(eval(expression, {"S": module, **NAMES, **values}))

    graph = ls.trace(lambda **values: {"y": evaluate(ls.sparse, values)}, **inputs(0, format))
    for seed in seeds:
        got, want = ls.run_local(graph, inputs(seed, format))["y"], evaluate(sp, inputs(seed, format))
        for one, other in zip(got, want) if isinstance(want, tuple) else [(got, want)]:
            assert np.shape(one) == np.shape(other) and (one.dtype == np.asarray(other).dtype or one.dtype.kind == "i")
            np.testing.assert_allclose(one, other, rtol=1e-6, atol=1e-12)


@pytest.mark.parametrize("expression", BUILT + SELECTED)
def test_a_matrix_is_scipys(expression):
    for use in USES.values():
        assert_as_scipy(expression, use)
    for format in ("csr", "csc", "coo"):
        for use in MAY_BE_REFUSED.values():
            with contextlib.suppress(ls.Invalid, ls.RunFailed):
                assert_as_scipy(expression, use, format)


@pytest.mark.parametrize("format", ["csc", "lil"])
@pytest.mark.parametrize("key", SUBSCRIPTS[:6])
def test_other_formats_take_subscripts(format, key):
    assert_as_scipy(f"A{key}", USES["dense"], format)
    with contextlib.suppress(ls.Invalid):
        assert_as_scipy(f"A{key}", MAY_BE_REFUSED["csr"], format)


@pytest.mark.parametrize("expression", [
    "S.diags(v, format='csr')", "S.coo_matrix((w, (rows, columns)))", "S.bmat([[A, C], [A.T, None]], 'csr')",
    "S.coo_matrix((w, (rows % 2, columns % 2))).tocsr()", "A[rows][:, [3, 0]]", "(C * v[0])[mask]",
    "A.T.tocsr()[[0, 3]][:, [1, 2]]",
])
def test_entries_have_scipys_order(expression):
    for use in ("nnz", "data", "csr"):
        assert_as_scipy(expression, MAY_BE_REFUSED[use], seeds=[0])


@pytest.mark.parametrize("dtype, entry", [("bool", True), ("int8", 100)])
def test_bmat_refuses_repeats_whose_sum_its_dtype_cannot_hold(dtype, entry):
    def matrix(columns):
        return sp.csr_matrix((np.full(2, entry, dtype), columns, [0, 2]), (1, 2))

    graph = ls.trace(lambda A: ls.sparse.bmat([[A, None], [None, A]], "csr") @ np.ones(4), A=matrix([0, 1]))
    assert ls.run_local(graph, {"A": matrix([1, 0])}).tolist() == [2 * entry] * 2
    with pytest.raises(ls.RunFailed, match="sum_duplicates"):
        ls.run_local(graph, {"A": matrix([1, 1])})


@pytest.mark.parametrize("expression, error, cause", [
    ("A[0]", ls.InvalidType, "vector of integers"), ("A[rows, columns]", ls.InvalidType, r"A\[rows\]\[:, columns\]"),
    ("A[[5]]", ls.InvalidIndex, "axis of 5"), ("A[mask[1:]]", ls.InvalidIndex, "mask of 4"),
    ("A[v > 0]", ls.InvalidType, "traced mask"), ("A[v]", ls.InvalidType, "integers"),
    ("A[i[0]:]", ls.InvalidType, "constant bounds"), ("A[i + 1]", ls.RunFailed, "out of range"),
    ("S.bmat([[C[[0]]], [0 * C[[0]]], [np.ones((1, 5))]], 'csr')[i[:3] * 0 + 2]", ls.RunFailed, "have over"),
    ("S.diags([v, v], [0, 1], (7, 7))", ls.Invalid, "ls.sparse.diags: .*length"),
    ("S.diags(v[0])", ls.InvalidType, "eye"), ("S.diags(v, format='lil')", ls.Invalid, "'csr', 'csc' or 'coo'"),
    ("S.coo_matrix((v, (i, i)))", ls.Invalid, "need a shape"), ("S.coo_matrix((w, (i, i)))", ls.Invalid, "one length"),
    ("S.coo_matrix((v, (i, i)), (4, 5))", ls.RunFailed, "out of range"),
    ("S.coo_matrix((w, (rows, columns)), (2, 2))", ls.Invalid, "exceeds"),
    ("S.coo_matrix((v, (v, i)), (5, 5))", ls.InvalidType, "integers"),
    ("S.coo_matrix((np.full(5, 99, 'int8'), (i * 0, i * 0)), (1, 1))", ls.RunFailed, "more than int8 holds"),
    ("S.bmat([[A, S.eye(4)]])", ls.Invalid, r"row 0 have different sizes, \[4, 5\]"),
    ("sp.bmat([[A, A]])", ls.InvalidType, "call ls.sparse.bmat"),
    ("S.bmat([A, A])", ls.Invalid, "lists of blocks"), ("S.bmat([[None]])", ls.Invalid, "isn't None"),
])
def test_a_mistake_is_named(expression, error, cause):
    with pytest.raises(error, match=cause):
        graph = ls.trace(lambda **x: eval(expression, {"S": ls.sparse, **NAMES, **x}).toarray(), **inputs(0))
        ls.run_local(graph, inputs(0))
