"""Every solver over units, penalties and both precisions. A wider type judges what they report."""

import numpy as np
import pytest
import scipy.sparse as sp
from numpy_oracle import FLOATS, run
from test_solvers import every_form, noise, poisson

import loomsplit as ls
from loomsplit import solvers
from loomsplit.solvers import _lobpcg

SIDE = 10
GRID, SIZE = poisson(SIDE), SIDE**2
INSIDE = np.arange(SIZE).reshape(SIDE, SIDE)[1:-1, 1:-1].ravel()
EDGE = np.setdiff1d(np.arange(SIZE), INSIDE)
SCALES = {"float32": [1e-30, 1e-22, 1, 3e18, 1e30], "float64": [1e-290, 1e-170, 1, 1e170, 1e290]}
PENALTIES = {"float32": [1e10, 1e20, 1e30], "float64": [1e20, 1e30, 1e200]}
PRECONDITIONERS = {"none": lambda A: None, "jacobi": solvers.jacobi, "ilu": solvers.ilu}
both_precisions = pytest.mark.parametrize("dtype", FLOATS)


def penalized(penalty):
    A = GRID.copy()
    A[EDGE, EDGE] = penalty
    return A


def wide_length(x, axis=None):
    """In fractions of the greatest, since `longdouble` is no wider on some processors."""
    x = np.abs(x).astype(np.longdouble)
    greatest = x.max() or 1
    return greatest * np.sqrt(((x / greatest) ** 2).sum(axis))


def linear_solver(name, variant, dtype, M):
    def fn(A, b, rtol, atol):
        return getattr(solvers, name)(A, b, rtol=rtol, atol=atol, M=PRECONDITIONERS[M](A), variant=variant, throw=False)

    graph = ls.trace(fn, A=GRID.astype(dtype), b=np.ones(SIZE, dtype), rtol=0.0, atol=0.0)

    def solve(A, b, rtol=0.0, atol=0.0):
        A, b = A.astype(dtype), b.astype(dtype)
        x, info = ls.run_local(graph, {"A": A, "b": b, "rtol": rtol, "atol": atol})
        residual = wide_length(b - A @ x)
        np.testing.assert_allclose(info.residual, float(residual), rtol=1e-4)
        assert info.converged == (residual <= max(rtol * wide_length(b), atol))
        return x, info

    return solve


@every_form
@both_precisions
@pytest.mark.parametrize("M", ["none", "jacobi"])
def test_any_units_converge(name, variant, dtype, M):
    solve, b, rtol = linear_solver(name, variant, dtype, M), noise(SIZE), float(np.finfo(dtype).eps) ** 0.6
    want = np.linalg.solve(GRID.toarray(), b)
    for scale in SCALES[dtype]:
        for unit in (scale, scale**0.5, 1):
            x, info = solve(scale * GRID, unit * b, rtol)
            assert info.converged, (scale, unit)
            assert wide_length(x.astype(float) * (scale / unit) - want) <= 100 * rtol * wide_length(want)


@every_form
@both_precisions
@pytest.mark.parametrize("M", PRECONDITIONERS)
def test_a_penalty_hides_no_residual(name, variant, dtype, M):
    solve, atol = linear_solver(name, variant, dtype, M), float(np.finfo(dtype).eps) ** 0.4
    for penalty in PENALTIES[dtype]:
        for held in (0, 1):
            b = noise(SIZE)
            b[EDGE] = held * penalty
            if M == "none" and penalty > 1e10:
                continue  # No method gets far, and the products overflow.
            x, info = solve(penalized(penalty), b, atol=atol)
            if M != "none":
                want = np.linalg.solve(GRID[INSIDE][:, INSIDE].toarray(), (b - held * GRID[:, EDGE].sum(1).A1)[INSIDE])
                assert info.converged, (penalty, held)
                np.testing.assert_allclose(x[INSIDE], want, atol=10 * atol)


