"""Algebraic multigrid, many right sides, and many eigenpairs."""

import numpy as np
import pytest
import scipy.sparse as sp
from model_problems import diffusion, elasticity
from numpy_oracle import run

import loomsplit as ls
from loomsplit import solvers
from loomsplit.solvers._operators import definite


def patches(shape, seed=0):
    """Conductivities that jump by a million."""
    return np.kron(1e6 ** (np.random.default_rng(seed).random(shape) < 0.3), np.ones([4] * len(shape)))


def side(A, *columns):
    b = np.random.default_rng(0).normal(size=(A.shape[0], *columns))
    return (b - b.mean(0)).astype(A.dtype)


def expect_solved(A, b, solution, rtol, most):
    x, info = solution
    assert x.dtype == A.dtype and info.converged.all() and info.iterations.max() <= most, info
    assert (np.linalg.norm(b - A @ x.astype(float), axis=0) <= 1.1 * rtol * np.linalg.norm(b, axis=0)).all()


def with_a_hub(A):
    link = sp.csr_matrix(np.full((1, A.shape[0]), -1e-3))
    return sp.bmat([[A + 1e-3 * sp.eye(A.shape[0]), link.T], [link, [[-link.sum()]]]], "csr")


SQUARE = diffusion(np.ones((61, 67)))
ORDER = np.random.default_rng(0).permutation(61 * 67)
PROBLEMS = {
    "line": (lambda: diffusion(np.ones(3001)), 40),
    "square": (lambda: SQUARE, 18),
    "cube": (lambda: diffusion(np.ones((17, 19, 23))), 16),
    "jumps in a square": (lambda: diffusion(patches((17, 17))), 40),
    "jumps in a cube": (lambda: diffusion(patches((5, 5, 5))), 30),
    "strong lines": (lambda: diffusion(np.ones((61, 67)), [1, 1000]), 35),
    "strong planes": (lambda: diffusion(np.ones((17, 19, 23)), [100, 1, 100]), 25),
    "singular": (lambda: diffusion(np.ones((17, 19, 23)), is_held=False), 16),
    "small and singular": (lambda: diffusion(np.ones((7, 11)), is_held=False), 1),
    "shuffled": (lambda: SQUARE[ORDER][:, ORDER], 18),
    "negative and tiny": (lambda: SQUARE * -1e-100, 18),
    "huge": (lambda: SQUARE * 1e100, 18),
    "by columns": (lambda: SQUARE.tocsc(), 18),
    "hub": (lambda: with_a_hub(SQUARE), 22),
    "diagonal": (lambda: sp.diags(np.arange(1.0, 1000)).tocsr(), 1),
    "pairs": (lambda: sp.block_diag([[[2.0, -1], [-1, 2]]] * 600, "csr"), 5),
}


@pytest.mark.parametrize("name", PROBLEMS)
def test_cg_takes_few_iterations(name):
    A, most = PROBLEMS[name][0](), PROBLEMS[name][1]
    expect_solved(A, side(A), run(lambda A, b: solvers.cg(A, b, rtol=1e-7, M=solvers.amg(A)), A, side(A)), 1e-7, most)


@pytest.mark.parametrize("is_held", [True, False])
def test_single_precision(is_held):
    A = diffusion(np.full((17, 19, 23), 0.7), is_held=is_held).astype(np.float32)
    expect_solved(A, side(A), run(lambda A, b: solvers.cg(A, b, M=solvers.amg(A)), A, side(A)), 1e-5, 12)


@pytest.mark.parametrize("shape", [(61, 13), (23, 5, 5)])
def test_elasticity_needs_its_rigid_modes(shape):
    A, modes = elasticity(shape)

    def solve(A, b, modes):
        return solvers.cg(A, b, rtol=1e-7, M=solvers.amg(A, modes))

    expect_solved(A, side(A), run(solve, A, side(A), modes), 1e-7, 30)
    assert run(solve, A, side(A), None)[1].iterations > 50


def sandwich(contrast):
    """Stiff skins around a soft core."""
    return elasticity((20, 8, 11), layers=contrast ** abs(np.linspace(-1, 1, 10)))


