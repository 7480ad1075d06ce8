"""Every documented name of a sparse matrix gives SciPy's values, for constants and arguments in any format.

The entries are small multiples of a quarter, so no order of adding changes a sum. They are positive, so none cancel.
"""

import re
from pathlib import Path

import numpy as np
import pytest
import scipy.io
import scipy.sparse
from numpy_oracle import assert_same, numpy_2_promotion

import loomsplit as ls

SEEDS = range(12)
FORMATS = ["csr", "csc", "coo", "csr", "csc", "coo", "lil", "dok", "dia", "bsr"]

# Each gives a matrix of A's shape. Those of the first kind keep the order of the entries in every release of SciPy.
KEEP_THE_ORDER = ["A", "A.copy()", "A.T.T", "A.transpose().T", "2 * A", "A * s", "s * A", "A / 4", "A / s", "-A"]
MATRICES = KEEP_THE_ORDER + [
    "A + B", "B + A", "A - -B", "(A + B) + A", "(A + B) + (B + C.T)", "(A.T + C).T", "(C + A.T).T", "sum([A, B])",
    "A.tocsr()", "(A + B).T.tocsr().T", "abs(-A)", "abs(-A - B)", "A.power(2)", "(A + B).power(-1.0)",
    "A.astype('float64')", "A.astype(bool).astype('float32')", "A.multiply(D)", "A.multiply(D[0])", "A.multiply(D[:1])",
    "A.multiply(D[:, :1])", "A.multiply(D[:1, :1])", "A.multiply(D[0, :1])", "A.multiply(s)", "(A + B).multiply(D)",
    "scaled_in_place(A.copy(), s)", "with_data((A + B).tocsr(), lambda data: data * data + 1)",
]
VALUES = [
    "M.toarray()", "M @ x", "M.dot(x)", "M @ D.T", "y @ M", "D.T @ M", "M.T @ y", "M.T.tocsr() @ y",
    "M.diagonal()", "M.diagonal(1)", "M.T.diagonal(2)", "M.sum()", "M.sum(0)", "M.sum(axis=1)",
    "M + D", "D - M", "np.array(M.shape)",
]
ENTRIES = [
    "M.data", "np.array(M.nnz)", "row(M)", "col(M)", "row(M.T)", "M.T.data", "M.indptr", "M.indices", "M.T.indices",
    "with_data(M, lambda data: data * np.arange(len(data))).toarray()", "M.data.astype(M.dtype)",
    "M.tocsr().indptr", "M.tocsr().sum(0)",
]


def with_data(M, change):
    if isinstance(M, ls.SparseMatrix):
        return M.with_data(change(M.data))
    M = M.copy()
    M.data = change(M.data)
    return M


def scaled_in_place(M, s):
    M = M.astype("float64")
    M *= s
    M /= 2
    return M


HELPERS = {
    "np": np, "with_data": with_data, "scaled_in_place": scaled_in_place,
    "infinite": lambda x: np.where(x > 1, np.inf, x),
    "row": lambda M: M.row if isinstance(M, ls.SparseMatrix) else M.tocoo().row,
    "col": lambda M: M.col if isinstance(M, ls.SparseMatrix) else M.tocoo().col,
}


def random_matrix(rng, shape, format, dtype, may_repeat):
    """The entries of a compressed line, or of a COO matrix, come in any order."""
    count = rng.integers(0, shape[0] * shape[1] + 1)
    cells = rng.choice(shape[0] * shape[1], count, replace=may_repeat and format in ("csr", "csc", "coo"))
    data = (rng.integers(1, 9, count) / (4 if "float" in dtype else 1)).astype(dtype)
    rows, columns = divmod(cells, shape[1])
    if format not in ("csr", "csc"):
        return scipy.sparse.coo_matrix((data, (rows, columns)), shape).asformat(format)
    lines, others, height = (rows, columns, shape[0]) if format == "csr" else (columns, rows, shape[1])
    order = np.argsort(lines, kind="stable")
    starts = np.searchsorted(lines[order], np.arange(height + 1))
    return getattr(scipy.sparse, f"{format}_matrix")((data[order], others[order], starts), shape)


def random_case(seed, formats=FORMATS, may_repeat=True, dtypes=("float64", "float32", "int64", "int32")):
    rng = np.random.default_rng(seed)
    shape, dtype = tuple(rng.integers(1, 6, 2).tolist()), rng.choice(dtypes)
    matrices = {
        name: random_matrix(rng, size, rng.choice(formats), dtype, may_repeat and rng.random() < 0.3)
        for name, size in zip("ABC", (shape, shape, shape[::-1]))
    }
    arrays = {name: rng.integers(1, 9, size) / 4 for name, size in zip("Dyx", (shape, *shape))}
    return matrices, {**arrays, "s": np.float64(2)}


