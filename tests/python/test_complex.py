"""Complex numbers, against NumPy and SciPy."""

import itertools
import operator

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.linalg
import scipy.sparse
import scipy.sparse.linalg
from hypothesis import given
from numpy_oracle import draw_axis, numpy_2_promotion, run, shapes

import loomsplit as ls

DTYPES = ["complex128", "complex64"]
FUNCTIONS = (
    "abs angle sqrt exp expm1 log log2 log10 log1p sin cos tan sinh cosh tanh arcsin arccos arctan arcsinh arccosh "
    "arctanh square"
).split()


def normal(shape, dtype="complex128", seed=0):
    return np.random.default_rng(seed).standard_normal((*np.atleast_1d(shape), 2)).view(complex)[..., 0].astype(dtype)


def grid(values, dtype):
    return np.array([complex(a, b) for a in values for b in values], dtype)


def agree(fn, *values, ulps=0, scale=0):
    """Each element to so many units in the last place of its magnitude, or of `scale`."""
    with numpy_2_promotion():
        want = np.asarray(fn(np, *values))
        got = run(lambda *symbols: fn(ls, *symbols), *values)
        assert (got.dtype, got.shape) == (want.dtype, want.shape)
        if not ulps:
            return np.testing.assert_array_equal([got.real, got.imag], [want.real, want.imag])
        info = np.finfo(want.dtype)
        np.testing.assert_allclose(got, want, ulps * info.eps, ulps * (scale * info.eps + info.smallest_subnormal))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", FUNCTIONS)
def test_functions(name, dtype):
    sizes = 10.0 ** np.random.default_rng(1).uniform(-12, 1.3, 4000)
    near_the_circle = np.exp(1j * np.arange(500)) * (1 + sizes[:500])
    z = np.concatenate([normal(4000) * sizes, near_the_circle, 1 + normal(500) * sizes[:500] + 1e-6j]).astype(dtype)
    if name in ("log1p", "expm1"):  # NumPy's lose their digits near zero.
        wide = z.astype(np.clongdouble)
        series = wide + (1 if name == "expm1" else -1) * wide**2 / 2 + wide**3 / (6 if name == "expm1" else 3)
        want = np.where(abs(z) < 1e-5, series, getattr(np, name)(wide))
        np.testing.assert_allclose(run(getattr(ls, name), z), want, 100 * np.finfo(dtype).eps)
    else:
        agree(lambda xp, z: getattr(xp, name)(z), z, ulps=8, scale=name.startswith("log"))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", "abs angle sqrt log arcsin arccos arctan arcsinh arccosh arctanh tanh".split())
def test_branch_cuts_and_extreme_sizes(name, dtype):
    info = np.finfo(dtype)
    sizes = [0.0, 0.5, 2.0, float(info.max) ** 0.75, float(info.tiny)] + [float(info.max) / 2] * (name[:3] != "arc")
    agree(lambda xp, z: getattr(xp, name)(z), grid(sizes + [-size for size in sizes], dtype), ulps=8, scale=1e-30)


@pytest.mark.parametrize("dtype", DTYPES)
def test_corners(dtype):
    z = grid([0.0, -0.0, 1.0, -2.0, np.inf, -np.inf, np.nan], dtype)
    for name in "real imag conj negative isnan isinf isfinite nan_to_num round logical_not".split():
        agree(lambda xp, z: getattr(xp, name)(z), z)
    for name in ["abs", "sqrt", "log"]:
        agree(lambda xp, z: getattr(xp, name)(z), z[~np.isnan(z)], ulps=2)
    for name in ["add", "sub", "mul", "eq", "ne"]:
        agree(lambda _, a, b: getattr(operator, name)(a, b), z[:, None], z)
    agree(lambda _, a, b: a / b, z[:, None], z, ulps=2)
    agree(lambda xp, x: xp.exp(x + 0j), np.array([1000, -np.inf, np.inf], z.real.dtype))
    agree(lambda xp, z: xp.sqrt(-1 * z), np.ones(1, dtype))


