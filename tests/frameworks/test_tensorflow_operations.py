"""Each case runs in a TensorFlow session and through `from_tensorflow`."""

import inspect

import numpy as np
import pytest
import tensorflow as tf
from agreement import assert_close, normal, positive_definite
from tensorflow_support import STYLES, Model, v1

import loomsplit as ls

ARRAYS = {
    "x": normal(6), "y": normal(6, seed=1), "m": normal(4, 6), "t": normal(3, 4, 6), "a": positive_definite(6),
    "wild": np.array([-np.inf, -2.5, -1.5, -0.5, 0.0, 0.5, 1.5, 2.5, 1e19, np.inf, np.nan]),
    "n": np.array([7, -7, 7, -7, 0, 5], np.int32), "d": np.array([2, 2, -2, -2, 3, 40], np.int32),
    "i": np.array([3, 0, 1, 1, 2, 0], np.int32), "pairs": np.array([[0, 1], [2, 3], [1, 0]]), "k": np.int32(2),
}
raw = tf.raw_ops


def gradients(x, m, i):
    loss = tf.reduce_mean(tf.tanh(m * tf.gather(x, i)) ** 2) + tf.reduce_max(tf.sqrt(tf.sigmoid(x[1:4])))
    loss += tf.reduce_sum(tf.nn.relu(tf.concat([m, m], 0) @ tf.transpose(m)))
    return [tf.convert_to_tensor(gradient) for gradient in tf.gradients(loss, [x, m])]


