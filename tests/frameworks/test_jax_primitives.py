"""Each case runs in JAX and through `from_jax`."""

import inspect

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from agreement import assert_close, leaves_of, normal, positive_definite
from jax import lax
from jax.experimental import sparse
from jax.scipy import special

import loomsplit as ls

ARRAYS = {
    "x": normal(6), "y": normal(6, seed=1), "m": normal(4, 6), "t": normal(3, 4, 6), "a": positive_definite(6),
    "wild": np.array([-np.inf, -1e30, -2.5, -1.5, -0.5, -0.0, 0.0, 0.5, 1.5, 2.5, 3e9, 1e19, np.inf, np.nan]),
    "n": np.array([7, -7, 7, -7, 0, 5, -2**31], np.int32), "d": np.array([2, 2, -2, -2, 3, 0, -1], np.int32),
    "i": np.array([0, 5, -1, 9, -20, 2], np.int32), "j": np.array([3, 0, 1, 1, 7, -2], np.int32),
    "unique": np.array([4, 99, -1, 0, -99], np.int32), "k": np.int32(2), "far": np.int32(50),
    "wide": normal(6, 6, seed=3),
}

CASES = {
    "arithmetic": lambda x, y: (x + y, x - 2, x * y, x / y, -x, abs(x) ** y, x**3, x**-2, x**0, x % y, x // y),
    "functions": lambda x: [
        f(x) for f in (jnp.exp, jnp.expm1, jnp.exp2, jnp.sin, jnp.cos, jnp.tan, jnp.sinh, jnp.cosh, jnp.tanh, jnp.sign,
                       jnp.square, jnp.sqrt, lax.rsqrt, jnp.log, jnp.log1p, jnp.log2, jnp.log10)
    ],
    "special functions": lambda x, y, wild: [jnp.arctan2(x, y), jnp.hypot(x, y)] + [
        f(v) for v in (x, wild) for f in (
            jnp.arcsin, jnp.arccos, jnp.arctan, jnp.arcsinh, jnp.arccosh, jnp.cbrt, lax.erf, lax.erfc,
            lambda v: lax.lgamma(abs(v)),
        )
    ],
    "composed functions": lambda x, y, n, wild: [
        special.erfinv(jnp.tanh(3 * x)), special.erfinv(wild), special.digamma(9 * x), special.digamma(wild[2:]),
        special.polygamma(n[:6] % 4, 3 * y), special.zeta(1 + abs(x), abs(y)), special.i0e(20 * x), special.i1e(20 * x),
        special.gammainc(abs(x), abs(y)), special.betainc(abs(x), abs(y), 0.3), lax.cumlogsumexp(x),
    ],
    "bits of floats": lambda x, n, wild: (
        jnp.signbit(wild[:-1]), jnp.copysign(2.0, x), jnp.frexp(x), jnp.nextafter(wild, 1.5).view(jnp.int32)[:-2],
        lax.reduce_precision(wild * 1.1, 5, 3), x.view(jnp.uint8), n.view(jnp.int16).view(jnp.float32)[::2],
        lax.population_count(n), lax.clz(n), jnp.bitwise_xor.reduce(n), jnp.bitwise_or.reduce(n[:2]),
    ),
    "any reduction": lambda m, t: (
        lax.reduce((t, -t), (1.0, 0.0), lambda a, b: (a[0] * b[0], lax.max(a[1], b[1])), (0, 2)),
        lax.reduce_max(m[:0], [0]), lax.approx_min_k(m, 2),
    ),
    "windows": lambda m, t: (
        lax.reduce_window(t, 0.0, lax.add, (2, 1, 5), (1, 2, 2), "SAME", (1, 2, 1), (2, 1, 1)),
        lax.reduce_window(m, 1.0, lax.mul, (2, 3), (1, 1), "VALID"),
        lax.reduce_window(m, 1.0, lax.add, (9, 15), (2, 1), "SAME"),
        jax.value_and_grad(lambda m: (lax.reduce_window(m, -np.inf, lax.max, (3, 2), (2, 1), "SAME") ** 2).sum())(m),
    ),
    "convolutions": lambda x, m, t: (
        jnp.convolve(x, x[:3]), jax.scipy.signal.convolve2d(m, m[:3, :3], "same"),
        jnp.convolve(jnp.tile(x, 30), jnp.tile(x, 25)) / 9,
        jax.grad(lambda both: lax.conv_general_dilated(*both, [2], [(1, 2)], [2], [2], feature_group_count=2).var())(
            (t, t.reshape(12, 2, 3))
        ),
    ),
    "nn": lambda m: [
        f(m) for f in (jax.nn.relu, jax.nn.sigmoid, jax.nn.softmax, jax.nn.log_softmax, jax.nn.softplus, jax.nn.gelu,
                       jax.nn.logsumexp, jax.nn.standardize)
    ],
    "rounding": lambda wild: (jnp.round(wild), lax.round(wild), jnp.floor(wild), jnp.ceil(wild), jnp.trunc(wild)),
    "not finite": lambda wild: (
        jnp.isnan(wild), jnp.isinf(wild), jnp.nan_to_num(wild), jnp.maximum(wild, 1), jnp.argmax(wild), jnp.max(wild),
        lax.rem(wild, 2.0), jnp.sinh(wild), jnp.cosh(wild), jnp.nanmin(wild),
    ),
    "casts saturate": lambda wild: (wild.astype(jnp.int32), wild.astype(int), wild.astype(bool)),
    "integer division": lambda n, d: (lax.div(n, d), lax.rem(n, d), n // d, n % d, n / d),
    "bits": lambda n, d, i: (
        n & d, n | d, n ^ d, ~n, n << d, n >> d, lax.shift_right_logical(n, d), lax.shift_right_logical(-i, i * 7),
        n << 32, n >> 40, d ** abs(d),
    ),
    "selection": lambda x, y, j: (
        jnp.where(x > y, x, 0), jnp.clip(x, -0.5, y), lax.clamp(x, y, x + 1), lax.select_n(abs(j) % 3, x, y, -x),
        (x < y) & (x != 0) | (x >= 1), jax.nn.one_hot(j, 4),
    ),
    "reductions": lambda t, n: (
        t.sum(), t.sum((0, 2)), t.max(1), t.min(), t.prod(1), t.mean(0), t.std(), t.argmax(1), t.argmin(), n.sum(),
        (t > 0).all(0), (t > 0).any(), jnp.linalg.norm(t),
    ),
    "running": lambda m: (
        jnp.cumsum(m, 1), jnp.cumprod(m, 1), lax.cummax(m, 1), lax.cummin(m, 0, True), lax.cumsum(m, 0, True),
        lax.associative_scan(jnp.add, m, axis=1),
    ),
    "products": lambda x, m, t, n: (
        x @ x, m @ x, x @ m.T, m @ m.T, t @ x, jnp.einsum("bij,bkj->bki", t, t), jnp.einsum("aij,bij", t, t),
        jnp.einsum("aij,ij->ja", t, m), jnp.outer(x, x), lax.dot_general(x, m, (((), ()), ((), ()))), n[:5] @ n[:5],
    ),
    "moving": lambda x, m, t: (
        t.transpose(2, 0, 1), t.reshape(-1, 2), lax.reshape(m, (24,), (1, 0)), m[::-1, 1::2], jnp.stack([x, x], 1),
        jnp.split(x, [1, 4]), jnp.tile(m, (2, 3)), jnp.roll(m, 2, 1), jnp.broadcast_to(x[:, None], (2, 6, 3)),
        jnp.tril(m), jnp.diag(x), jnp.diagonal(m), jnp.repeat(x, 2), jnp.arange(100.0), jnp.linspace(0, x[0], 5),
    ),
    "padding": lambda m: (
        jnp.pad(m, 1), jnp.pad(m, 2, "edge"), jnp.pad(m, 1, "wrap"), lax.pad(m, 7.0, [(1, -1, 2), (-2, 3, 1)]),
    ),
    "sorting": lambda m, wild, i, j: (
        jnp.sort(m, 0), jnp.argsort(m), jnp.argsort(wild[::-1]), jnp.argsort(j, descending=True), lax.top_k(m, 2),
        lax.sort((j // 4, i, j), num_keys=2), jnp.median(m),
    ),
    "searching": lambda x, y: (
        jnp.searchsorted(jnp.sort(x), y), jnp.searchsorted(jnp.sort(x), x, "right"), jnp.interp(y, jnp.sort(x), x),
    ),
    "slices clamp": lambda x, m, k, far: (
        x[k], x[far], x[-far], m[k, far], lax.dynamic_slice(m, (far, k), (2, 3)), jnp.roll(x, k),
        lax.dynamic_update_slice(m, -m[:2, :2], (-far, far)), lax.dynamic_slice(x, (5,), (3,)),
    ),
    "gathers clamp": lambda x, m, t, i, j, k: (
        x[i], m[j], m[:, i], m[j, i], t[j, :, i], t[:, j, i], t[j[:, None], i], t[1:, k, i], m[j, 1:4], t[..., i],
        t[k, ::2], x[np.array([1, 70])], t[:2, :, k],
    ),
    "gathers fill": lambda x, m, n, i, j, far: (
        jnp.take(x, i), jnp.take(m, i, 1), jnp.take(n, i), jnp.take(x > 0, i), jnp.take(x, far),
        m.at[j, i].get(mode="fill", fill_value=-1), jnp.take(x, i, mode="wrap"), jnp.take(x, np.array([1, 70])),
        jnp.take_along_axis(m, jnp.stack([i, j, i, j]), 1),
    ),
    "batched windows": lambda m, t, i, j: (
        jax.vmap(lambda row, k: row[k])(m, j[:4]),
        jax.vmap(lambda k: lax.dynamic_slice(t, (k // 3, k, k), (2, 2, 3)))(i),
        jax.vmap(lambda row, k: row.at[k].add(1))(m, j[1:5]),
        jax.vmap(lambda row, k: lax.dynamic_update_slice(row, -row[:2], (k,)))(m, i[:4]),
    ),
    "scatters drop": lambda x, m, t, unique, k, far: (
        x.at[unique].set(x[:5]), x.at[k].set(1), x.at[far].set(1), m.at[:, unique].set(m[:, :5] + 1),
        m.at[k, far].add(1), m.at[1:3, ::2].set(0), t.at[k, :, unique].set(2), m.at[far].set(3, mode="clip"),
        x.at[np.array([1, 70])].set(5), (x > 0).at[unique].set(True), x.at[:0].set(1), m.at[unique + far].set(1),
        x.at[jnp.stack([unique, unique + far])].set(x[:5]),
    ),
    "scatters combine": lambda x, y, m, t, i, j: (
        x.at[i].add(y), x.at[i].subtract(y), x.at[i].multiply(y), x.at[i].min(y), x.at[i].max(y), m.at[j, i].add(y),
        t.at[:, j].add(1), x.at[i].add(y, mode="clip"), j.at[i].max(i), jax.ops.segment_sum(x, j, 4),
        jax.ops.segment_max(x, j, 4), jnp.bincount(j, length=5),
    ),
    "linear algebra": lambda a, wide, x, m: (
        jnp.linalg.solve(wide, x), jnp.linalg.inv(wide), jnp.linalg.det(wide), jnp.linalg.cholesky(a),
        jnp.linalg.cholesky(-a), jax.scipy.linalg.lu_factor(jnp.stack([wide, wide.T])),
        jax.scipy.linalg.cho_solve(jax.scipy.linalg.cho_factor(a), x),
        jax.scipy.linalg.solve_triangular(a, m.T, trans=1, lower=True), lax.linalg.triangular_solve(a, m),
        lax.linalg.triangular_solve(a / 9, m, transpose_a=True, unit_diagonal=True),
    ),
    "decompositions": lambda a, m, t, x: (
        jnp.linalg.qr(m), jnp.linalg.qr(m.T, "complete"), jnp.linalg.eigvalsh(a), abs(jnp.linalg.eigh(a)[1]),
        jnp.linalg.svd(t, compute_uv=False), abs(jnp.linalg.svd(m)[0]), jnp.linalg.pinv(t), jnp.linalg.lstsq(m.T, x),
        jnp.linalg.norm(m, 2), jax.grad(lambda a: jnp.linalg.eigvalsh(a)[-1])(a),
    ),
    "reflections and bands": lambda x, y, m, t: (
        jnp.linalg.qr(t, "raw"), lax.linalg.householder_product(m.T, x[:3]),
        lax.linalg.tridiagonal_solve(x, y, x + 2, m.T),
    ),
    "complex numbers": lambda x, y, m: (
        (z := lax.complex(x, y)) * z.conj() / (z + 1), abs(z), jnp.exp(z), z**3, z.real - z.imag, lax.conj(x), m @ z,
        jnp.vdot(z, z), lax.convert_element_type(z, int), z.at[jnp.array([1, 70, 1])].add(1j), z.prod(),
        jax.grad(lambda z: abs(jnp.sin(z)).sum())(z), lax.scan(lambda c, e: (c * e, c), z[0], z),
    ),
    "complex and oblong matrices": lambda m, wide, x: (
        jnp.linalg.solve(z := wide + 1j * wide[::-1], x), jax.scipy.linalg.lu(m), jax.scipy.linalg.lu(z[:, :3]),
        jnp.linalg.qr(z[:, :3], "complete"), jnp.linalg.qr(z[:3]), [abs(part) for part in jnp.linalg.eigh(z)],
        jax.scipy.linalg.solve_triangular(z + 9 * jnp.eye(6), x, trans="C"),
    ),
    "sparse products": lambda m, t, x: (
        (rows := sparse.BCSR.fromdense(m * (m > 0), nse=20)) @ x, rows @ jnp.outer(x, x), rows.to_bcoo().T @ m,
        sparse.BCSR.fromdense(t, nse=24, n_batch=1) @ x, sparse.BCOO.fromdense(t, nse=24, n_batch=1) @ x,
    ),
    "transforms": lambda x, t: (
        jnp.fft.fftn(t), jnp.fft.ifft(t, axis=1), jnp.fft.rfft2(t, (4, 5)), jnp.fft.irfft2(t + 1j), jnp.fft.irfft(x, 7),
        [jnp.fft.fft(x, n) for n in (1, 37, 257, 17 * 19, 960)],
    ),
    "gradients": lambda x, m, i: jax.grad(lambda x, m: jnp.tanh(m @ x[i]).var() + x[::2].max(), (0, 1))(x, m),
}


@pytest.mark.parametrize("x64", [False, True], ids=["x32", "x64"])
@pytest.mark.parametrize("name", CASES)
def test_agrees_with_jax(name, x64):
    fn = leaves_of(CASES[name])
    inputs = {key: ARRAYS[key] for key in inspect.signature(CASES[name]).parameters}
    inputs = {key: a if x64 or a.dtype.kind != "f" else a.astype(np.float32) for key, a in inputs.items()}
    with jax.enable_x64(x64):
        assert_close(ls.run_local(ls.from_jax(fn, **inputs), inputs), jax.jit(fn)(**inputs))