@pytest.mark.parametrize("dtype", DTYPES)
def test_division_and_powers(dtype):
    a, b, huge = normal(2000, dtype), normal(2000, dtype, 1), float(np.finfo(dtype).max) / 100
    agree(lambda _, a, b: (a * huge) / (b * huge), a, b, ulps=4)
    agree(lambda _, a, b: a**b, a, b, ulps=50)
    for exponent in [0, 1, 2, 3, -1, -4, 0.5, 1.5, 2j]:
        agree(lambda _, a: a**exponent, a, ulps=20)
    agree(lambda _, b: 0 ** b, np.array([0, 2, 1.5], dtype))
    np.testing.assert_allclose(run(ls.sign, np.append(a, 0).astype(dtype)), np.append(a / abs(a), 0), rtol=1e-6)


def test_promotion():
    for dtype, other in itertools.product(
        ["complex64", "complex128", "float16", "float32", "float64", "int8", "int32", "uint64", "bool"],
        [2j, np.complex64(2j), np.complex128(2j)],
    ):
        weak = "complex64" if np.dtype(dtype).kind in "fc" else "complex128"
        got = run(lambda x: x * other + other, np.array([0, 1], dtype))
        assert (got.tolist(), got.dtype) == ([2j, 4j], np.promote_types(dtype, getattr(other, "dtype", weak)))
    agree(lambda xp, z: xp.stack([z * 2, z + 0.5, z - np.int8(1), z.astype(bool) * z]), normal(3, "complex64"))
    agree(lambda _, z: z.astype("complex64").astype("complex128"), normal(3))


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data())
def test_reductions_and_movement(dtype, data):
    small = st.integers(-4, 4)
    z = data.draw(hnp.arrays(dtype, shapes(1, 1), elements=st.builds(complex, small, small)))
    axis = draw_axis(data, z.ndim)
    for name in ["sum", "cumsum", "flip", "any", "count_nonzero"]:
        agree(lambda xp, z: getattr(xp, name)(z, axis), z)
    for name in ["mean", "var", "std"]:
        agree(lambda xp, z: getattr(xp, name)(z, axis), z, ulps=200, scale=1)
    agree(lambda xp, z: xp.prod(z / 4, axis), z, ulps=300, scale=1)
    agree(lambda xp, z: xp.linalg.norm(z, axis=axis), z, ulps=4)
    agree(lambda xp, z: xp.concatenate([xp.roll(z, 1, axis), xp.where(z.real > 0, z, z * 1j)], axis).T, z)
    agree(lambda xp, z: xp.pad(xp.take(z, [0, -1, 0], axis), 1, constant_values=2j), z)
    agree(lambda xp, z: xp.vdot(z, z + 1) + xp.ravel(z) @ xp.ravel(z), z)


def test_updates():
    z, places, values = normal(5), np.array([4, 0, 4]), normal(3, seed=1)
    want = z.copy()
    np.add.at(want, places, values)
    np.testing.assert_array_equal(run(lambda z, i: z.at[i].add(values), z, places), want)
    np.testing.assert_array_equal(run(lambda z, i: z.at[i].multiply(1j).at[:1].set(2), z, 4), [2, *z[1:4], z[4] * 1j])
    many = normal(10_000)
    got = run(lambda z: ls.segment_sum(z, ls.arange(10_000) % 2, 2), many)
    np.testing.assert_allclose(got, many.reshape(-1, 2).sum(0), 1e-12)


@pytest.mark.parametrize("dtype", DTYPES)
def test_dense_algebra(dtype):
    a, b = normal((2, 6, 6), dtype), normal((2, 6, 3), dtype, 1)
    for fn in [
        lambda xp, a, b: a @ b, lambda xp, a, b: a.real @ b, lambda xp, a, b: a @ b.imag,
        lambda xp, a, b: xp.einsum("nij,njk->ik", a, b), lambda xp, a, b: xp.linalg.solve(a, b),
        lambda xp, a, b: xp.linalg.solve(a[0], b[0, :, 0]), lambda xp, a, b: xp.linalg.inv(a),
        lambda xp, a, b: xp.linalg.cholesky(a @ xp.swapaxes(a.conj(), 1, 2) + xp.eye(6, dtype=dtype)),
    ]:
        agree(fn, a, b, ulps=100, scale=1)
    tolerance = {"rtol": 0, "atol": 1e4 * np.finfo(dtype).eps}
    for options in itertools.product("NTC", [False, True], [False, True]):
        want = scipy.linalg.solve_triangular(a[0], b[0], *options)
        got = run(lambda a, b: ls.solve_triangular(a, b, *options), a[0], b[0])
        np.testing.assert_allclose(got / abs(want).max(), want / abs(want).max(), **tolerance)
    definite = a[0] @ a[0].conj().T + np.eye(6, dtype=dtype)
    for lower in [False, True]:
        got = run(lambda a, b: ls.linalg.cho_solve((ls.cholesky(a, upper=not lower), lower), b), definite, b[0])
        np.testing.assert_allclose(definite @ got, b[0], **tolerance)