@pytest.mark.parametrize("b, atol", [([1e300, 1e-300], 1e-305), ([1e308, 1e308], 1e300), ([1e-320, 0], 0.0)])
def test_the_ends_of_the_range(b, atol):
    x, info = run(lambda b: solvers.cg(np.diag([1.0, 2]), b, rtol=0, atol=atol), np.array(b))
    np.testing.assert_allclose(x, np.array(b) / [1, 2], rtol=1e-5)


@both_precisions
def test_chebyshev_bounds_a_function_in_any_units(dtype):
    A, b = GRID.astype(dtype), noise(SIZE).astype(dtype)
    graph = ls.trace(lambda A, b: {"y": solvers.chebyshev(lambda v: A @ v)(b)}, A=A, b=b)
    want = ls.run_local(graph, {"A": A, "b": b})["y"]
    for scale in SCALES[dtype]:
        np.testing.assert_allclose(ls.run_local(graph, {"A": A * scale, "b": b})["y"] * scale, want, atol=1e-4)


def test_chebyshev_keeps_nothing_from_a_trial_tracing():
    def fn(b):
        def A(v):
            return GRID @ v + ls.fori_loop(0, 2, lambda _, total: total + v[0], 0) * np.eye(SIZE)[0]

        M = solvers.chebyshev(A)
        return ls.while_loop(lambda s: s[0] < 1, lambda s: (s[0] + 1, M(s[1])), (0, b))[1], solvers.chebyshev(A)(b)

    inside, outside = run(fn, noise(SIZE))
    assert np.isfinite(outside).all() and np.array_equal(inside, outside)


def eigensolver(dtype, like, count=3, M="none", **options):
    def fn(A, B, X):
        return solvers.lobpcg(A, X, B, PRECONDITIONERS[M](A), largest=False, **options)

    size = like.shape[0]
    inputs = {"B": sp.eye(size, dtype=dtype).tocsr(), "X": noise(size, count).astype(dtype)}
    graph = ls.trace(fn, A=like.astype(dtype), **inputs)
    return lambda A, **more: ls.run_local(
        graph, {**inputs, **{name: x.astype(dtype) for name, x in {"A": A, **more}.items()}})


@both_precisions
@pytest.mark.parametrize("M", ["none", "jacobi"])
def test_lobpcg_in_any_units(dtype, M):
    solve, want, B = eigensolver(dtype, GRID, M=M), np.linalg.eigvalsh(GRID.toarray())[:3], sp.eye(SIZE).tocsr()
    for scale in SCALES[dtype]:
        np.testing.assert_allclose(solve(scale * GRID)[0], scale * want, rtol=1e-3)
        np.testing.assert_allclose(solve(scale * GRID, B=scale * B)[0], want, rtol=1e-3)
        np.testing.assert_allclose(solve(GRID, X=scale * noise(SIZE, 3))[0], want, rtol=1e-3)


@both_precisions
@pytest.mark.parametrize("M", ["jacobi", "ilu"])
@pytest.mark.parametrize("tol", [None, 1e-4])
def test_lobpcg_with_a_penalty(dtype, M, tol):
    solve, want = eigensolver(dtype, GRID, M=M, tol=tol), np.linalg.eigvalsh(GRID[INSIDE][:, INSIDE].toarray())[:3]
    for penalty in [1e5, 1e10, 1e14, 1e20] + [1e30] * (dtype == "float64"):
        for on_the_edge in (0, 1):
            X, A = noise(SIZE, 3), penalized(penalty)
            X[EDGE] *= on_the_edge
            values, vectors = solve(A, X=X)
            np.testing.assert_allclose(values, want, rtol=1e-3)
            allowed = tol or np.finfo(dtype).eps ** (1 / 3) * values
            assert (wide_length(A @ vectors - values * vectors, 0) <= 1.05 * allowed).all()