def by_fields(A, modes):
    order = np.arange(len(modes)).reshape(-1, 3).T.ravel()
    return A[order][:, order], modes[order]


def without_zeros(A, modes):
    return A.multiply(abs(A) > 1e-9).tocsr(), modes


def in_other_units(A, modes):
    units = np.tile([1, 1e3, 1e-2], len(modes) // 3)
    return sp.diags(units) @ A @ sp.diags(units), modes / units[:, None]


@pytest.mark.parametrize("written", [lambda *both: both, by_fields, without_zeros, in_other_units])
def test_a_graded_beam_is_aggregated_by_whole_nodes(written):
    A, modes = written(*sandwich(1000))
    b = A @ (side(A) / np.sqrt(A.diagonal()))
    expect_solved(A, b, run(lambda A, b, B: solvers.cg(A, b, rtol=1e-7, M=solvers.amg(A, B)), A, b, modes), 1e-7, 25)


def test_update_follows_a_material_that_becomes_graded():
    (even, modes), (graded, _) = sandwich(1), sandwich(1000)
    both = even + 1j * graded  # So they have one pattern.
    A, B = both.real.copy(), both.imag.copy()
    solution = run(lambda A, B, b: solvers.cg(B, b, rtol=1e-7, M=solvers.amg(A, modes).update(B)), A, B, side(A))
    expect_solved(B, side(A), solution, 1e-7, 35)


@pytest.mark.parametrize("power", [0, 1])
def test_rows_may_be_in_different_units(power):
    """Either the equations alone, or also the unknowns."""
    units = sp.diags(np.random.default_rng(0).choice([1, 1e3], 50).repeat(50))
    line = sp.diags([-1.0, 2, -1], [-1, 0, 1], (50, 50))
    A = sp.csr_matrix(units @ sp.kronsum(line, line) @ units.power(power))
    b = units @ side(A)
    expect_solved(A, b, run(lambda A, b: solvers.gmres(A, b, rtol=1e-8, M=solvers.amg(A)), A, b), 1e-8, 22)


@pytest.mark.parametrize("solver", [solvers.cg, solvers.minres, solvers.gmres])
@pytest.mark.parametrize("make", [solvers.amg, solvers.ilu])
def test_a_preconditioner_is_one_run_s_output_and_another_s_input(make, solver):
    b = side(SQUARE)
    M = ls.run_local(ls.trace(lambda A: make(A), A=SQUARE), {"A": SQUARE})
    inputs = {"A": SQUARE, "b": b, "M": M}
    graph = ls.trace(lambda A, b, M: solver(A, b, M=M)[0], **inputs)
    assert "merge_rows" not in str(graph) and (solver is solvers.minres or "block_factors" not in str(graph))
    np.testing.assert_array_equal(ls.run_local(graph, inputs), run(lambda A, b: solver(A, b, M=make(A))[0], SQUARE, b))


def test_a_loop_carries_a_preconditioner_that_was_an_input_and_updates_it():
    def fn(A, b, M):
        M = ls.fori_loop(0, 2, lambda i, M: M.update(A * (2.0 + i)), M)
        return solvers.cg(3 * A, b, rtol=1e-7, M=M)

    M = ls.run_local(ls.trace(lambda A: solvers.amg(A), A=SQUARE), {"A": SQUARE})
    inputs = {"A": SQUARE, "b": side(SQUARE), "M": M}
    expect_solved(3 * SQUARE, inputs["b"], ls.run_local(ls.trace(fn, **inputs), inputs), 1e-7, 18)


def test_one_graph_serves_any_coefficients_on_its_mesh():
    A = diffusion(np.ones((60, 60)))
    graph = ls.trace(lambda A, b: solvers.cg(A, b, rtol=1e-6, M=solvers.amg(A)), A=A, b=side(A))
    for other in diffusion(patches((15, 15), 1)), diffusion(np.ones((60, 60)), [1000, 1]):
        expect_solved(other, side(A), ls.run_local(graph, {"A": other, "b": side(A)}), 1e-6, 35)


def test_update_follows_a_matrix_that_changes_in_a_loop():
    drift = SQUARE.copy()
    drift.data[:] = np.where(drift.indices == drift.tocoo().row - 1, -0.1, 0)
    drift.setdiag(-np.ravel(drift.sum(1)))

    def fn(A, b):
        M = solvers.amg(A)

        def step(_, i):
            J = A.with_data(100.0**i * (A.data + i * drift.data))
            return None, solvers.gmres(J, b, rtol=1e-7, M=M.update(J))

        return ls.scan(step, None, ls.arange(3))[1], M(b) - 4 * M.update(4 * A)(b)

    (xs, infos), difference = run(fn, SQUARE, side(SQUARE))
    assert not difference.any()
    for i, (x, *info) in enumerate(zip(xs, *infos)):
        expect_solved(100.0**i * (SQUARE + i * drift), side(SQUARE), (x, solvers.Info(*info)), 1e-7, 22)


def test_the_cycle_is_symmetric_and_takes_columns():
    b = side(SQUARE, 3)
    both, one = run(lambda A, b: (solvers.amg(A)(b), solvers.amg(A) @ (1j * b[:, 1])), SQUARE, b)
    np.testing.assert_allclose(1j * both[:, 1], one, atol=1e-11)
    np.testing.assert_allclose(b.T @ both, both.T @ b, rtol=1e-9)


def network(seed, size):
    random = np.random.default_rng(seed)
    weights = np.exp(seed % 3 * random.normal(size=4 * size))
    links = sp.coo_matrix((weights, tuple(random.integers(size, size=(2, 4 * size)))), (size, size))
    return sp.csr_matrix(sp.csgraph.laplacian(links + links.T) + 1e-3 * sp.eye(size))


@pytest.mark.parametrize("seed, size, modes", [(0, 2000, 1), (1, 900, 1), (2, 7000, 1), (3, 7000, 1), (4, 2000, 3)])
def test_the_cycle_is_symmetric_and_definite_where_coarse_rows_lack_room(seed, size, modes):
    A = network(seed, size)
    b = np.random.default_rng(seed).normal(size=(size, 4))

    def fn(A, b):
        M = solvers.amg(A, ls.concatenate([ls.ones((size, 1)), b[:, 1:modes]], 1))
        return M(b), definite(M)(b), [solve(A, b[:, 0], M=M, maxiter=200) for solve in (solvers.cg, solvers.minres)]

    plain, for_cg, solutions = run(fn, A, b)
    for applied in plain, for_cg:
        np.testing.assert_allclose(b.T @ applied, applied.T @ b, rtol=1e-8)
    assert np.linalg.eigvalsh(b.T @ for_cg).min() > 0
    for solution in solutions:
        expect_solved(A, b[:, 0], solution, 1e-5, 50)


def test_minres_takes_the_cycle_of_an_indefinite_matrix():
    A = sp.csr_matrix(SQUARE - 0.02 * sp.eye(SQUARE.shape[0]))
    expect_solved(A, side(A), run(lambda A, b: solvers.minres(A, b, M=solvers.amg(A)), A, side(A)), 1e-5, 50)


def test_gmres_gets_a_cycle_with_the_signs_of_an_indefinite_matrix():
    A, smooth = sp.csr_matrix(SQUARE - 0.02 * sp.eye(SQUARE.shape[0])), np.ones(SQUARE.shape[0])
    assert smooth @ run(lambda A, r: solvers.amg(A)(r), A, smooth) < 0


def test_update_ignores_the_spare_places_of_a_sum():
    identity = sp.eye(SQUARE.shape[0], format="csr")

    def fn(A, b):
        J = A + 0.01 * identity
        return solvers.cg(J, b, M=solvers.amg(A).update(J)), solvers.cg(A, b, M=solvers.amg(J).update(A))

    for A, solution in zip([SQUARE + 0.01 * identity, SQUARE], run(fn, SQUARE, side(SQUARE))):
        expect_solved(A, side(SQUARE), solution, 1e-5, 15)
    with pytest.raises(ls.RunFailed, match="with the pattern that amg was given"):
        run(lambda A: solvers.amg(A).update(A + sp.eye(*SQUARE.shape, 2, format="csr"))(A.diagonal()), SQUARE)


def test_another_pattern_is_refused():
    with pytest.raises(ls.RunFailed, match="with the pattern that amg was given"):
        run(lambda A, B: solvers.amg(A).update(B)(A.diagonal()), SQUARE, SQUARE[ORDER][:, ORDER])
    with pytest.raises(ls.Invalid, match="with the pattern that amg was given"):
        run(lambda A: solvers.amg(A).update(SQUARE @ SQUARE), SQUARE)
    with pytest.raises(ls.Invalid, match="near_nullspace of shape"):
        run(lambda A: solvers.amg(A, np.ones((5, 2))), SQUARE)
    crowded = sp.csr_matrix((SQUARE.data, np.divmod(np.arange(SQUARE.nnz), 50)), SQUARE.shape)
    with pytest.raises(ls.RunFailed, match="room for rows of 5 entries"):
        ls.run_local(ls.trace(lambda A: solvers.amg(A)(A.diagonal()), A=SQUARE), {"A": crowded})


def test_a_nan_is_no_solution():
    A = SQUARE.copy()
    A.data[1000] = np.nan
    assert not run(lambda A, b: solvers.cg(A, b, M=solvers.amg(A), throw=False), A, side(A))[1].converged


@pytest.mark.parametrize("name, M, dtype", [
    ("cg", solvers.amg, float), ("minres", solvers.jacobi, np.float32), ("gmres", solvers.ilu, float),
    ("bicgstab", lambda A: lambda v: v / A.diagonal(), float),
])
def test_each_right_side_is_solved_to_its_own_tolerance(name, M, dtype):
    A = diffusion(np.ones((13, 17))).astype(dtype)
    b, solver = side(A, 5) * np.array([1, 1e-20, 0, 1e20, 3], dtype), getattr(solvers, name)
    solution = run(lambda A, b: solver(A, b, 0 * b, rtol=1e-4, M=M(A)), A, b)
    alone = run(lambda A, b: solver(A, b, rtol=1e-4, M=M(A)), A, b[:, 1])
    expect_solved(A, b.astype(float), solution, 1e-4, 100)
    assert solution[1].iterations[1:3].tolist() == [alone[1].iterations, 0]
    with pytest.raises(ls.RunFailed, match=r"didn't converge in maxiter.*index \[1\]"):
        run(lambda A, b: solver(A.toarray(), b, maxiter=2), A, b[:, 2:4])


def test_gmres_takes_long_columns_in_turn():
    A = diffusion(np.ones((67, 67)))
    b = side(A, 3) * [0, 1, 1e9]
    expect_solved(A, b, run(lambda A, b: solvers.gmres(A, b, 0 * b, M=solvers.amg(A)), A, b), 1e-5, 15)
    with pytest.raises(ls.RunFailed, match=r"didn't converge in maxiter.*index \[1\]"):
        run(lambda A, b: solvers.gmres(A, b, maxiter=2), A, b)


@pytest.mark.parametrize("scale, largest, dtype, is_held", [
    (1, False, float, True), (1e-30, True, float, True), (-1e9, True, np.float32, True), (1, False, float, False),
])
def test_lobpcg_finds_many_pairs_with_equal_values(scale, largest, dtype, is_held):
    A, count = (diffusion(np.ones((9, 9, 9)), is_held=is_held) * scale).astype(dtype), 96 if scale == 1 else 23
    values, vectors, info = run(lambda A, X: solvers.lobpcg(A, X, largest=largest, return_info=True), A, side(A, count))
    exact = np.linalg.eigvalsh(A.toarray())[::-1 if largest else 1][:count]
    np.testing.assert_allclose(values, exact, atol=np.finfo(dtype).eps ** 0.5 * abs(scale))
    np.testing.assert_allclose(vectors.T @ vectors, np.eye(count), atol=100 * np.finfo(dtype).eps)
    assert info.converged and info.iterations < 30