def compare(matrix, values, matrices, arrays, closed_over):
    def evaluate(names):
        names = {**HELPERS, **names}
        names["M"] = eval(matrix, names)
        return {str(i): eval(value, names) for i, value in enumerate(values)}

    def traced(**symbols):
        return evaluate({**symbols, **{name: ls.shard(matrices[name]) for name in closed_over}})

    inputs = {name: value for name, value in {**matrices, **arrays}.items() if name not in closed_over}
    got = ls.run_local(ls.trace(traced, **inputs), inputs)
    # These formats hold padding or blocks, and count as their tocsr().
    copies = {name: A.copy() if A.format in ("csr", "csc", "coo") else A.tocsr() for name, A in matrices.items()}
    with numpy_2_promotion():
        for (key, want), value in zip(evaluate({**copies, **arrays}).items(), values):
            want = np.asarray(want).ravel() if ".sum(" in value and np.ndim(want) else np.asarray(want)
            assert got[key].shape == want.shape, value
            np.testing.assert_allclose(got[key], want, rtol=1e-6 if "power(-" in matrix else 0, err_msg=value)


@pytest.mark.parametrize("closed_over", ["", "ABC", "B"])
@pytest.mark.parametrize("matrix", MATRICES)
def test_values(matrix, closed_over):
    for seed in SEEDS:
        matrices, arrays = random_case([seed, *matrix.encode()])
        if "-1.0" in matrix or "with_data" in matrix:
            # SciPy's sum drops stored zeros, such as those that fill a block.
            matrices = {name: scipy.sparse.csr_matrix(A.toarray(), dtype=float) for name, A in matrices.items()}
        if matrix.startswith("A /") and matrices["A"].format in ("lil", "dok") and matrices["A"].dtype.kind == "i":
            with pytest.raises(ls.Invalid, match="would truncate"):
                compare(matrix, VALUES, matrices, arrays, closed_over)
            matrices["A"] = matrices["A"].tocsr()
        compare(matrix, VALUES, matrices, arrays, closed_over)


@pytest.mark.parametrize("matrix", MATRICES)
def test_an_infinity_meets_only_the_entries_that_scipy_has(matrix):
    for seed in SEEDS:
        case = random_case([seed, *matrix.encode()], ["csr", "csc", "coo"], False, ["float64"])
        for M in case[0].values() if "with_data" in matrix else ():
            M.sum_duplicates()
        compare(matrix, ["M @ infinite(x)", "infinite(y) @ M", "M.multiply(infinite(D)).toarray()"], *case, "")


@pytest.mark.parametrize("closed_over", ["", "ABC"])
@pytest.mark.parametrize("format", ["csr", "csc", "coo"])
@pytest.mark.parametrize("matrix", KEEP_THE_ORDER)
def test_entries_come_in_the_callers_order(matrix, format, closed_over):
    values = [value for value in ENTRIES if format != "coo" or not re.match(r"M(\.T)?\.ind", value)]
    for seed in SEEDS:
        # SciPy sorts where it changes the dtype.
        case = random_case([seed, *matrix.encode()], [format], format != "coo", ["float64"])
        compare(matrix, values, *case, closed_over)


@pytest.mark.parametrize("matrix", [
    "A + B", "A.T + C", "2 * (A + B) + C.T", "(A + B).T.tocsr()", "A.tocsr()", "A.T.tocsr()", "A.multiply(D)",
])
def test_a_new_pattern_has_scipys_order(matrix):
    for seed in SEEDS:
        matrices, arrays = random_case([seed, *matrix.encode()], ["csr", "csc", "coo"], may_repeat=False)
        matrices = {name: A if A.format == "coo" else A.sorted_indices() for name, A in matrices.items()}
        for closed_over in ("ABC", "B", ""):
            compare(matrix, ["M.data", "row(M)", "col(M)", "np.array(M.nnz)"], matrices, arrays, closed_over)


def test_every_documented_name_is_compared():
    page = Path(__file__).parents[2] / "docs/researchers/sharding.md"
    table = page.read_text().split("| Kind | Names |")[1].split("\n\n")[0]
    names = set(re.findall(r"[a-z_T]{2,}|T", " ".join(re.findall("`(.*?)`", table)))) - {"values", "array"}
    assert len(names) > 15 and names <= set(re.findall(r"\w+", " ".join(MATRICES + VALUES + ENTRIES)))


def local(fn, later=None, **inputs):
    return ls.run_local(ls.trace(lambda **symbols: {"y": fn(**symbols)}, **inputs), {**inputs, **(later or {})})["y"]