def test_a_real_factor_takes_half_the_products():
    for a, products in [(np.eye(4), 2), (np.eye(4) * 1j, 4)]:
        assert str(ls.trace(lambda a, z: {"y": a @ z}, a=a, z=normal(4))).count("matmul") == products
        sparse = scipy.sparse.csr_matrix(a)
        assert str(ls.trace(lambda a, z: {"y": a @ z}, a=sparse, z=normal(4))).count("spmv") == products
        assert str(ls.trace(lambda z: {"y": sparse @ z}, z=normal(4))).count("spmv") == products


@pytest.mark.parametrize("format", ["csr", "csc", "coo"])
def test_sparse_matrices(format):
    a = scipy.sparse.random(30, 30, 0.2, format, random_state=0)
    a, z = type(a)((a + 1j * a.T + scipy.sparse.eye(30))), normal(30)
    for fn in [
        lambda a, z: a @ z, lambda a, z: a @ z.real, lambda a, z: a.conj().T @ z, lambda a, z: a.real @ z + a.imag @ z,
        lambda a, z: (2j * a - a.T) @ z, lambda a, z: a.diagonal(), lambda a, z: a.toarray(), lambda a, z: abs(a) @ z,
        lambda a, z: a.data,
    ]:
        np.testing.assert_allclose(run(fn, a, z), fn(a, z), rtol=0, atol=1e-13)


def test_loops_and_branches():
    def program(c, xs):
        z = ls.while_loop(lambda z: abs(z) < 2, lambda z: z * z + c, 0)
        turned, steps = ls.scan(lambda total, x: (total * 1j + x, total), 0.0, xs)
        chosen = ls.cond(z.imag > 0, lambda: 1, lambda: turned)
        ls.log("z", z)
        return z, steps, chosen, ls.fori_loop(0, 3, lambda _, weak: weak * 1j, 1) * xs[0]

    inputs, logged = {"c": 0.5 - 0.7j, "xs": normal(4, "complex64")}, []
    z, steps, chosen, last = ls.run_local(ls.trace(program, **inputs), inputs, on_log=lambda *a: logged.append(a[1]))
    want = 0
    while abs(want) < 2:
        want = want * want + inputs["c"]
    totals = list(itertools.accumulate(inputs["xs"], lambda total, x: total * np.complex64(1j) + x))
    assert (z, logged, z.dtype) == (want, [want], "complex128")
    assert (steps.tolist(), steps.dtype) == ([0, *totals[:-1]], "complex64")
    assert (chosen, chosen.dtype) == (1 if want.imag > 0 else totals[-1], "complex64")
    assert (last, last.dtype) == (-1j * inputs["xs"][0], "complex64")


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("method", "cg/classic cg/single cg/pipelined minres/classic minres/single".split())
def test_solvers_of_hermitian_matrices(method, dtype):
    solver, variant = method.split("/")
    hop, rtol = scipy.sparse.diags(np.exp(1j * np.arange(99.0)), 1), 1e-10 if dtype == "complex128" else 1e-4
    a, b = (hop + hop.conj().T + 2.1 * scipy.sparse.eye(100)).tocsr().astype(dtype), normal(100, dtype)
    for M in [lambda a: None, ls.solvers.jacobi, ls.solvers.chebyshev]:
        x = run(lambda a, b: getattr(ls.solvers, solver)(a, b, b, rtol=rtol, M=M(a), variant=variant)[0], a, b)
        assert x.dtype == dtype and np.linalg.norm(a @ x - b) <= 1.1 * rtol * np.linalg.norm(b)