CASES = {
    "arithmetic": lambda x, y: (
        x + y, x - 2, x * y, x / y, -x, abs(x) ** y, x % y, x // y, tf.add_n([x, y, x]), tf.maximum(x, y),
        tf.minimum(x, 0), tf.math.squared_difference(x, y), tf.math.divide_no_nan(x, y * 0), tf.math.xlogy(x * 0, y),
        tf.math.multiply_no_nan(x, y), tf.truncatemod(x, y), tf.clip_by_value(x, -0.5, 0.5),
    ),
    "functions": lambda m: [
        f(m) for f in (tf.exp, tf.math.expm1, tf.math.log, tf.math.log1p, tf.sqrt, tf.math.rsqrt, tf.square, tf.sin,
                       tf.cos, tf.tan, tf.sinh, tf.cosh, tf.tanh, tf.sign, tf.math.reciprocal, tf.sigmoid, tf.nn.relu,
                       tf.nn.relu6, tf.nn.leaky_relu, tf.nn.softplus, tf.nn.softmax, tf.nn.log_softmax, tf.nn.l2_loss,
                       tf.norm, tf.reduce_logsumexp, tf.math.reduce_std, tf.zeros_like, tf.ones_like)
    ],
    "narrow dtypes": lambda x, n, d: (
        (u := tf.cast(n, tf.uint8)) // tf.cast(d, tf.uint8), tf.reduce_mean(tf.cast(n, tf.uint64)), tf.cumsum(u),
        (h := tf.cast(x, tf.bfloat16)) // (h + 3), tf.reduce_mean(h), tf.math.unsorted_segment_max(h, abs(d) % 3, 4),
    ),
    "complex numbers": lambda a, m: (
        z := tf.complex(a, a[::-1] / 9), tf.matmul(z, z, adjoint_a=True), tf.linalg.solve(z, z * z, adjoint=True),
        abs(z), tf.linalg.adjoint(z), tf.math.squared_difference(z, z[0]), tf.cast(z, a.dtype), tf.math.angle(z),
        [tf.gradients(tf.math.real(f(z / 9)), z) for f in (tf.sqrt, tf.math.rsqrt, tf.math.reciprocal, tf.tanh)],
    ),
    "rounding": lambda wild: [
        f(wild) for f in (tf.round, tf.floor, tf.math.ceil, tf.math.is_nan, tf.math.is_inf, tf.math.is_finite)
    ],
    "integers": lambda n, d, x: (
        n // d, n % d, tf.truncatediv(n, d), tf.truncatemod(n, d), n / d, n // 2, n & d, n | d, n ^ d,
        tf.bitwise.invert(n), tf.bitwise.left_shift(n, d), tf.bitwise.right_shift(n, d), tf.cast(x * 9, tf.int64),
        tf.reduce_mean(n - 3), tf.reduce_sum(n), tf.cast(n, tf.bool),
    ),
    "selection": lambda x, y, m, i: (
        tf.where(x > y, x, 0), v1.where(x[:4] <= 0, m, -m), (x < y) & ~(x >= 0) | tf.equal(x, y), tf.not_equal(i, 1),
        tf.one_hot(i - 1, 3), tf.one_hot(i, 4, axis=0),
    ),
    "reductions": lambda t: (
        tf.reduce_sum(t), tf.reduce_sum(t, [0, -1], True), tf.reduce_sum(t, []), tf.reduce_mean(t, 1),
        tf.reduce_prod(t, 0), tf.reduce_max(t, 1), tf.reduce_min(t), tf.reduce_all(t > 0, 0), tf.reduce_any(t > 2),
        tf.argmax(t, 1), tf.argmin(t, -1, tf.int32), tf.math.top_k(t, 2), tf.sort(t, 1), tf.argsort(t),
    ),
    "running": lambda m: [
        f(m, 1, exclusive, reverse) for f in (tf.cumsum, tf.math.cumprod) for exclusive in (False, True)
        for reverse in (False, True)
    ],
    "products": lambda x, m, t: (
        tf.matmul(m, m, transpose_a=True), tf.matmul(t, m, adjoint_b=True), tf.linalg.matvec(m, x),
        tf.tensordot(t, m, 2), tf.einsum("bij,kj->kib", t, m), tf.einsum("...j,j", t, x), tf.nn.bias_add(m, x),
    ),
    "linear algebra": lambda a, m, x: (
        tf.linalg.cholesky(a), tf.linalg.solve(a, tf.transpose(m)), tf.linalg.band_part(m, 1, 2), tf.linalg.diag(x),
        tf.linalg.triangular_solve(a, tf.transpose(m), adjoint=True), tf.linalg.diag_part(m), tf.linalg.trace(a),
        tf.linalg.set_diag(m, x[:4]), tf.eye(3), tf.linalg.inv(a), tf.linalg.det(a),
    ),
    "moving": lambda x, m, t, k: (
        tf.transpose(t, [2, 0, 1]), tf.reshape(t, [-1, 2]), tf.expand_dims(x, -1), tf.squeeze(m[:1]), tf.unstack(m),
        tf.stack([x, x], 1), tf.concat([m, m], -1), tf.split(x, 3), tf.split(m, [1, -1, 2], 1), tf.tile(m, [2, 3]),
        tf.reverse(t, [0, -1]), tf.roll(m, [1, -2], [0, 1]), tf.roll(x, k, 0), tf.broadcast_to(x, [2, 6]),
        tf.pad(m, [[1, 0], [2, 3]]), tf.pad(x, [[1, 1]], constant_values=7), tf.pad(m, [[1, 2], [0, 2]], "REFLECT"),
        tf.pad(x, [[2, 1]], "SYMMETRIC"), tf.ensure_shape(x, [None]), tf.stack([k, 1]), tf.stack([k, 1]) * 2,
    ),
    "shapes are folded": lambda t, x: [
        (tf.shape(u), tf.size(u), tf.rank(u), tf.reshape(u, [tf.shape(u)[0] * 2, -1]), tf.range(tf.shape(u)[-1], 0, -2),
         tf.fill(tf.shape(u)[1:], x[0]), tf.reduce_sum(u), tf.zeros(tf.reduce_prod(tf.shape(u)) // 2),
         tf.range(0.0, tf.cast(tf.rank(u), tf.float32), 0.25), tf.linspace(x[0], 1, tf.shape(u)[0]))
        for u in [v1.placeholder_with_default(t, None)]
    ],
    "slices": lambda x, m, t, k: (
        x[1:-1], x[::-2], t[..., None, 1], t[1, :, 2:99], x[k], x[-k], m[k, 1:3], t[:, k, k - 1],
        tf.slice(m, [1, 2], [-1, 2]), tf.slice(m, [k, 1], [2, -1]),
        raw.TensorStridedSliceUpdate(input=x, begin=[1], end=[5], strides=[2], value=x[:2]),
        raw.TensorStridedSliceUpdate(input=m, begin=[k, 0], end=[k + 2, k], strides=[1, 1], value=m[:2, 4:]),
    ),
    "gathers": lambda x, m, t, i, pairs, k: (
        tf.gather(x, i), tf.gather(t, pairs, axis=1), tf.gather(m, k, axis=-1), tf.gather(t, pairs, batch_dims=1),
        tf.gather(t, pairs, axis=2, batch_dims=1), tf.gather_nd(m, pairs), tf.gather_nd(t, pairs),
    ),
    "scatters": lambda x, m, t, i, pairs: [
        *(f(t, pairs, m[:3]) for f in (tf.tensor_scatter_nd_update, tf.tensor_scatter_nd_add, tf.tensor_scatter_nd_sub,
                                       tf.tensor_scatter_nd_min, tf.tensor_scatter_nd_max)),
        tf.scatter_nd(i[:, None], x, [5]), tf.math.unsorted_segment_sum(x, i - 1, 4),
        tf.math.unsorted_segment_max(tf.transpose(m), i - 1, 4),
    ],
    "gradients": gradients,
}


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("name", CASES)
def test_agrees_with_tensorflow(name, dtype):
    inputs = {key: ARRAYS[key] for key in inspect.signature(CASES[name]).parameters}
    inputs = {key: a.astype(dtype) if a.dtype.kind == "f" else a for key, a in inputs.items()}
    model = Model(CASES[name], "functional", **inputs)
    assert_close(ls.run_local(model.imported(), inputs), model.run(**inputs))


@pytest.mark.parametrize("fn", [
    lambda x, k: tf.gather(x, [k - 3]),
    lambda x, k: tf.gather_nd(x, [[k + 4]]),
    lambda x, k: tf.tensor_scatter_nd_add(x, [[k - 3]], x[:1]),
    lambda x, k: k // (k - 2),
    lambda x, k: tf.linalg.inv(tf.stack([x[:2], x[:2] * 2])),
    lambda x, k: tf.linalg.solve(tf.stack([x[:2], x[:2] * 2]), x[:2, None]),
    lambda x, k: tf.debugging.check_numerics(x / 0, "overflow"),
])
def test_what_fails_in_tensorflow_fails_the_run(fn):
    inputs = {"x": ARRAYS["x"], "k": ARRAYS["k"]}
    model = Model(fn, "functional", **inputs)
    with pytest.raises(tf.errors.InvalidArgumentError):
        model.run(**inputs)
    graph = model.imported()
    with pytest.raises(ls.RunFailed):
        ls.run_local(graph, inputs)


@pytest.mark.parametrize("gradient", [tf.raw_ops.SqrtGrad, tf.raw_ops.RsqrtGrad, tf.raw_ops.ReciprocalGrad])
def test_a_zero_gradient_stays_zero_on_an_infinite_slope(gradient):
    inputs = {"y": np.array([0, np.inf, 2]), "dy": np.array([0.0, 0, 3])}
    model = Model(lambda y, dy: gradient(y=y, dy=dy), "functional", **inputs)
    assert_close(ls.run_local(model.imported(), inputs), model.run(**inputs))


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("name", ["elu", "selu", "softsign", "relu6", "leaky_relu"])
def test_an_activation_and_its_gradient(name, dtype):
    def fn(x, dy):
        return [y := getattr(tf.nn, name)(x), *tf.gradients(y, x, dy)]

    x = np.concatenate([ARRAYS["wild"], [6, 7, -30]]).astype(dtype)
    inputs = {"x": x, "dy": normal(len(x)).astype(dtype)}
    model = Model(fn, "functional", **inputs)
    assert_close(ls.run_local(model.imported(), inputs), model.run(**inputs))


@pytest.mark.parametrize("axes", [None, 1, -1, (0, 2), ()])
def test_the_gradient_of_a_product(axes):
    inputs = {"t": np.where(ARRAYS["t"] > 2, 0, ARRAYS["t"])}
    model = Model(lambda t: tf.gradients(tf.reduce_prod(t, axes), t), "functional", **inputs)
    assert_close(ls.run_local(model.imported(), inputs), model.run(**inputs))


def window_gradient(m, k):
    return tf.gradients(tf.sin(tf.slice(m, [k - 1, k], [2, 3])), m)


def written(m):
    rows = tf.TensorArray(m.dtype, size=4)
    return tf.while_loop(lambda i, _: i < 4, lambda i, rows: (i + 1, rows.write(i, 2 * m[i])), [0, rows])[1]


LISTED = {
    "convolutions": lambda t, m: (
        tf.nn.conv2d(t[None], kernel := tf.reshape(t, [2, 3, 6, 2]), [2, 1], "SAME"),
        tf.nn.conv2d(t[None], kernel, 1, [[0, 0], [1, 2], [2, 0], [0, 0]], dilations=2),
        tf.nn.depthwise_conv2d(t[None], kernel, [1, 2, 2, 1], "SAME"), tf.nn.conv1d(t, kernel[0], 1, "VALID"),
        tf.nn.conv3d(t[None, ..., None], tf.reshape(m, [2, 2, 3, 1, 2]), [1, 1, 2, 2, 1], "SAME"),
    ),
    "pools": lambda t: [
        pool(tf.cast(x, tf.float32), 3, 2, padding) for padding in ("SAME", "VALID")
        for pool in (tf.nn.max_pool, tf.nn.avg_pool) for x in (t, t[None], t[None, ..., None])
    ],
    "slogdet": lambda a, t: [
        tf.linalg.slogdet(x) for x in (a, -a[1:, 1:], t[:, :, :4], 0 * a, np.nan * a, a[:1, :1] / 0)
    ],
    "euclidean norm": lambda t, n, wild: [
        tf.math.reduce_euclidean_norm(x, axes, keepdims=axes == 0)
        for x in (t, n, wild[:, None], tf.complex(t, t * t), tf.cast(t, tf.float16)) for axes in (None, 0, -1, [])
    ],
    "tensor diagonals": lambda a, m, n, wild: (
        [tf.linalg.tensor_diag(x) for x in (m, n, wild)], tf.linalg.tensor_diag_part(a),
        tf.linalg.tensor_diag_part(tf.reshape(a, [2, 3, 2, 3])), tf.gradients(tf.linalg.tensor_diag_part(a * a), a),
    ),
    "repeated labels": lambda a, t, m, wild: (
        tf.gradients(tf.einsum("ii", a * a), a), tf.gradients(tf.einsum("...ii->...i", t[..., :4] ** 2), t),
        [raw.Einsum(inputs=[x], equation=f) for x, f in [(wild, "i->iii"), (m, "ij->jiji"), (t, "i...->i...i")]],
        raw.Einsum(inputs=[m], equation="ij...->...jij"), raw.Einsum(inputs=[m, a], equation="ij,jk->kik"),
    ),
    "a slice's gradient": lambda m, k: (
        window_gradient(m, k), tf.cond(k > 0, lambda: window_gradient(m * 2, k), lambda: [m]),
        tf.while_loop(lambda i, _: i < 4, lambda i, m: (i + 1, m + window_gradient(m, i)[0]), [1, m]),
    ),
    "whole TensorArrays": lambda m, t, k: (
        written(m).concat(), written(tf.transpose(t, [1, 0, 2])).concat(),
        tf.TensorArray(m.dtype, size=2).split(m, [2, 2]).stack(),
        tf.TensorArray(t.dtype, size=3).scatter([k, 0, 1], t).concat(),
    ),
}


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("name", LISTED)
def test_other_operations_of_the_listed_kinds(name, style):
    inputs = {key: ARRAYS[key] for key in inspect.signature(LISTED[name]).parameters}
    model = Model(LISTED[name], style, **inputs)
    assert_close(ls.run_local(model.imported(), inputs), model.run(**inputs))


def test_a_scatter_that_would_grow_its_array_fails():
    def size(m, k):
        return tf.TensorArray(m.dtype, size=4, dynamic_size=True).scatter([k, 0, 1, 2], m).size()

    inputs = {"m": ARRAYS["m"], "k": np.int32(7)}
    model = Model(size, "functional", **inputs)
    with pytest.raises(ls.RunFailed, match="can't grow"):
        ls.run_local(model.imported(), inputs)