EDGES = scipy.sparse.coo_matrix(([1.0, 2, 3], ([2, 0, 1], [0, 2, 1])))
REPEATS = scipy.sparse.coo_matrix(([1.0, 2, 3, 4], ([2, 0, 1, 2], [0, 2, 1, 0])))


def test_a_sum_of_arguments_has_scipys_entries():
    A, B = EDGES.tocsr(), scipy.sparse.eye(3, format="csr")
    assert_same(local(lambda A, B: (A + B).indptr, A=A, B=B), (A + B).indptr)
    assert_same(local(lambda A, B: with_data(A + B, np.exp).data, A=A, B=B), np.exp((A + B).data), ulps=2)

    def rebuilt(A, B):
        S = A + B
        return ls.csr_matrix((S.data + 1, S.indices, S.indptr), S.shape).toarray()

    assert_same(local(rebuilt, A=A, B=B), with_data(A + B, lambda data: data + 1).toarray())


def test_only_a_program_that_sees_the_order_takes_it_as_an_input():
    assert len(ls.trace(lambda A: {"y": (2 * A.T + A).sum(0)}, A=EDGES).inputs) == 3
    for later in (EDGES, EDGES.tocsr(), EDGES.tocsc()):
        assert_same(local(lambda A: A.data, {"A": later}, A=EDGES), later.data)


@pytest.mark.parametrize("symmetry", ["general", "symmetric"])
def test_a_file_has_the_order_in_which_scipy_reads_it(symmetry, tmp_path):
    (tmp_path / "A.mtx").write_text(f"%%MatrixMarket matrix coordinate real {symmetry}\n3 3 3\n3 2 5\n1 1 6\n2 1 7\n")
    A = scipy.io.mmread(tmp_path / "A.mtx")
    graph = ls.trace(lambda A: {"y": A.data * 10 + A.row}, A=A)
    assert_same(ls.run_local(graph, ls.read_inputs(graph, tmp_path / "A.mtx"))["y"], A.data * 10 + A.row)
    for B in (A, A.tocsc(), A.tocsr()):
        scipy.sparse.save_npz(tmp_path / "A.npz", B)
        assert_same(ls.run_local(graph, ls.read_inputs(graph, tmp_path / "A.npz"))["y"], B.data * 10 + B.tocoo().row)