@pytest.mark.parametrize("variant", ["classic", "single"])
@pytest.mark.parametrize("solver, most_iterations", [("gmres", 200), ("bicgstab", 250)])
def test_helmholtz_takes_scipys_iterations(solver, most_iterations, variant):
    """SciPy's take 190 and 187. Solving for the two parts as one real vector would take thousands."""
    line = scipy.sparse.diags([-1, 2, -1], [-1, 0, 1], (60, 60))
    a = (scipy.sparse.kronsum(line, line) - (0.3 + 0.15j) * scipy.sparse.eye(3600)).tocsr()
    b = np.eye(1, 3600, 1830)[0]
    for M in [lambda a: None, ls.solvers.jacobi, lambda a: ls.solvers.ilu(a.real + 2 * scipy.sparse.eye(3600))]:
        def solve(a, b):
            return getattr(ls.solvers, solver)(a, b, rtol=1e-8, M=M(a), variant=variant)

        x, info = ls.run_local(ls.trace(solve, a=a, b=b), {"a": a, "b": b})
        assert np.linalg.norm(a @ x - b) <= 1e-8 and info.iterations <= most_iterations


@pytest.mark.parametrize("fn", [
    lambda z: z < 1, ls.max, ls.sort, ls.floor, lambda z: z % 2, lambda z: ls.copysign(z, z), ls.erf,
    ls.linalg.eigh, ls.linalg.svd, ls.linalg.qr,
    ls.linalg.det, ls.linalg.pinv, lambda z: z.at[[0, 0]].multiply(2), lambda z: z.astype(float),
    lambda z: z.real.at[0].set(1j), lambda z: ls.solvers.lobpcg(z, z[:, :1].real),
    lambda z: ls.solvers.ilu(scipy.sparse.eye(9, dtype=complex))(z),
])
def test_what_has_no_complex_form_is_refused(fn):
    with pytest.raises(ls.InvalidType, match="complex"):
        run(fn, normal((9, 9)))


def test_a_part_is_a_view():
    def program(z):
        part = z.real
        part += 1
        return z

    with pytest.raises(ls.Invalid, match="would change this Array"):
        run(program, normal(3))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", "exp tan tanh arcsin arccos arctan arcsinh arccosh arctanh".split())
def test_limits_at_infinity(name, dtype):
    info = np.finfo(dtype)
    sizes = [0.0, 1.0, np.inf] + [float(info.max), float(info.smallest_subnormal)] * ("arc" in name)
    z = grid(sizes + [-size for size in sizes], dtype)
    with np.errstate(all="ignore"):
        want = getattr(np, name)(z)
    got, known = run(getattr(ls, name), z), ~np.isnan(want)
    for part in (np.real, np.imag):
        np.testing.assert_allclose(part(got[known]), part(want[known]), 1e-6, 1e-30)


def test_signs_of_extreme_sizes_and_whole_powers():
    z = np.array([complex(1.7e308, -1.7e308), complex(5e-324, 5e-324), complex(-np.inf, 1)])
    np.testing.assert_allclose(run(ls.sign, z), [(1 - 1j) / 2**0.5, (1 + 1j) / 2**0.5, -1], 1e-15)
    agree(lambda _, z: z**3.0, np.array([2 + 1j, -3 + 0j]))


@pytest.mark.parametrize("variant", ["classic", "single"])
def test_bicgstab_starts_again_after_a_breakdown(variant):
    """SciPy's stops here, with a residual above the first."""
    line = scipy.sparse.diags([-1, 2, -1], [-1, 0, 1], (30, 30))
    a = (scipy.sparse.kronsum(line, line) - (4 - 0.08j) * scipy.sparse.eye(900)).tocsr()
    b = np.eye(1, 900, 465)[0]
    x = run(lambda a, b: ls.solvers.bicgstab(a, b, rtol=1e-6, maxiter=50_000, variant=variant)[0], a, b)
    assert np.linalg.norm(a @ x - b) <= 1e-6


@pytest.mark.parametrize("name", ["ssor", "ilu", "lobpcg", "solve_triangular"])
def test_a_solver_that_needs_a_real_matrix_says_so(name):
    solver, others = getattr(ls.solvers, name, ls.solve_triangular), [np.ones((3, 1))] * (name not in ("ssor", "ilu"))
    with pytest.raises(ls.InvalidType, match=f"{name} doesn't take complex"):
        run(lambda a: solver(a, *others), scipy.sparse.eye(3, dtype=complex))


def test_a_real_triangle_takes_a_complex_side():
    a, b = scipy.sparse.diags([2.0, 1], [0, 1], (5, 5)).tocsr(), normal(5)
    np.testing.assert_allclose(a @ run(ls.solve_triangular, a, b), b, 1e-14)