@both_precisions
def test_lobpcg_fails_where_a_penalty_defeats_it(dtype):
    with pytest.raises(ls.RunFailed, match="didn't converge"):
        eigensolver(dtype, GRID, maxiter=20)(penalized(1e18), X=noise(SIZE, 3) * np.isin(range(SIZE), INSIDE)[:, None])


@pytest.mark.parametrize("dtype, offset", [("float32", 500), ("float32", -500), ("float64", 5e5)])
@pytest.mark.parametrize("count, has_b", [(3, False), (3, True), (16, False)])
def test_lobpcg_passes_no_guess_beside_an_offset(dtype, offset, count, has_b):
    A, B = (GRID + offset * sp.eye(SIZE)).tocsr(), {"B": sp.eye(SIZE).tocsr()} if has_b else {}
    (values, vectors), want = eigensolver(dtype, A, count)(A, **B), np.linalg.eigh(GRID.toarray())
    np.testing.assert_allclose(values - offset, want[0][:count], atol=2e-3)
    assert abs(vectors[:, 0] @ want[1][:, 0]) > 0.999


@pytest.mark.parametrize("dtype, offset", [("float32", 500), ("float64", 5e5)])
def test_lobpcg_passes_no_guess_beside_an_offset_and_many_penalties(dtype, offset):
    A, X = penalized(1e10) + offset * sp.eye(SIZE), noise(SIZE, 3) * np.isin(range(SIZE), INSIDE)[:, None]
    values, _ = eigensolver(dtype, GRID, M="jacobi")(A.tocsr(), X=X)
    np.testing.assert_allclose(values - offset, np.linalg.eigvalsh(GRID[INSIDE][:, INSIDE].toarray())[:3], atol=2e-3)


def test_lobpcg_takes_an_eigenvalue_that_many_rows_share_once_it_has_stayed_put():
    line, is_edge = sp.diags([-1, 2, -1.0], [-1, 0, 1], (32, 32)), np.pad(np.zeros((30, 30)), 1, constant_values=1)
    inside = sp.diags(1 - is_edge.ravel())
    A = (inside @ (sp.kronsum(line, line) * 31**2) @ inside + sp.diags(is_edge.ravel())).tocsr().astype("float32")
    X = np.random.default_rng(1).normal(size=(32 * 32, 3)).astype("float32")
    graph = ls.trace(lambda X: solvers.lobpcg(A, X, M=solvers.jacobi(A), largest=False)[0], X=X)
    np.testing.assert_allclose(ls.run_local(graph, {"X": X}), 1, rtol=1e-5)


@pytest.mark.parametrize("offset", [0, 5e5])
def test_lobpcg_takes_a_crowded_eigenvalue_only_once_it_has_stayed_put(offset):
    A = sp.diags([-1, 2 + offset, -1.0], [-1, 0, 1], (20_000, 20_000), "csr")
    X = np.random.default_rng(1).normal(size=(20_000, 1))
    graph = ls.trace(lambda X: solvers.lobpcg(A, X)[0], X=X)
    np.testing.assert_allclose(ls.run_local(graph, {"X": X}) - offset, 4, atol=5e-6)


@both_precisions
def test_multigrid_does_not_hide_the_zero_of_a_ring_from_lobpcg(dtype):
    A = sp.diags([-1, -1, 2, -1, -1], [-255, -1, 0, 1, 255], (256, 256), "csr", dtype)
    guesses = np.random.default_rng(0).normal(size=(100, 256, 1)).astype(dtype)
    graph = ls.trace(lambda X: solvers.lobpcg(A, X, M=solvers.amg(A), largest=False)[0], X=guesses[0])
    assert max(ls.run_local(graph, {"X": X})[0] for X in guesses) < 1e-5


def test_lobpcg_passes_no_smooth_guess():
    """Its residual is only some tens of times what rounding leaves."""
    A, t = sp.diags([-1.0, 2, -1], [-1, 0, 1], (1000, 1000), "csr"), np.pi * np.arange(1, 1001)[:, None] / 1001
    values, _ = eigensolver("float32", A, 1)(A, X=np.sin(t) + np.sin(2 * t))
    np.testing.assert_allclose(values, 2 - 2 * np.cos(t[0]), rtol=1e-2)


