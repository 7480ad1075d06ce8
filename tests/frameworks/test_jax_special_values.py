"""Every kind of arithmetic that is imported from JAX, on NaN and infinities."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from agreement import leaves_of
from jax import lax
from jax.experimental import sparse
from jax.scipy import special
from special_values import arrays, assert_agrees_or_fails, elements

import loomsplit as ls

UNARY = """
abs sign neg square sqrt rsqrt cbrt exp exp2 expm1 log log1p logistic sin cos tan sinh cosh tanh asin acos atan asinh
acosh atanh floor ceil round erf erfc erf_inv lgamma digamma bessel_i0e bessel_i1e is_finite real imag conj
""".split()
BINARY = "add sub mul div rem pow atan2 max min eq ne lt le gt ge nextafter complex zeta polygamma igamma igammac"
ELEMENTWISE = {
    **{name: (getattr(lax, name), 1) for name in UNARY}, **{name: (getattr(lax, name), 2) for name in BINARY.split()},
    **{f"power {k}": (lambda x, k=k: x**k, 1) for k in (-2, -1, 0, 1, 2, 3, 0.5, -0.5, 2.0)},
    **{f"to {to}": (lambda x, to=to: x.real.astype(to), 1) for to in ("bool", "int8", "int64", "uint32", "float16")},
    **{name: (getattr(jax.nn, name), 1) for name in ("relu", "softplus", "gelu")},
    "clamp": (lax.clamp, 3), "betainc": (lax.betainc, 3), "logaddexp": (jnp.logaddexp, 2), "hypot": (jnp.hypot, 2),
    "divmod": (jnp.divmod, 2), "ndtri": (special.ndtri, 1), "precision": (lambda x: lax.reduce_precision(x, 4, 3), 1),
    "constants": (lambda x: (x * 0, x * 1, x * 2, x / 1, x / 2, 0 / x, x - x, x / x, x == x, 1**x), 1),
    "to complex": (lambda x: (x.astype(complex), x.astype(bool)), 1),
}
ROW, SHORT, SQUARE, LARGE, TALL = (19,), (3,), (3, 3), (20, 20), (5, 3)
PLACES, ENTRIES = np.arange(19) % 4, np.int32([[0, 1], [2, 2], [2, 0]])
ALONG = {
    **{name: getattr(jnp, name) for name in "sum prod max min argmax argmin cumsum cumprod sort argsort".split()},
    **{name: getattr(lax, name) for name in ("cummax", "cummin", "cumlogsumexp")},
    **{name: getattr(jnp.fft, name) for name in ("fft", "ifft", "rfft", "irfft")},
    **{name: lambda x, name=name: getattr(lax, name)(x, 2) for name in ("top_k", "approx_max_k", "approx_min_k")},
    "softmax": jax.nn.softmax, "logsumexp": special.logsumexp, "search": lambda x: jnp.searchsorted(jnp.sort(x), x),
    "sum pool": lambda x: lax.reduce_window(x, np.zeros((), x.dtype), lax.add, [2], [1], "SAME"),
    "max pool": (pool := lambda x: lax.reduce_window(x, -np.inf, lax.max, [2], [1], "SAME")),
    "min pool": lambda x: lax.reduce_window(x, np.inf, lax.min, [2], [1], "SAME"),
    "pool's gradient": jax.grad(lambda x: pool(x).sum()),
}
FACTORS = {
    **{name: getattr(lax.linalg, name) for name in ("cholesky", "lu", "qr")},
    **{name: getattr(jnp.linalg, name) for name in ("inv", "det", "slogdet", "eigvalsh", "svdvals")},
    "reflectors": lambda a: jnp.linalg.qr(a, "raw"),
}
SOLVES = {
    "matmul": jnp.matmul, "solve": jnp.linalg.solve, "upper": jax.scipy.linalg.solve_triangular,
    "unit lower": lambda a, b: jax.scipy.linalg.solve_triangular(a, b, lower=True, unit_diagonal=True),
}
WHOLE = {
    **{f"{name} {shape}": (fn, [shape]) for name, fn in ALONG.items() for shape in (SHORT, (16,), (67,))},
    **{f"{name} {shape}": (fn, [shape]) for name, fn in FACTORS.items() for shape in (SQUARE, LARGE, TALL)},
    **{f"{name} {b}": (fn, [a, b]) for name, fn in SOLVES.items() for a in (SQUARE, LARGE) for b in (a, a[:1])},
    **{
        f"scatter {how}": (lambda a, b, how=how: getattr(a.at[PLACES], how)(b), [SHORT, ROW])
        for how in ("add", "subtract", "multiply", "min", "max")
    },
    "dot": (jnp.vdot, [ROW, ROW]), "outer": (lambda a, b: a[:, None] @ b[None], [ROW, SHORT]),
    "convolve": (jnp.convolve, [ROW, SHORT]), "inside": (lambda a, b: jnp.convolve(a, b, "valid"), [ROW, SHORT]),
    "convolve 2": (lambda a, b: jax.scipy.signal.convolve2d(a, b, "same"), [TALL, SQUARE]),
    "dilated": (lambda a, b: lax.conv_general_dilated(a, b, [1], [(0, 0)], [2], [2]), [(1, 1, 19), (1, 1, 3)]),
    "tridiagonal": (lambda a, b: lax.linalg.tridiagonal_solve(a[2].at[0].set(0), a[1] + 9, a[0], b), [SQUARE] * 2),
    "reflections": (lax.linalg.householder_product, [TALL, SHORT]),
    "coo": (lambda a, b: sparse.BCOO((a, ENTRIES), shape=SQUARE) @ b, [SHORT, SHORT]),
    "padded coo": (lambda a, b: sparse.BCOO((a, ENTRIES + 1), shape=SQUARE) @ b, [SHORT, SQUARE]),
    "csr": (lambda a, b: sparse.BCSR((a, ENTRIES[:, 1], np.int32([0, 1, 1, 3])), shape=SQUARE) @ b, [SHORT, SHORT]),
    "padded csr": (
        lambda a, b: sparse.BCSR((a, *map(np.int32, ([1, 2, 3], [0, 1, 1, 2]))), shape=SQUARE) @ b,
        [SHORT, SHORT],
    ),
}


@pytest.mark.parametrize("name", [*ELEMENTWISE, *WHOLE])
def test_it_gives_jaxs_value_or_fails(name, subtests):
    function, operands = ELEMENTWISE.get(name) or WHOLE[name]
    fn, compared = leaves_of(lambda **inputs: function(*inputs.values())), 0
    for dtype in ("float16", "bfloat16", "float32", "float64", "complex64", "complex128"):
        if operands == 3 and "complex" in dtype:
            continue
        cases = (elements if name in ELEMENTWISE else arrays)(operands, dtype)
        with jax.enable_x64():
            try:
                (compiled := jax.jit(lambda *x: jax.tree.leaves(function(*x))))(*cases[0])
                graph = ls.from_jax(fn, **dict(zip("abc", cases[0])))
            except (TypeError, ValueError, RuntimeError):  # One of the two has none for this dtype.
                continue
            with subtests.test(dtype):
                assert_agrees_or_fails(graph, compiled, cases)
        compared += 1
    assert compared or name.endswith(str(TALL))


@pytest.mark.parametrize("size", [1, 3, 40, 200])
def test_a_step_may_be_rejected_after_a_cholesky_of_nan(size):
    def step(old, new):
        factor = jnp.linalg.cholesky(jnp.diag(jnp.full(size, jnp.sqrt(new))) + 0.1)
        return jnp.where(jnp.log(factor.diagonal()).sum() > 0, new, old), factor

    inputs = {"old": np.float32(2), "new": np.float32(-1)}
    for ours, theirs in zip(ls.run_local(ls.from_jax(step, **inputs), inputs), step(**inputs)):
        np.testing.assert_array_equal(ours, theirs)


def test_a_singular_system_may_be_guarded():
    def guarded(a, b):
        x = jnp.linalg.solve(a, b)
        return jnp.where(jnp.isfinite(x).all(), x, 0), jnp.where(abs(jnp.linalg.det(a)) > 1, jnp.linalg.inv(a) @ b, 0)

    inputs = {"a": np.float32([[1, 2], [2, 4]]), "b": np.float32([1, 3])}
    np.testing.assert_array_equal(ls.run_local(ls.from_jax(guarded, **inputs), inputs), guarded(**inputs))


def test_a_complex_amplitude_may_have_the_logarithm_of_zero():
    z = np.complex64([complex(-np.inf, phase) for phase in range(-9, 10)])
    np.testing.assert_array_equal(ls.run_local(ls.from_jax(lambda z: jnp.exp(z), z=z), {"z": z}), jnp.exp(z))