@pytest.mark.parametrize("fn, A, later, cause", [
    (lambda A: A.data, REPEATS, None, r"repeats an entry.*\(at test_sparse_against"),
    (lambda A: A.data, EDGES, REPEATS, "repeats an entry"),
    (lambda A: A.data, EDGES.tocsr(), EDGES, "has another order"),
    (lambda A: (A + A.T).data, EDGES.tocsr(), scipy.sparse.eye(3, k=0, format="csr")[[1, 2, 0]], "another number"),
    (lambda A: (2 * (A - A)).data, EDGES.tocsr(), None, "some of them are zero"),
    (lambda A: (A - A.T).with_data(np.ones(3)).toarray(), EDGES.tocsr(), None, "some of them are zero"),
    (lambda A: (A + ls.csr_matrix((A.data, 2 - A.indices, A.indptr), A.shape)).data, EDGES.tocsr(), None, "unknown"),
    (lambda A: A.indptr, EDGES, None, "COO matrix has no indptr"),
    (lambda A: A.indptr, EDGES.tocsc(), EDGES.tocsr(), "another format"),
    (lambda A: A @ np.ones(1), scipy.sparse.coo_matrix(([True, True], ([0, 0], [0, 0]))), None, "counts twice"),
    (lambda A: ls.csr_matrix((A.data, A.indices, A.indptr // 2), A.shape).toarray(), EDGES.tocsr(), None, "must go"),
])
def test_what_would_differ_is_refused(fn, A, later, cause):
    with pytest.raises((ls.Invalid, ls.RunFailed), match=cause):
        local(fn, None if later is None else {"A": later}, A=A)


def test_repeated_bools_of_a_compressed_matrix_count_as_in_scipy():
    A, B = scipy.sparse.csr_matrix(([True, True], [0, 0], [0, 2, 2]), (2, 2)), scipy.sparse.eye(2, format="csr")
    for fn in (lambda A, B: A @ np.ones(2), lambda A, B: (A + B).toarray(), lambda A, B: A.toarray()):
        assert_same(local(fn, A=A, B=B), fn(A.copy(), B))


def halve(M):
    M *= 0.5


def through_its_data(M):
    data = M.data
    data /= 2


@pytest.mark.parametrize("change", [halve, lambda M: halve(M.T), through_its_data, lambda M: halve(ls.shard(M))])
@pytest.mark.parametrize("use", [lambda M: M @ np.ones(3), lambda M: M.diagonal(), lambda M: M.T.toarray()])
@pytest.mark.parametrize("made", [lambda A: A, lambda A: ls.csr_matrix(EDGES), lambda A: A + A.T, lambda A: A.tocsr()])
def test_a_matrix_that_is_scaled_under_another_name_is_refused(change, use, made):
    def fn(A):
        M = made(A)
        change(M)
        return use(M)

    with pytest.raises(ls.Invalid, match="would change this"):
        local(fn, A=EDGES)


def test_scaling_in_place_stays_inside_its_loop_and_trace():
    def step(_, M):
        M *= 2
        return M

    assert_same(local(lambda A: (ls.fori_loop(0, 3, step, A) + A).toarray(), A=EDGES), 9 * EDGES.toarray())
    with pytest.raises(ls.Invalid, match="from outside this loop"):
        local(lambda A: ls.fori_loop(0, 3, lambda i, x: step(i, A) @ x, np.ones(3)), A=EDGES)
    with pytest.raises(ls.Invalid, match="SciPy's own matrix"):
        local(lambda s: scaled_in_place(EDGES, s).toarray(), s=2.0)


def looped(step, M):
    return ls.fori_loop(0, 2, lambda _, M: step(M), M) if isinstance(M, ls.SparseMatrix) else step(step(M))


def branched(first, second):
    return ls.cond(ls.asarray(False), lambda: first, lambda: second) if isinstance(first, ls.SparseMatrix) else second


HELPERS.update(looped=looped, branched=branched)
CAUSES = "cancelled or been merged|SciPy would reorder|some of them are zero|call tocsr|two formats|repeats an entry"


@pytest.mark.parametrize("closed_over", ["", "ABC"])
@pytest.mark.parametrize("matrix", [
    "A - B", "A - A", "A + A", "(A - B).T.tocsr().T", "(0 * (A + B))", "abs(A)", "abs(A - B)", "A.T.power(2).T",
    "A.astype('float32')", "abs(A).tocsr()", "A.astype('float32') / 2", "A.T.tocsr().T", "looped(lambda M: M, A - B)",
    "looped(lambda M: M - M, A)", "looped(abs, A)", "looped(lambda M, B=B: M - B, A + B)", "branched(A + B, A - B)",
    "branched(A, A - A)", "looped(lambda M: with_data(M, lambda data: data + 1) - with_data(M, abs) * 2, A)",
])
def test_what_scipy_drops_or_reorders_gives_its_value_or_an_error(matrix, closed_over):
    values = ["M @ infinite(x)", "infinite(y) @ M", "M @ infinite(D.T)", "(M * np.inf).toarray()", "M.data", "col(M)"]
    answers = 0
    for seed in SEEDS:
        matrices, arrays = random_case([seed, *matrix.encode()], ["csr", "csr", "csc", "coo"], dtypes=["float64"])
        for M in matrices.values():
            M.data = np.ceil(M.data)
            if seed % 2 or M.format == "coo":
                M.sum_duplicates()
        if "with_data" not in matrix:
            compare(matrix, ["M @ x", "M.toarray()"], matrices, arrays, closed_over)
        for value in values:
            try:
                with np.errstate(invalid="ignore"):
                    compare(matrix, [value], matrices, arrays, closed_over)
                answers += 1
            except (ls.Invalid, ls.RunFailed) as error:
                assert re.search(CAUSES, str(error))
    assert answers > 0


@pytest.mark.parametrize("closed_over", ["", "ABC"])
@pytest.mark.parametrize("matrix", ["A - B", "A * 40", "(A * 3).power(2)"])
def test_small_integers_wrap_as_in_scipy(matrix, closed_over):
    for seed in SEEDS:
        compare(matrix, ["M @ x", "M.toarray()"], *random_case(seed, ["csr"], False, ["uint8", "int8"]), closed_over)


def test_repeats_that_would_wrap_when_they_are_merged_are_refused():
    A = scipy.sparse.coo_matrix((np.ones(300, "uint8"), (np.zeros(300, int),) * 2))
    with pytest.raises(ls.Invalid, match="add up to more than uint8"):
        local(lambda A: A @ np.ones(1), A=A)


def test_scipy_would_sort_a_product_by_an_array():
    A = scipy.sparse.csr_matrix(([1.0, 2], [1, 0], [0, 2]))
    with pytest.raises(ls.RunFailed, match="SciPy would reorder"):
        local(lambda A: A.multiply(np.ones((1, 2))).tocsr().data, A=A)
