"""`ls.solvers` against SciPy, and against dense references."""

from types import SimpleNamespace

import numpy as np
import pytest
import scipy.linalg
import scipy.sparse as sp
import scipy.sparse.linalg
from numpy_oracle import run
from public_matrices import public

import loomsplit as ls
from loomsplit import solvers

FORMS = [
    ("cg", "classic"), ("cg", "single"), ("cg", "pipelined"), ("gmres", "classic"), ("gmres", "single"),
    ("bicgstab", "classic"), ("bicgstab", "single"), ("minres", "classic"), ("minres", "single"),
]
every_form = pytest.mark.parametrize("name, variant", FORMS)


def arena():
    """Positive definite, with a condition number of 2e6. The whole matrix has 2e11, and defeats some methods."""
    return public("bcsstk24")[-1100:, -1100:]


def poisson(side):
    line = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side))
    return sp.kronsum(line, 0.7 * line, "csr")


def noise(*shape):
    return np.random.default_rng(0).normal(size=shape)


def halved(A):
    """A hierarchy by smoothed aggregation of neighbouring rows, with PyAMG's attributes."""
    levels = []
    while (n := A.shape[0]) > 20:
        P = sp.csr_matrix((np.ones(n), np.arange(n) // 3, np.arange(n + 1)))
        P = P - sp.diags(0.6 / A.diagonal()) @ A @ P
        levels.append(SimpleNamespace(A=A, P=P.tobsr((1, 1)), R=P.T))
        A = (P.T @ A @ P).tocsr()
    return SimpleNamespace(levels=[*levels, SimpleNamespace(A=A)])


PRECONDITIONERS = {
    "none": lambda A: None, "jacobi": solvers.jacobi, "chebyshev": solvers.chebyshev,
    "ssor": lambda A: solvers.ssor(A, blocks=3), "ilu": lambda A: solvers.ilu(A, blocks=2),
}


def solve(name, A, b, M=lambda A: None, **options):
    return run(lambda A, b: getattr(solvers, name)(A, b, M=M(A), **options), A, b)


def assert_solved(A, b, result, rtol):
    x, info = result
    residual = np.linalg.norm(b - A @ x)
    assert info.converged and residual <= 1.01 * rtol * np.linalg.norm(b)
    np.testing.assert_allclose(info.residual, residual, rtol=0.05, atol=1e-15 * np.linalg.norm(b))


@every_form
@pytest.mark.parametrize("M", PRECONDITIONERS)
def test_an_ill_conditioned_structure(name, variant, M):
    A = arena()
    b = A @ noise(1100)
    # Classical Gram-Schmidt loses a long basis's orthogonality.
    options = {"restart": 600 if variant == "single" else 100, "maxiter": 50_000} if name == "gmres" else {}
    assert_solved(A, b, solve(name, A, b, PRECONDITIONERS[M], rtol=1e-8, variant=variant, **options), 1e-8)


@pytest.mark.parametrize("make", [arena, lambda: sp.diags([1.0, 1e10]), lambda: -sp.diags([1.0, 1e10])])
def test_pipelined_cg_starts_again_once_it_has_drifted(make):
    A = make()
    b = noise(A.shape[0])
    assert_solved(A, b, solve("cg", A, b, rtol=1e-9, variant="pipelined"), 1e-9)


@pytest.mark.parametrize("name, variant", [form for form in FORMS if form[0] in ("gmres", "bicgstab")])
def test_an_ill_conditioned_plasma(name, variant):
    A, b = public("utm300"), noise(300)
    options = {"restart": 100} if name == "gmres" else {}
    assert_solved(A, b, solve(name, A, b, solvers.ilu, rtol=1e-9, variant=variant, **options), 1e-9)
    x, info = solve(name, A, b, solvers.jacobi, rtol=1e-9, variant=variant, throw=False)
    assert info.converged == (np.linalg.norm(b - A @ x) <= 1e-9 * np.linalg.norm(b))


@pytest.mark.parametrize("matrix, name, M, petscs", [
    ("arena", "cg", None, 4851), ("arena", "cg", solvers.jacobi, 566), ("arena", "cg", solvers.ssor, 225),
    ("arena", "cg", solvers.ilu, 23), ("arena", "minres", None, 4794),
    ("arena", "bicgstab", solvers.ilu, 14), ("arena", "gmres", solvers.ilu, 23),
    ("bcsstk24", "cg", solvers.jacobi, 10313), ("bcsstk24", "cg", solvers.ssor, 4134),
    ("arc130", "gmres", solvers.jacobi, 35), ("utm300", "bicgstab", solvers.ilu, 234),
])
def test_it_takes_no_more_iterations_than_petsc(matrix, name, M, petscs):
    """PETSc 3.18's counts are from `python -m bench.sparse FILE --workers 1 --methods ...`, with
    PETSC_OPTIONS=-mat_no_inode so that its SSOR relaxes single rows too."""
    A = arena() if matrix == "arena" else public(matrix)
    b = np.random.default_rng(1).normal(size=A.shape[0])
    result = solve(name, A, b, M or (lambda A: None), rtol=1e-8)
    assert_solved(A, b, result, 1e-8)
    assert result[1].iterations <= 1.02 * petscs


def stiff(side):
    """Definite, but incomplete Cholesky meets negative pivots, as in many stiffness matrices."""
    return (poisson(side) @ poisson(side) @ poisson(side)).tocsr()


@pytest.mark.parametrize("sign, name", [(1, "cg"), (-1, "cg"), (1, "minres")])
def test_ilu_stays_definite_for_the_solvers_that_need_it(sign, name):
    A, b = sign * stiff(20), noise(400)
    assert (sign * np.linalg.eigvalsh(incomplete_lu(A.toarray()))).min() < 0
    result = solve(name, A, b, solvers.ilu, rtol=1e-8)
    assert_solved(A, b, result, 1e-8)
    assert result[1].iterations < 0.25 * solve(name, A, b, solvers.jacobi, rtol=1e-8)[1].iterations


@pytest.mark.parametrize("name", ["cg", "minres"])
def test_ilu_serves_a_public_stiffness_matrix(name):
    A = public("bcsstk24")
    b = A @ noise(A.shape[0])
    assert_solved(A, b, solve(name, A, b, solvers.ilu, rtol=1e-10), 1e-10)


def test_ilu_of_an_indefinite_matrix_is_not_shifted_for_gmres():
    A = sp.diags([-1.0, 1.9, -1.0], [-1, 0, 1], (100, 100))
    assert solve("gmres", A, noise(100), solvers.ilu)[1].iterations == 1


def test_a_zero_pivot_is_found_though_the_loop_that_first_used_the_factors_is_traced_again():
    def fn(A):
        M = solvers.ilu(A)
        return ls.fori_loop(0, 2, lambda _, total: total + M(ls.ones(2, np.float32) * total).sum(), 0)

    with pytest.raises(ls.RunFailed, match="ilu met a zero pivot"):
        run(fn, sp.csr_matrix(np.ones((2, 2), np.float32)))


def test_a_failure_says_what_to_try():
    with pytest.raises(ls.RunFailed, match=r"maxiter iterations \(10,000\): A must be symmetric.*throw=False"):
        solve("cg", public("utm300"), noise(300))
    with pytest.raises(ls.InvalidType, match="cg's M: a LinearOperator"):
        solve("cg", poisson(3), noise(9), lambda _: scipy.sparse.linalg.aslinearoperator(poisson(3)))


def test_gmres_projects_first_where_its_rounding_would_grow():
    """A penalty gives a few huge eigenvalues. If every step multiplied first, the solve would stall."""
    A = poisson(30) + sp.diags(np.where(np.arange(900) < 30, 1e9 * (1 + np.arange(900) % 3), 0))
    b = A @ noise(900)
    assert_solved(A, b, solve("gmres", A, b, rtol=1e-13, maxiter=400), 1e-13)


@every_form
@pytest.mark.parametrize("preconditioned", [False, True])
def test_the_iterates_are_scipys(name, variant, preconditioned):
    A, b = poisson(12) + sp.diags(np.arange(144) / 50), noise(144)
    A = A + sp.eye(144, k=1) / 2 if name in ("gmres", "bicgstab") else A
    M = sp.diags(1 / A.diagonal() if preconditioned else np.ones(144))
    options = {"restart": 4} if name == "gmres" else {}
    x, info = solve(name, A, b, lambda A: M if preconditioned else None, rtol=0, maxiter=8, throw=False,
                    variant=variant, **options)
    if name == "gmres":  # SciPy's preconditions from the left, and counts cycles.
        want = M @ scipy.sparse.linalg.gmres(A @ M, b, restart=4, maxiter=2, atol=0)[0]
    else:
        want = getattr(scipy.sparse.linalg, name)(A, b, M=M, maxiter=8, **{} if name == "minres" else {"atol": 0})[0]
    assert info.iterations == 8 and not info.converged
    np.testing.assert_allclose(x, want, rtol=1e-7)


@every_form
def test_matrices_functions_grids_and_any_scale(name, variant):
    A, b, solver = poisson(6), noise(36), getattr(solvers, name)
    x = np.linalg.solve(A.toarray(), b)

    def on_a_grid(b):
        return solver(lambda u: (A @ u.ravel()).reshape(6, 6), b.reshape(6, 6), M=lambda r: r / 4, **options)[0].ravel()

    options = {"rtol": 1e-11, "variant": variant}
    for fn in (on_a_grid, lambda b: solver(A.toarray(), b, b, **options)[0], lambda b: solver(A, b, **options)[0]):
        for scale in (1e-200, 1e200):
            np.testing.assert_allclose(run(fn, scale * b), scale * x, rtol=1e-8)
    single = solve(name, A.astype("float32"), (1e-30 * b).astype("float32"), variant=variant)[0]
    assert single.dtype == np.float32
    np.testing.assert_allclose(single, 1e-30 * x, atol=1e-33)
    np.testing.assert_allclose(solve(name, sp.eye(3, dtype=int) * 2, np.arange(3), variant=variant)[0], [0, 0.5, 1])


@every_form
def test_nothing_to_do(name, variant):
    A, solver = poisson(3), getattr(solvers, name)
    x, info = run(lambda b: solver(A, b, ls.ones(9), variant=variant), np.zeros(9))
    assert not x.any() and tuple(info) == (0, 0, True)
    x, info = run(lambda b: solver(A, b, ls.ones(9), variant=variant), A @ np.ones(9))
    assert (x == 1).all() and tuple(info) == (0, 0, True)
    assert solve(name, np.ones((0, 0)), np.ones(0), variant=variant)[1].converged


@every_form
@pytest.mark.parametrize("A, b, options, cause", [
    (poisson(10), noise(100), {"maxiter": 3}, "in maxiter iterations"),
    (poisson(10), noise(100), {"maxiter": 0}, "in maxiter iterations"),
    (poisson(10), noise(100), {"rtol": 1e-19}, "didn't converge"),
    (poisson(2), np.array([1, np.nan, 1, 1]), {}, "met a NaN"),
    (poisson(2), np.array([1, np.inf, 1, 1]), {"atol": np.inf}, "met a NaN"),
    (sp.diags([1, np.nan]), np.ones(2), {}, "met a NaN"),
    (sp.diags([0.0, 1]), np.array([1.0, 0]), {}, "broke down"),
], ids=["maxiter", "no iterations", "too tight", "nan", "inf", "nan in A", "singular"])
def test_a_solve_that_fails_says_why(name, variant, A, b, options, cause):
    with pytest.raises(ls.RunFailed, match=f"test_solvers.py.*{name} .*{cause}"):
        solve(name, A, b, variant=variant, **options)
    assert not solve(name, A, b, variant=variant, throw=False, **options)[1].converged


@pytest.mark.parametrize("variant", ["classic", "single", "pipelined"])
def test_a_recurrence_that_drifts_is_not_believed(variant):
    A, b = arena(), noise(1100)
    assert_solved(A, b, solve("cg", A, b, solvers.jacobi, rtol=3e-11, variant=variant), 3e-11)
    x, info = solve("cg", A, b, solvers.jacobi, rtol=1e-15, variant=variant, throw=False)
    assert not info.converged and info.residual > 1e-15 * np.linalg.norm(b)


@pytest.mark.parametrize("variant", ["classic", "single"])
def test_minres_takes_an_indefinite_matrix(variant):
    A, b = poisson(15) - 1.1 * sp.eye(225), noise(225)
    assert_solved(A, b, solve("minres", A, b, lambda A: sp.diags(1 + b**2), rtol=1e-9, variant=variant), 1e-9)


def test_a_solve_nests_in_newtons_method_and_logs():
    A, b, logged = poisson(8), noise(64), []

    def fn(A, b):
        def newton(_, u):
            J = A + ls.csr_matrix(sp.eye(64)).with_data(3 * u * u)
            return u + solvers.cg(J, b - A @ u - u**3, M=solvers.ilu(J, 4), atol=1e-13, log="residual")[0]

        return {"u": ls.fori_loop(0, 9, newton, ls.zeros_like(b))}

    u = ls.run_local(ls.trace(fn, A=A, b=b), {"A": A, "b": b}, on_log=lambda _, size, at: logged.append(size))["u"]
    np.testing.assert_allclose(A @ u + u**3, b, atol=1e-12)
    assert logged[0] > 1e-2 and logged[-1] < 1e-13


def untidy(n):
    """Not symmetric, with unsorted and repeated entries."""
    rng = np.random.default_rng(n)
    columns = np.column_stack([rng.integers(0, n, (n, 4)), np.arange(n), rng.integers(0, n, n)])
    data = rng.uniform(-1, 1, columns.shape) + 9 * (np.arange(6) == 4)
    return sp.csr_matrix((data.ravel(), columns.ravel(), 6 * np.arange(n + 1)), (n, n))


def incomplete_lu(a):
    lu = a.copy()
    for i, k in zip(*np.nonzero(np.tril(a, -1))):
        lu[i, k] /= lu[k, k]
        lu[i, k + 1:] -= lu[i, k] * lu[k, k + 1:] * (a[i, k + 1:] != 0)
    return (np.tril(lu, -1) + np.eye(len(a))) @ np.triu(lu)


def relaxed(a, omega):
    d = np.diag(np.diag(a) / omega)
    return (d + np.tril(a, -1)) @ np.linalg.inv(d) @ (d + np.triu(a, 1)) / (2 - omega)


@pytest.mark.parametrize("given_as", ["argument", "constant", "transpose", "dense"])
@pytest.mark.parametrize("n, blocks", [(1, 1), (30, 1), (30, 3), (31, 4), (5, 9), (270, 1)])
def test_blocks_have_the_textbook_factors(n, blocks, given_as):
    A, r = untidy(n), noise(n, 3)
    block = np.arange(n) // -(-n // blocks)
    a = A.toarray() * (block[:, None] == block)

    def fn(B, Bt, r):
        matrix = {"argument": B, "constant": A, "transpose": Bt.T, "dense": B.toarray()}[given_as]
        made = solvers.ilu(matrix, blocks), solvers.ssor(matrix, blocks), solvers.ssor(matrix, blocks, omega=1.5)
        return [(M @ r, M(r[:, 0])) for M in made]

    wanted = a if given_as == "dense" else incomplete_lu(a), relaxed(a, 1), relaxed(a, 1.5)
    for (columns, vector), want in zip(run(fn, A, A.T.tocsr(), r), wanted):
        np.testing.assert_allclose(want @ columns, r, atol=1e-12)
        assert np.array_equal(vector, columns[:, 0])


def test_a_block_that_outgrows_its_room_and_a_zero_pivot_are_named():
    def lopsided(heavy):
        counts = np.where(np.arange(4000) // 1000 == heavy, 21, 1) if heavy is not None else np.full(4000, 6)
        return sp.csr_matrix((np.ones(24000), np.repeat(np.arange(4000), counts), np.cumsum([0, *counts])))

    graph = ls.trace(lambda A: {"y": solvers.ilu(A, 4)(np.ones(4000))}, A=lopsided(None))
    with pytest.raises(ls.RunFailed, match="trace the graph with this matrix"):
        ls.run_local(graph, {"A": lopsided(2)})
    with pytest.raises(ls.RunFailed, match="ilu met a zero pivot"):
        solve("gmres", public("ex14")[::-1], np.ones(3251), solvers.ilu)


@pytest.mark.parametrize("options", [
    {"lower": True}, {"lower": False}, {"lower": True, "trans": "T"}, {"lower": False, "unit_diagonal": True},
])
@pytest.mark.parametrize("shape", [(600,), (40, 2)])
def test_a_sparse_triangle(options, shape):
    A, b = untidy(shape[0]), noise(*shape)
    want = scipy.linalg.solve_triangular(A.toarray(), b, **options)
    np.testing.assert_allclose(run(lambda A, b: ls.solve_triangular(A, b, **options), A, b), want, rtol=1e-11)
    triangle, rest = (sp.tril if options["lower"] else sp.triu)(A), {**options, "lower": None}
    np.testing.assert_allclose(run(lambda b: ls.solve_triangular(triangle, b, **rest), b), want, rtol=1e-11)
    with pytest.raises(ls.RunFailed, match="isn't triangular"):
        run(ls.solve_triangular, A, b)


def test_chebyshev_is_its_polynomial():
    values = np.linspace(0.5, 4, 30)
    got = run(lambda r: solvers.chebyshev(lambda v: values * v, 4, bounds=(0.5, 4))(r), np.ones(30))
    polynomial = np.polynomial.Chebyshev.basis(5, (0.5, 4))
    np.testing.assert_allclose(1 - values * got, polynomial(values) / polynomial(0), atol=1e-14)


def test_preconditioners_save_iterations():
    A, b = poisson(40), noise(1600)

    def count(M, **more):
        inputs = {"A": A, "b": b, **more}
        graph = ls.trace(lambda A, b, **more: solvers.cg(A, b, M=M(A, **more), rtol=1e-8), **inputs)
        return ls.run_local(graph, inputs)[1].iterations

    plain = count(lambda A: None)
    assert count(solvers.chebyshev) < 0.35 * plain > count(lambda A: solvers.chebyshev(lambda v: A @ v))
    assert count(solvers.ilu) < count(solvers.ssor) < 0.45 * plain
    cycles = count(lambda A, levels: solvers.multigrid(levels), levels=halved(A))
    assert cycles == count(lambda A: solvers.multigrid(halved(poisson(40)))) < 0.25 * plain
    assert count(lambda A, levels: solvers.multigrid(levels, smoother=solvers.ssor), levels=halved(A)) < 0.25 * plain


@pytest.mark.parametrize("largest", [False, True])
@pytest.mark.parametrize("general", [False, True])
@pytest.mark.parametrize("side, count", [(12, 4), (3, 4), (2, 4), (6, 1)])
def test_lobpcg_finds_the_extreme_eigenvalues(largest, general, side, count):
    A, B = poisson(side), sp.diags(1 + general * np.arange(side**2) / side**2)

    def fn(A, X):
        return solvers.lobpcg(lambda v: A @ v, X, B if general else None, tol=1e-10, largest=largest)

    values, vectors = run(fn, A, noise(side**2, count))
    want = scipy.linalg.eigvalsh(A.toarray(), B.toarray())
    np.testing.assert_allclose(values, want[::-1 if largest else 1][:count], rtol=1e-12)
    np.testing.assert_allclose(vectors.T @ B @ vectors, np.eye(count), atol=1e-12)
    assert np.linalg.norm(A @ vectors - B @ vectors * values, axis=0).max() <= 1.01e-10


def test_lobpcg_with_a_preconditioner_and_constraints():
    A = 3e4 / scipy.sparse.linalg.norm(arena(), 1) * arena()  # The tolerance is absolute.
    want, known = scipy.linalg.eigh(A.toarray(), subset_by_index=(0, 4))

    def fn(A, X, **options):
        return solvers.lobpcg(A, X, M=solvers.ilu(A), Y=known[:, :2], tol=1e-8, largest=False, **options)

    # The three lie in a tight cluster of eight, where SciPy's stalls.
    np.testing.assert_allclose(run(lambda A, X: fn(A, X, maxiter=2000), A, noise(1100, 3))[0], want[2:], rtol=1e-9)
    assert not run(lambda A, X: fn(A, X, maxiter=3, throw=False, return_info=True), A, noise(1100, 3))[2].converged
    for X, cause in [(noise(1100, 3), "in maxiter"), (np.ones((1100, 3)), "independent"), (np.nan * known, "NaN")]:
        with pytest.raises(ls.RunFailed, match=cause):
            run(lambda A, X: fn(A, X, maxiter=3), A, X)


@pytest.mark.parametrize("mistake, cause", [
    (lambda A, b: solvers.cg(A, b[:3]), r"b of shape \(4,\)"),
    (lambda A, b: solvers.cg(A, b, b[:3]), "x0 of the shape"),
    (lambda A, b: solvers.cg(np.ones((4, 3)), b), "square matrix"),
    (lambda A, b: solvers.cg(lambda v: v[1:], b), "keep a vector's shape"),
    (lambda A, b: solvers.cg(A, b, M=solvers.jacobi(np.eye(3))), "can't be applied"),
    (lambda A, b: solvers.cg(A, b, variant="fast"), "'classic', 'single', 'pipelined'"),
    (lambda A, b: solvers.cg(A, b, rtol=-1), "0 or more"),
    (lambda A, b: solvers.cg(A, b, maxiter=1.5), "an integer"),
    (lambda A, b: solvers.gmres(A, b, restart=0), "1 or more"),
    (lambda A, b: solvers.ilu(lambda v: v), "can't take a function"),
    (lambda A, b: solvers.ssor(A, blocks=0), "1 block or more"),
    (lambda A, b: solvers.multigrid(A), "PyAMG's hierarchy"),
    (lambda A, b: solvers.lobpcg(A, b), r"shape \[n, k\]"),
])
def test_a_mistake_is_named(mistake, cause):
    with pytest.raises(ls.Invalid, match=cause):
        run(mistake, poisson(2), np.ones(4))


@pytest.mark.parametrize("scale, dtype", [(1e-9, "float64"), (1e9, "float64"), (1, "float32")])
@pytest.mark.parametrize("is_singular", [False, True])
def test_lobpcgs_default_tolerance_suits_any_scale(scale, dtype, is_singular):
    A = poisson(30)
    A = A - sp.diags(A @ np.ones(900)) if is_singular else A
    values = run(lambda A, X: solvers.lobpcg(A, X, largest=False)[0], (scale * A).astype(dtype),
                 noise(900, 2).astype(dtype))
    np.testing.assert_allclose(values / scale, np.linalg.eigvalsh(A.toarray())[:2], 1e-3, 1e-6)


@pytest.mark.parametrize("M", [solvers.ilu, solvers.ssor])
@pytest.mark.parametrize("transposed", [False, True])
def test_blocks_of_a_sum_with_a_computed_pattern(M, transposed):
    def fn(A, u):
        J = A + ls.csr_matrix((3 * u * u, np.arange(64), np.arange(65)), (64, 64))
        J = J.T if transposed else J
        return solvers.gmres(J, J @ u, M=M(J, blocks=2), rtol=1e-10)[0]

    np.testing.assert_allclose(run(fn, poisson(8), noise(64)), noise(64), atol=1e-8)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("corner", [-0.01, 0])
@pytest.mark.parametrize("variant", ["classic", "single"])
def test_ilu_is_positive_for_minres_at_a_saddle_point(sign, corner, variant):
    constraints = 3 * sp.eye(5, 400) - sp.eye(5, 400, 7)
    A, b = sign * sp.bmat([[poisson(20), constraints.T], [constraints, corner * sp.eye(5)]], "csr"), noise(405)
    result = solve("minres", A, b, solvers.ilu, rtol=1e-8, variant=variant)
    assert_solved(A, b, result, 1e-8)
    assert result[1].iterations < solve("minres", A, b, rtol=1e-8, variant=variant)[1].iterations


@pytest.mark.parametrize("dtype", ["complex64", "complex128"])
def test_multigrid_takes_complex_levels(dtype):
    A, b = sp.diags([-np.exp(0.1j), 2.1, -np.exp(-0.1j)], [-1, 0, 1], (16, 16), "csr", dtype), noise(16).astype(dtype)
    np.testing.assert_allclose(A @ run(lambda A, b: solvers.multigrid([{"A": A}])(b), A, b), b, atol=1e-4)


def test_classic_gmres_hands_over_where_its_basis_decays():
    line, inside = sp.diags([-1, 2, -1.0], [-1, 0, 1], (50, 50)), np.pad(np.ones(2400), 50)
    A = sp.diags(2500 * inside) @ (sp.eye(2500) + sp.kronsum(line, line)) + sp.diags(1 - inside)
    A, b = A.tocsr().astype("f4"), np.ones(2500, "f4")
    x = run(lambda A, b: solvers.gmres(A, b, rtol=1e-3, M=solvers.jacobi(A), variant="classic")[0], A, b)
    assert np.linalg.norm(b - A @ x) <= 1.1e-3 * np.linalg.norm(b)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("size, decades", [(40, 10), (60, 10), (100, 8)])
def test_pipelined_cg_hands_over_where_it_drifts_too_fast(sign, size, decades):
    A, b = sign * sp.diags(np.logspace(0, decades, size)), np.ones(size)
    assert_solved(A, b, solve("cg", A, b, variant="pipelined"), 1e-5)