@both_precisions
def test_lobpcg_finds_the_zero_of_an_empty_row(dtype):
    for A in (sp.block_diag([GRID, sp.csr_matrix((1, 1))], "csr"), sp.diags(np.arange(50.0)).tocsr(), 0 * GRID):
        np.testing.assert_allclose(eigensolver(dtype, A)(A)[0], np.linalg.eigvalsh(A.toarray())[:3], 1e-3, 1e-6)


@pytest.mark.parametrize("dtype, unit", [("float32", 1e2), ("float32", 1e4), ("float64", 1e6), ("float64", 1e9)])
@pytest.mark.parametrize("heavy", [slice(0, None, 2), slice(2)])
@pytest.mark.parametrize("as_function", [False, True])
def test_lobpcg_with_unknowns_in_two_units(dtype, unit, heavy, as_function):
    def fn(A, B, X):
        B, M = B.dot if as_function else B, solvers.jacobi(A)
        return [solvers.lobpcg(A, X, B, M, largest=largest)[0] for largest in (False, True)]

    units, want = np.ones(SIZE), np.linalg.eigvalsh(GRID.toarray())
    units[heavy] = unit
    D = sp.diags(units).tocsr()
    got = run(fn, *(x.astype(dtype) for x in (D @ GRID @ D, D @ D, noise(SIZE, 2))))
    np.testing.assert_allclose(got, [want[:2], want[:-3:-1]], rtol=5e-3)


@every_form
@both_precisions
def test_no_residual_rounds_to_nothing_beside_a_huge_x(name, variant, dtype):
    """These systems have no solution."""
    def fn(A):
        return getattr(solvers, name)(A, np.ones(3, dtype), maxiter=100, variant=variant, throw=False)

    rng = np.random.default_rng(0)
    graph = ls.trace(fn, A=np.eye(3, dtype=dtype))
    for a in rng.integers(-9, 10, (100, 3, 3)):
        a[2] = a[0] - 2 * a[1]
        assert not ls.run_local(graph, {"A": (a @ a.T if name in ("cg", "minres") else a).astype(dtype)})[1].converged


@both_precisions
def test_a_guess_whose_residual_only_rounds_to_zero_has_not_converged(dtype):
    A, x = np.array([[3.0, -3], [-3, 3]], dtype), (1.5 / np.finfo(dtype).eps + np.array([1.0, 0])).astype(dtype)
    b = (A * x).sum(1)
    assert abs(b[0] - 3 * (int(x[0]) - int(x[1]))) >= 1
    assert not run(lambda A, b, x: solvers.cg(A, b, x, throw=False), A, b, x)[1].converged


def test_an_exact_solution_converges_though_its_rounding_would_not():
    A, b = sp.diags([-1.0, 2, -1], [-1, 0, 1], (2000, 2000), "csr", "float32"), np.ones(2000, "float32")
    x = (np.arange(1, 2001) * np.arange(2000, 0, -1) / 2).astype("float32")
    assert run(lambda A, b, x: solvers.cg(A, b, x, rtol=0), A, b, x)[1].converged


@pytest.mark.parametrize("name, floating, load", [
    ("cg", [[6, -3, -3], [-3, 5, -2], [-3, -2, 5]], [0, 0, 1]),
    ("gmres", [[5, -3, -2], [-3, 6, -3], [-2, -3, 5]], [0, 1, 0]),
    ("bicgstab", [[4, -1, -3], [-1, 4, -3], [-3, -3, 6]], [1, 0, 0]),
])
def test_a_penalty_hides_no_singular_part(name, floating, load):
    def solve(A, b):
        return getattr(ls.solvers, name)(A, b, rtol=0, atol=1e-4, M=ls.solvers.jacobi(A), throw=False)[1]

    inputs = {"A": np.pad(floating, (1, 0)) + np.diag([1e20, 0, 0, 0]), "b": np.r_[1e20, load]}
    assert not ls.run_local(ls.trace(solve, **inputs), inputs).converged


@pytest.mark.parametrize("seed", range(3))
def test_lobpcg_takes_no_mixture_of_modes_for_rounding(seed):
    """Between stiff layers, rounding leaves a residual above the least eigenvalues."""
    G = sp.diags([1, -1.0], [0, -1], (401, 400))
    A = (G.T @ sp.diags(np.where(np.arange(401) // 12 % 2, 1e4, 1)) @ G).tocsr()
    X = np.random.default_rng(seed).normal(size=(400, 1)).astype("float32")
    values, _, info = run(
        lambda A, X: solvers.lobpcg(A, X, largest=False, throw=False, return_info=True), A.astype("float32"), X)
    assert not info.converged or values[0] == pytest.approx(np.linalg.eigvalsh(A.toarray())[0], rel=0.2)


@both_precisions
def test_lobpcg_finds_all_eigenvalues_with_a_zero_and_a_b(dtype):
    A = np.diag([1.0, *[2] * 8, 1]) - np.eye(10, k=1) - np.eye(10, k=-1)
    graph = ls.trace(lambda A, B, X: solvers.lobpcg(A, X, B, largest=False)[0], **dict.fromkeys("ABX", A.astype(dtype)))
    for rng in map(np.random.default_rng, range(1, 60, 2)):
        masses = 10 ** rng.uniform(-2, 2, 10)
        inputs = {"A": A, "B": np.diag(masses), "X": np.linalg.qr(rng.normal(size=(10, 10)))[0]}
        found = ls.run_local(graph, {name: x.astype(dtype) for name, x in inputs.items()})
        np.testing.assert_allclose(found, np.linalg.eigvalsh(A / np.sqrt(np.outer(masses, masses))), atol=2e-4)


@both_precisions
@pytest.mark.parametrize("size, scales, count, largest", [
    (200, [1, 1], 3, True), (200, [1], 4, True), (100, [100, 1, 0.1], 5, True), (100, [1] * 5, 3, False),
])
def test_lobpcg_finds_the_zeros_of_a_low_rank(dtype, size, scales, count, largest):
    like = {"A": np.ones((size, size), dtype), "X": np.ones((size, count), dtype)}
    graph = ls.trace(lambda A, X: solvers.lobpcg(A, X, maxiter=300, largest=largest)[0], **like)
    for rng in map(np.random.default_rng, range(8)):
        B = rng.normal(size=(size, len(scales))) * scales
        found = ls.run_local(graph, {"A": (B @ B.T).astype(dtype), "X": rng.normal(size=(size, count)).astype(dtype)})
        want = np.linalg.eigvalsh(B @ B.T)
        atol = 20 * np.finfo(dtype).eps * want[-1]
        np.testing.assert_allclose(found, (want[::-1] if largest else want)[:count], rtol=1e-3, atol=atol)


@both_precisions
def test_lobpcg_finds_a_zero_for_each_component_of_a_graph(dtype):
    def laplacian(rng):
        rows = np.arange(80) % 40
        links = sp.csr_matrix((rng.random(80) + 0.1, (rows, (rows + np.repeat([1, 7], 40)) % 40)))
        return sp.diags((links + links.T).sum(1).A1) - links - links.T

    rngs = map(np.random.default_rng, range(8))
    matrices = [sp.block_diag([laplacian(rng) for _ in range(6)], "csr") for rng in rngs]
    solve = eigensolver(dtype, matrices[0], 8, maxiter=1000)
    for A in matrices:
        np.testing.assert_allclose(solve(A)[0], np.linalg.eigvalsh(A.toarray())[:8], rtol=1e-3, atol=1e-5)


@pytest.mark.parametrize("seed", range(4))
def test_lobpcg_leaves_a_zero_only_rounding(seed):
    rng = np.random.default_rng(seed)
    factor = rng.normal(size=(60, 40))
    A, X = factor @ factor.T, rng.normal(size=(60, 3))
    values, vectors = run(lambda A, X: solvers.lobpcg(A, X, largest=False), A, X)
    assert np.linalg.norm(A @ vectors - vectors * values) <= 100 * np.finfo(float).eps * np.linalg.norm(A, 2)


def test_lobpcg_stays_converged_if_maxiter_cuts_the_extra_cycle_short():
    """The start has converged to a zero, and the next step of steepest descent makes its residual 50 times as large.

    `lobpcg` would spend iterations on checking such a guess, so this calls the iteration itself.
    """
    def solve(A, X, maxiter):
        problem = _lobpcg._Problem(A, None, None, None, 1, None, X)
        end = _lobpcg._solve(problem, problem.refreshed(X)[0], ls.zeros((), "int64"), maxiter, None)
        return end.converged, end.pairs.norms[0], end.iterations

    inputs = {"A": np.diag([0, 1, 1e4]), "X": np.array([[1], [3e-12], [3e-18]])}
    graph = ls.trace(solve, **inputs, maxiter=0)
    converged, residuals, iterations = zip(*(ls.run_local(graph, {**inputs, "maxiter": n}) for n in range(1, 13)))
    assert all(converged) and iterations[:3] == (1, 2, 3)
    assert max(residuals) == residuals[0] > 100 * residuals[-1]


@both_precisions
def test_lobpcg_keeps_its_basis_long_after_it_has_converged(dtype):
    links = sp.diags([1.0] * 4, [1, 7, -39, -33], (40, 40))
    A = sp.block_diag([4 * sp.eye(40) - links - links.T] * 6, "csr")
    values, vectors = eigensolver(dtype, A, 8, tol=0, maxiter=400, throw=False)(A)
    np.testing.assert_allclose(vectors.T @ vectors, np.eye(8), atol=1e-4)
    np.testing.assert_allclose(values, np.linalg.eigvalsh(A.toarray())[:8], rtol=1e-3, atol=1e-5)


def test_a_tolerance_that_no_x_can_meet_fails_and_names_the_penalty():
    def solve(A, b, throw):
        return solvers.cg(A, b, rtol=0, atol=1e-6, M=solvers.jacobi(A), throw=throw)

    held = np.arange(300) % 3 == 0
    A = sp.diags([-1, 2 + 1e16 * held, -1], [-1, 0, 1], (300, 300), "csr")
    b = np.where(held, 1e16 * (20 + np.sin(np.arange(300))), 0.01)
    x, info = run(lambda A, b: solve(A, b, False), A, b)
    assert not info.converged and np.linalg.norm((b - A @ x)[~held]) <= 1e-6
    nearby = [abs(b - A @ (x + step * held * np.spacing(x))) for step in range(-4, 5)]
    assert np.min(nearby, 0).max() > 1  # In some rows, the products of two neighbouring numbers lie either side of b.
    with pytest.raises(ls.RunFailed, match="rounding of b's greatest elements.*divide a penalty's rows"):
        run(lambda A, b: solve(A, b, True), A, b)
    rows = np.where(held, 1e-16, 1)
    divided, _ = run(lambda A, b: solvers.gmres(A, b, rtol=0, atol=1e-6), (sp.diags(rows) @ A).tocsr(), rows * b)
    np.testing.assert_allclose(divided, x, atol=1e-5)


@every_form
@both_precisions
def test_a_solution_may_decay_to_nothing(name, variant, dtype):
    def heat(A, u):
        return ls.fori_loop(0, 200, lambda i, u: getattr(solvers, name)(A, u, u, variant=variant)[0], u)

    start = np.full(SIZE, 100 * np.finfo(dtype).tiny, dtype)
    assert abs(run(heat, (sp.eye(SIZE) + GRID).tocsr().astype(dtype), start)).max() < 1e-3 * np.finfo(dtype).tiny
