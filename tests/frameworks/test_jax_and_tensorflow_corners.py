"""NaN, zeros, long and extreme terms, and checks: an import does what its framework does, or fails and says why."""

import itertools
import os
import platform
import subprocess
import sys

import jax
import jax.numpy as jnp
import numpy as np
import pytest
import tensorflow as tf
from agreement import assert_close, leaves_of, run_on
from jax import lax
from jax.experimental import sparse
from tensorflow_support import STYLES, Model

import loomsplit as ls

ROWS = np.float32(list(itertools.product([np.nan, np.inf, -np.inf, 0.0, -0.0, 1, -2], repeat=3)))
NUMBERS = ROWS[~np.isnan(ROWS).any(1)]
TWICE = np.tile(np.arange(len(ROWS)), 2)


def from_jax(fn, **inputs):
    fn = leaves_of(fn)
    return ls.run_local(ls.from_jax(fn, **inputs), inputs), jax.jit(fn)(**inputs)


def from_tensorflow(fn, **inputs):
    model = Model(fn, "tf.function", **inputs)
    return ls.run_local(model.imported(), inputs), model.run(**inputs)


def pooled(x):
    return lax.reduce_window(x, -np.inf, lax.max, (1, 2), (1, 1), "SAME")


JAX_ORDERINGS = {
    "maximum": lambda x: 1 / jnp.maximum(x[:, 0], x[:, 1]),
    "minimum": lambda x: 1 / jnp.minimum(x[:, 0], x[:, 1]),
    "clamp": lambda x: 1 / lax.clamp(*x.T),
    "running": lambda x: (1 / lax.cummax(x, 1), 1 / lax.cummin(x, 1, reverse=True)),
    "one place": lambda x: jax.lax.map(lambda row: 1 / row.at[row.size - 1].max(row[0]), x),
    "scatter max": lambda x: 1 / x[:, 0].at[TWICE].max(x[:, 1:].T.ravel()),
    "scatter min": lambda x: 1 / x[:, 0].at[TWICE].min(x[:, 1:].T.ravel()),
    "pool's gradient": lambda x: jax.grad(lambda x: pooled(x).sum())(x),
    "zeta": lambda x: jax.scipy.special.zeta(x[:, 0] + 1, x[:, 1]),
}
TENSORFLOW_ORDERINGS = {
    "argmax": lambda x: (tf.argmax(x, 1), tf.argmin(x, 1), tf.argmax(tf.cast(x, tf.float16), 1)),
    "scatter max": lambda x: tf.tensor_scatter_nd_max(x[:, 0], TWICE[:, None], tf.concat([x[:, 1], x[:, 2]], 0)),
    "scatter min": lambda x: tf.tensor_scatter_nd_min(x[:, 0], TWICE[:, None], tf.concat([x[:, 1], x[:, 2]], 0)),
    "segments": lambda x: tf.math.unsorted_segment_max(x, np.indices(ROWS.shape)[0] - 3, len(ROWS)),
    "clip": lambda x: tf.raw_ops.ClipByValue(t=x[:, 0], clip_value_min=x[:, 1], clip_value_max=x[:, 2]),
    "two zeros": lambda x: [1 / f(x[i, 2], x[7 - i, 2]) for f in (tf.maximum, tf.minimum) for i in (3, 4)],
}


@pytest.mark.parametrize("name", JAX_ORDERINGS)
def test_jax_orders_nan_and_zeros(name):
    assert_close(*from_jax(JAX_ORDERINGS[name], x=ROWS))


@pytest.mark.parametrize("name", TENSORFLOW_ORDERINGS)
def test_tensorflow_orders_nan_and_zeros(name):
    assert_close(*from_tensorflow(TENSORFLOW_ORDERINGS[name], x=ROWS))


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
def test_jaxs_top_k_tells_the_zeros_apart(dtype):
    assert_close(*from_jax(lambda x: (lax.top_k(x, 2), lax.approx_min_k(x, 2)), x=NUMBERS.astype(dtype)))


@pytest.mark.parametrize("run, top_k", [(from_jax, lax.top_k), (from_tensorflow, tf.math.top_k)])
def test_nan_among_numbers_has_no_rank(run, top_k):
    assert_close(*run(lambda x: list(top_k(x, 2)), x=np.float32([[np.nan] * 3, [1, 3, 2]])))
    with pytest.raises(ls.RunFailed, match="met NaN"):
        run(lambda x: list(top_k(x, 2)), x=np.float32([1, 3, 2, np.nan]))


@pytest.mark.parametrize("dtype", ["float32", "complex64", "float64"])
@pytest.mark.parametrize("shape", [(300_001,), (2, 2500, 3), (100,)])
def test_jaxs_long_running_sums_dont_drift(shape, dtype, cluster):
    axis, x = len(shape) // 2, np.full(shape, 0.1, dtype)
    graph = ls.from_jax(lambda x: {"up": lax.cumsum(x, axis), "down": lax.cumsum(x, axis, reverse=True)}, x=x)
    found, exact = run_on(cluster, graph, {"x": x})[0], (np.indices(shape)[axis] + 1) * x
    for sums in (found["up"], np.flip(found["down"], axis)):
        np.testing.assert_allclose(sums, exact, rtol=50 * np.finfo(dtype).eps)


def test_a_long_product_doesnt_drift():
    x = np.full(3_000_000, 1 + 3e-7, "float32")
    np.testing.assert_allclose(from_jax(lambda x: x.prod(), x=x)[0]["00"], float(x[0]) ** len(x), rtol=1e-6)


@pytest.mark.parametrize("x", [
    [0] + [1e5] * 11, [1e-5] * 5 + [1e5] * 9, [1e5] * 6 + [1e-5] * 9 + [1e15], [1e30, 1e30, 1e-30, 0], [2, -3, 0.5, 4],
])
def test_running_products_overflow_only_where_the_frameworks_do(x, cluster):
    def scaled(products):
        return products, products * 1e25

    x = np.float32([x, np.sign(x)])
    assert_close(*from_jax(lambda x: scaled(jnp.cumprod(x, 1)), x=x))
    assert_close(*from_tensorflow(lambda x: scaled(tf.math.cumprod(x, 1, True, True)), x=x[:, ::-1]))
    run_on(cluster, ls.from_jax(lambda x: {"y": jnp.cumprod(x, 1)}, x=x), {"x": x})


def finite_or_fail(x):
    with tf.control_dependencies([tf.debugging.check_numerics(tf.sqrt(x), "diverged")]):
        return x - 1


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("fn", [
    finite_or_fail,
    lambda x: tf.debugging.assert_all_finite(tf.sqrt(x), "diverged") + 1,
    lambda x: tf.while_loop(lambda k, x: k < 3, lambda k, x: (k + 1, finite_or_fail(x)), [0, x])[1],
    lambda x: tf.cond(x < 9, lambda: finite_or_fail(x), lambda: x),
])
def test_a_check_of_numbers_runs_though_nothing_reads_it(fn, style):
    model = Model(fn, style, x=np.float64(5))
    graph = model.imported()
    assert_close(ls.run_local(graph, {"x": 5.0}), model.run(x=5.0))
    with pytest.raises(tf.errors.InvalidArgumentError):
        model.run(x=-1.0)
    with pytest.raises(ls.RunFailed, match="diverged"):
        ls.run_local(graph, {"x": -1.0})


@pytest.mark.parametrize("measure", [lambda array: array.size(), lambda array: tf.shape(array.stack())])
def test_a_tensor_array_cant_grow_unnoticed(measure):
    def filled(n, size=3):
        array = tf.TensorArray(tf.int32, size, dynamic_size=True, element_shape=())
        return measure(tf.while_loop(lambda k, _: k < n, lambda k, a: (k + 1, a.write(k, k)), [0, array])[1])

    assert_close(*from_tensorflow(filled, n=np.int32(3)))
    with pytest.raises(ls.RunFailed, match="dynamic_size can't grow"):
        from_tensorflow(filled, n=np.int32(4))
    with pytest.raises(ls.Invalid, match="dynamic_size can't grow"):
        from_tensorflow(lambda n: filled(n, 0), n=np.int32(4))


@pytest.mark.parametrize("dtype", ["float32", "complex128"])
def test_only_a_matrixs_own_pivots_decide_whether_it_is_singular(dtype):
    a, b = np.array([[[1, np.nan], [0, 1]], [[1, 2], [2, 4]]], dtype), np.full((2, 2, 1), np.nan, dtype)
    for fn in (lambda a, b: tf.linalg.solve(a, b), lambda a, b: tf.linalg.inv(a)):
        with pytest.raises(ls.RunFailed, match="not invertible"):
            ls.run_local(Model(fn, "tf.function", a=a, b=b).imported(), {"a": a, "b": b})


def test_a_solution_may_overflow():
    a, b = np.float32([[1e-30, 0], [0, 1]]), np.float32([[1e20], [1]])
    assert_close(*from_tensorflow(lambda a, b: tf.linalg.solve(a, b), a=a, b=b))


def side_by_side(array, x):
    with tf.control_dependencies([array.write(i, x[i]).flow for i in range(3)]):
        return array.stack()


def from_a_loop(array, x):
    def body(i):
        with tf.control_dependencies([array.write(i, x[i]).flow]):
            return i + 1

    with tf.control_dependencies(tf.nest.flatten(tf.while_loop(lambda i: i < 3, body, [0]))):
        return array.stack()


def in_turn(count, body, state):
    return tf.while_loop(lambda i, _: i < count, lambda i, s: (i + 1, body(i, s)), (0, state), parallel_iterations=1)[1]


def twice_written(array, value):
    array = array.write(0, value)
    return array.write(1, array.read(0) + 1).read(1)


def adding_to_each(start, row):
    return in_turn(2, lambda i, rows: rows.write(i + 1, rows.read(i) + start.read(row)), start).stack()


@pytest.mark.parametrize("fn", [
    lambda new, a, x: adding_to_each(a.write(0, x[0]), 0),
    lambda new, a, x: in_turn(3, lambda i, s: twice_written(new(), s), x[0]),
    lambda new, a, x: in_turn(3, lambda i, s: s + a.write(i, x[i]).read(i), x[0]),
    lambda new, a, x: in_turn(3, lambda i, b: in_turn(1, lambda j, c: c.write(i, x[i]), b), a).stack(),
    lambda new, a, x: in_turn(2, lambda i, b: b.write(i + 1, 2 * b.read(i)), a.write(0, x[0])).stack(),
    lambda new, a, x: in_turn(2, lambda i, s: tf.map_fn(lambda v: tf.reduce_sum(tf.scan(tf.add, v * s)), s), x),
])
def test_a_tensor_array_that_is_read_through_its_writes_is_imported(fn):
    def new():
        return tf.TensorArray(tf.float32, 3, element_shape=(), clear_after_read=False)

    x = np.float32([1, 2, 3])
    model = Model(lambda x: fn(new, new(), x), "frames", x=x)
    assert_close(ls.run_local(model.imported(), {"x": x}), model.run(x=x))


@pytest.mark.parametrize("fill", [
    side_by_side, from_a_loop,
    lambda a, x: adding_to_each(a.write(0, x[0]), 1),
    lambda array, x: array.write(1, array.write(0, x[0]).read(0)).stack(),
    lambda a, x: tf.while_loop(lambda i, _: i < 3, lambda i, _: (i + 1, a.write(i, x[i])), [0, a])[1].stack(),
    lambda a, x: in_turn(2, lambda i, b: b.write(i + 1, a.read(i) + x[0]), a).stack(),
    lambda a, x: in_turn(3, lambda i, _: in_turn(1, lambda j, b: b.write(i, x[i]), a), a).stack(),
])
def test_a_tensor_array_that_is_changed_in_place_is_refused(fill):
    model = Model(lambda x: fill(tf.TensorArray(tf.float32, 3, element_shape=(), clear_after_read=False), x), "frames",
                  x=np.float32([1, 2, 3]))
    with pytest.raises(ls.Invalid, match="TensorArray that is changed in place"):
        model.imported()


def test_one_error_names_every_refusal():
    def fn(a):
        values = jnp.linalg.eig(a)[0]
        return jnp.sort(values), jnp.linalg.svd(a + 1j)[1], lax.approx_max_k(a, 1, aggregate_to_topk=False)

    with pytest.raises(ls.Invalid, match=r"(?s)approx_top_k.*\n  eig at.*\n  sort on complex64.*\n  svd on complex64"):
        ls.from_jax(fn, a=np.eye(300, dtype="float32"))
    model = Model(lambda x, i: (x[i : i + 2], tf.linalg.diag(x, k=1), tf.math.igamma(x, x)), "tf.function",
                  x=np.ones(3), i=np.int32(1))
    with pytest.raises(ls.Invalid) as raised:
        model.imported()
    assert all(name in str(raised.value) for name in ("StridedSlice", "MatrixDiagV3", "Igamma"))


def test_sparse_matrices_with_padding_and_negative_indices():
    def fn(a, indices):
        padded = [kind.fromdense(a, nse=7) for kind in (sparse.BCOO, sparse.BCSR)]
        padded.append(sparse.bcsr_concatenate([padded[1]] * 2, dimension=0))
        return [matrix @ a[0] for matrix in (*padded, sparse.BCOO((a[0], indices), shape=a.shape))]

    a, indices = np.float32([[1, 2, 3], [0, 0, 0], [0, 4, 0]]), np.int32([[-1, 0], [0, -1], [-3, 1]])
    assert_close(*from_jax(fn, a=a, indices=indices))


@pytest.mark.parametrize("dtype", ["float32", "float64", "complex64"])
def test_a_zero_makes_no_running_product_drift_or_loop(dtype):
    x = np.r_[np.full(100_000, 1 + 2.0**-20 + 2.0**-23), 0, 5].astype(dtype)
    graph = ls.from_jax(lambda x: jnp.cumprod(x), x=x)
    np.testing.assert_allclose(ls.run_local(graph, {"x": x}), np.cumprod(x.astype(np.result_type(x, "d"))), rtol=1e-6)
    assert "loop" not in str(graph)


def test_padding_inside_a_row_meets_no_infinity():
    def product(x):
        return sparse.BCSR((np.float32([1, 0]), np.int32([1, 2]), np.int32([0, 2])), shape=(1, 2)) @ x

    assert from_jax(product, x=np.float32([np.inf, 3]))[0]["00"].tolist() == [3]


@pytest.mark.parametrize("guard", [
    lambda x, takes: jax.vmap(lambda x, t: lax.cond(t, lambda: lax.top_k(x, 2)[0], lambda: x[1:]))(x, takes),
    lambda x, takes: jnp.where(takes[:, None], lax.top_k(x, 2)[1], 0),
    lambda x, takes: jnp.where(takes, lax.top_k(x.T, 2, axis=0)[0], 0),
])
def test_nan_needs_no_rank_in_a_row_that_is_discarded(guard):
    x = np.float32([[1, 4, 2], [np.nan, 4, 2]])
    assert_close(*from_jax(guard, x=x, takes=np.bool_([1, 0])))
    with pytest.raises(ls.RunFailed, match="met NaN"):
        from_jax(guard, x=x, takes=np.bool_([0, 1]))


def neighbours(x):
    return (x[lax.top_k(-x, 2)[1]] ** 2).mean()


@pytest.mark.parametrize("run, guard", [
    (from_jax, lambda x, takes: jnp.where(takes, 2 * lax.top_k(x, 2)[0][:, 1] + 1, 0)),
    (from_jax, lambda x, takes: jnp.where(takes, lax.top_k(x, 2)[1].sum(1), 0).sum()),
    (from_jax, lambda x, takes: jax.vmap(lambda x, t: lax.cond(t, neighbours, lambda _: 0.0, x))(x, takes)),
    (from_jax, lambda x, takes: lax.map(lambda k: jnp.where(takes, jax.vmap(neighbours)(k * x), 0), x[0])),
    (from_tensorflow, lambda x, takes: tf.where(takes, tf.reduce_mean(2 * tf.math.top_k(x, 2)[0], 1), 0)),
    (from_tensorflow, lambda x, takes: tf.where(takes, tf.math.top_k(x, 2)[1][:, 0], -1)),
    (from_jax, lambda x, takes: jnp.where(takes[:, None], jax.nn.softmax(lax.top_k(x, 2)[0]), 0)),
    (from_tensorflow, lambda x, takes: tf.where(takes[:, None], (v := tf.math.top_k(x, 2)[0]) / v[:, :1], 0)),
])
def test_a_row_with_nan_may_be_discarded_after_further_operations(run, guard):
    x = np.float32([[1, 4, 2], [np.nan, 4, 2]])
    assert_close(*run(guard, x=x, takes=np.bool_([1, 0])))
    with pytest.raises(ls.RunFailed, match="met NaN"):
        run(guard, x=x, takes=np.bool_([0, 1]))


@pytest.mark.parametrize("use", [
    lambda best: best, jnp.cumsum, lambda best: jnp.where(best > 0, 1, 0), lambda best: best[::-1, :1] * 0,
    lambda best: lax.while_loop(lambda s: s.sum() < 9, lambda s: s + 1, best),
    lambda best: lax.cond(best[0, 0] > 0, lambda: best.min(), lambda: 0.0),
])
def test_a_row_with_nan_fails_if_another_use_keeps_it(use):
    def fn(x, takes):
        best = lax.top_k(x, 2)[0]
        return jnp.where(takes[:, None], best, 0), use(best)

    assert_close(*from_jax(fn, x=np.float32([[1, 4, 2], [0, 4, 2]]), takes=np.bool_([1, 0])))
    with pytest.raises(ls.RunFailed, match="met NaN"):
        from_jax(fn, x=np.float32([[1, 4, 2], [np.nan, 4, 2]]), takes=np.bool_([1, 0]))


@pytest.mark.parametrize("run, functions", [(from_jax, lax), (from_tensorflow, tf.math)])
def test_zeta_and_polygamma_at_poles_and_infinities(run, functions):
    orders, points = [0, 1, 2, 3, 30, -1, 0.5, np.inf, np.nan], [np.inf, -np.inf, np.nan, 0, -2, 1, 0.5, -0.5, 2.5]
    n, x = np.array([pair for pair in itertools.product(orders, points) if pair != (30, -0.5)]).T  # That one cancels.
    with jax.enable_x64():
        assert_close(*run(lambda n, x: (functions.zeta(n, x), functions.polygamma(n, x)), n=n, x=x))


def test_tensorflows_zero_remainders_and_steep_roots():
    x = np.float32([-2, 2, 0, -0.0, 3])
    assert_close(*from_tensorflow(lambda x: (1 / (x % 2), 1 / (x % -2)), x=x))
    assert_close(*from_tensorflow(lambda y: tf.raw_ops.RsqrtGrad(y=y, dy=1e-7 / y), y=np.float32([1e13, 2])))


def test_tensorflows_round_of_integers_is_refused():
    assert_close(*from_tensorflow(lambda x: tf.round(x), x=np.int32([3, 4])))
    with pytest.raises(ls.Invalid, match="Round of integers"):
        from_tensorflow(lambda x: tf.raw_ops.Round(x=x), x=np.int32([3, 4]))


@pytest.mark.parametrize("indices", [[[1], [7], [-1], [0]], [[1, 0], [0, 3], [2, 1], [0, -1], [0, 2]]])
@pytest.mark.parametrize("kind", ["GatherNd", "ScatterNd", "Update", "Add", "Sub", "Min", "Max"])
def test_tensorflow_may_ignore_bad_indices(kind, indices):
    def fn(x, indices, policy="IGNORE"):
        options = {"indices": indices, "bad_indices_policy": policy}
        if kind == "GatherNd":
            return tf.raw_ops.GatherNd(params=x, **options)
        options["updates"] = tf.fill([*indices.shape[:1], *x.shape[indices.shape[1] :]], 3.5)
        if kind == "ScatterNd":
            return tf.raw_ops.ScatterNd(shape=x.shape, **options)
        return getattr(tf.raw_ops, "TensorScatter" + kind)(tensor=x, **options)

    inputs = {"x": np.float32([[1, 5, 3], [4, 2, 6]]), "indices": np.int32(indices)}
    assert_close(*from_tensorflow(fn, **inputs))
    with pytest.raises(ls.RunFailed):
        from_tensorflow(lambda x, indices: fn(x, indices, "ERROR"), **inputs)


@pytest.mark.parametrize("fn", [
    jnp.linalg.inv, lambda a: a[:, a[0].argmax()], jax.grad(lambda a: (a[:, a[0].argmax()] ** 2).sum()),
    lambda a: a.at[:, a[0].argmax() + 1].set(0), lambda a: lax.dynamic_slice(a, (a[0].argmax(), 1), (2, 2)),
])
def test_windows_under_three_batch_axes_stay_within_the_limit_of_axes(fn):
    a = np.random.default_rng(0).random((2, 3, 4, 3, 3)) + np.eye(3)[::-1] / 2
    with jax.enable_x64():
        assert_close(*from_jax(lambda a: jax.vmap(jax.vmap(jax.vmap(fn)))(a), a=a))


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("run, functions", [(from_jax, lax), (from_tensorflow, tf.math)])
def test_zeta_and_polygamma_stop_and_overflow_where_the_framework_does(run, functions, dtype):
    pairs = itertools.product([2, 3, 4], [-9.4, -20.25, -100.125, 7, 1e10])
    n, x = np.array([*pairs, (1e10, 2), (1e30, 2), (1e30, 0.5), (40, 2)], dtype).T
    with jax.enable_x64():
        found, wanted = run(lambda n, x: (functions.zeta(n, x), functions.polygamma(n, x)), n=n, x=x)
    for name in wanted:
        np.testing.assert_allclose(found[name], wanted[name], rtol=1e-4, atol=1e-25)


@pytest.mark.parametrize("dtype, tolerance", [("float32", 2e-4), ("float64", 1e-10)])
@pytest.mark.parametrize("name", ["zeta", "polygamma"])
@pytest.mark.parametrize("functions", [lax, tf.math])
def test_zeta_and_polygamma_give_the_frameworks_value_or_fail(functions, name, dtype, tolerance):
    def fn(n, x):
        return {"00": getattr(functions, name)(n, x)}

    points = [-1e-17, -3e-9, -0.5, -2.5, -9.25, -9.4, -16.5, -19.7, -279.4, 0.3, 2, 12, 15.75, 140, 3e5, 2e13]
    pairs = np.array(list(itertools.product([1, 2, 3, 5, 15, 22, 30, 33, 41, 100, 143, 224], points)), dtype)
    inputs = dict(zip("nx", pairs[0]))
    with jax.enable_x64():
        graph = ls.from_jax(fn, **inputs) if functions is lax else Model(fn, "functional", **inputs).imported()
        expected = np.asarray(fn(*pairs.T)["00"])
    for (n, x), wanted in zip(pairs, expected):
        try:
            np.testing.assert_allclose(ls.run_local(graph, {"n": n, "x": x})["00"], wanted, tolerance, err_msg=(n, x))
        except ls.RunFailed as error:
            assert "cancel or leave" in str(error) and not (n <= 5 and 0 < x < 200)


@pytest.mark.parametrize("run, where, operation", [
    (from_jax, jnp.where, jnp.linalg.cholesky), (from_jax, jnp.where, jnp.linalg.inv),
    (from_jax, jnp.where, lambda a: jnp.linalg.solve(a, a)), (from_jax, jnp.where, lambda a: jnp.exp(1j * a).real),
    (from_jax, jnp.where, lambda a: jnp.fft.ifft(2 * jnp.fft.fft(a)).real), (from_tensorflow, tf.where, tf.nn.softmax),
])
def test_a_doubtful_result_fails_the_run_unless_it_is_discarded(run, where, operation):
    def fn(a, takes):
        return where(takes[:, None, None], operation(a), 0.0)

    a = np.float32([[[4, 1], [1, 3]], [[1, 0], [0, np.nan]]])
    assert_close(*run(fn, a=a, takes=np.bool_([1, 0])))
    with pytest.raises(ls.RunFailed, match="met NaN or an infinity"):
        run(fn, a=a, takes=np.bool_([1, 1]))


def test_a_doubtful_element_may_be_overwritten():
    k = np.complex64([0, 1, 2])
    assert_close(*from_jax(lambda k: jnp.sqrt(1 / k).at[0].set(0), k=k))
    assert_close(*from_tensorflow(lambda k: tf.tensor_scatter_nd_update(1j / k, [[0]], [0]), k=k))


def test_functions_of_minus_zero():
    x = np.full(16, -0.0, "float32")
    assert_close(*from_jax(lambda x: (1 / lax.bessel_i1e(x), 1 / lax.conj(x).real), x=x))
    assert_close(*from_tensorflow(lambda x: (1 / tf.math.erfinv(x), 1 / tf.math.xlogy(x, x + 2)), x=x))


def test_a_ref_that_is_closed_over_may_only_be_read():
    table, x = jax.new_ref(jnp.float32([3, 4])), np.float32([1, 2])
    assert_close(*from_jax(lambda x: (table[...] * x, lax.fori_loop(0, 2, lambda i, s: s + table[i], x)), x=x))
    assert_close(*from_jax(lambda x: jax.jit(lambda x: table[1] * x)(x), x=x))
    for write in (lambda x: table.__setitem__(0, x[0]), lambda x: jax.ref.addupdate(table, ..., x)):
        for call in (write, jax.jit(write)):
            with pytest.raises(ls.Invalid, match="writes to a ref"):
                ls.from_jax(lambda x: call(x) or x, x=x)
    assert table[...].tolist() == [3, 4]


@pytest.mark.parametrize("size, taps, stride", [(8, 2, 4), (8, 1, 4), (9, 1, 3), (8, 3, 4), (7, 2, 4), (8, 1, 2)])
@pytest.mark.parametrize("slide", [
    lambda x, window, *rest: tf.nn.conv3d(x, tf.ones([*window, 1, 1]), *rest), tf.nn.max_pool3d, tf.nn.avg_pool3d,
])
def test_a_window_in_3d_that_leaves_cells_over_is_refused(slide, size, taps, stride):
    def slid(x):
        return slide(x, [taps, 1, 1], [1, stride, 1, 1, 1], "SAME")

    x = np.arange(size * 4, dtype=np.float32).reshape(1, size, 2, 2, 1)
    if (-(-size // stride) - 1) * stride + taps - size <= -2:
        with pytest.raises(ls.Invalid, match="kernels disagree"):
            from_tensorflow(slid, x=x)
    else:
        assert_close(*from_tensorflow(slid, x=x))


@pytest.mark.parametrize("fn", [
    lambda x, mask: x * mask, lambda x, mask: mask * x[5], lambda x, mask: x.astype("float16") * mask,
    lambda x, mask: x.T * mask.astype("float32").T, lambda x, mask: x * jax.nn.one_hot(mask.sum(1), 3),
    lambda x, mask: lax.fori_loop(0, 2, lambda _, y: y * mask, x), lambda x, mask: jnp.einsum("ij,ji->ij", x, mask.T),
    lambda x, mask: x[None] * mask, lambda x, mask: x * (1.0 * mask), lambda x, mask: x * jnp.eye(*x.shape),
    lambda x, mask: lax.fori_loop(0, 2, lambda _, y: y * np.isfinite(ROWS), x),
    lambda x, mask: x * mask[:, :1], lambda x, mask: x * mask.astype(int),  # These stay products.
    lambda x, mask: x * np.isfinite(ROWS), lambda x, mask: x * lax.optimization_barrier(mask.astype("float32")),
])
def test_a_product_with_a_mask_selects_where_jaxs_does(fn):
    found, wanted = from_jax(fn, x=ROWS, mask=np.isfinite(ROWS))
    np.testing.assert_array_equal(found["00"], wanted["00"])


@pytest.mark.parametrize("fn", [
    lambda x, mask: x * (mask.astype("float32") + 0), lambda x, mask: x * mask.T.astype("float32").T,
    lambda x, mask: jax.jit(lambda a, b: a * b)(x, np.isfinite(ROWS)),
    lambda x, mask: x * jnp.broadcast_to(mask[:, :1], x.shape),
    lambda x, mask: x.at[:].multiply(mask), lambda x, mask: mask.astype("float32").at[...].multiply(x),
])
def test_a_mask_that_xla_may_or_may_not_see_fails_only_where_that_matters(fn):
    mask = np.isfinite(ROWS)
    assert_close(*from_jax(fn, x=np.where(mask, ROWS, 7), mask=mask))
    assert_close(*from_jax(lambda x, mask: jnp.where(mask, fn(x, mask), 0), x=ROWS, mask=mask))
    with pytest.raises(ls.RunFailed, match="under a mask"):
        from_jax(fn, x=ROWS, mask=mask)


@pytest.mark.parametrize("old, new", [(14, 41), (14, 49), (100, 41), (101, 10), (101, 50), (1001, 15)])
def test_bins_and_nearest_pixels_are_jaxs(old, new):
    def cells(x):
        return jnp.concatenate([jnp.histogram(x, new)[0], jax.image.resize(x, (new,), "nearest")])

    found, wanted = from_jax(cells, x=np.arange(old, dtype=np.float32))
    np.testing.assert_array_equal(found["00"], wanted["00"])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it names an instruction set")
def test_bins_are_those_of_jax_without_fused_products():
    script = """
import jax, jax.numpy as jnp, numpy as np, loomsplit as ls
for end, bins in (26, 10), (96, 10), (37, 7), (46, 30), (96, 100):
    x, count = np.arange(-5, end, dtype=np.float32), lambda x: jnp.histogram(x, bins)[0]
    np.testing.assert_array_equal(ls.run_local(ls.from_jax(count, x=x), {"x": x}), jax.jit(count)(x))
"""
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), "XLA_FLAGS": "--xla_cpu_max_isa=AVX"}
    subprocess.run([sys.executable, "-c", script], env=variables, check=True)


@pytest.mark.parametrize("fn", [
    lambda x: tf.argmax(tf.sigmoid(x)), lambda x: tf.argmin(tf.identity(tf.tanh(-x))),
    lambda x: tf.math.log(tf.nn.softmax(x)), lambda x: tf.math.log(1 + x * x) / (x * x),
    lambda x: tf.cast(tf.argmax(shared := tf.sigmoid(x)), x.dtype) + shared,
    lambda x: tf.math.log(shared := tf.nn.softmax(x)) + shared,
    lambda x: tf.cast(tf.argmax(tf.sigmoid(x)), x.dtype) + tf.sigmoid(x),
    lambda x: tf.cast(tf.argmax(tf.sigmoid(x + 1)), x.dtype) + tf.sigmoid(x + 1),
    lambda x: tf.math.log(u := 1 + (abs(x) + 7) * 1e-8) / (u - 1), lambda x: tf.exp(x * 1e-9) - 1,
    lambda x: tf.math.log(1 + (y := (abs(x) + 7) * 1e-8)) / ((y + 1) - 1),
    lambda x: tf.argmax(tf.sigmoid(x)[:3]), lambda x: tf.argmax(tf.sigmoid(x)[::-1]),
    lambda x: tf.math.log(tf.nn.softmax(x)[1:]), lambda x: tf.cast(tf.argmax(p := tf.sigmoid(x)), x.dtype) + p[0],
    lambda x: tf.argmax(tf.cast(tf.sigmoid(x), tf.float64)),
    lambda x: x / (tf.exp(tf.constant(1.7e-7)) - 1), lambda x: x / tf.math.log(1 + tf.constant(1.7e-7)),
    lambda x: tf.math.log((tf.exp(x * 1e-9) - 1) + 1), lambda x: tf.exp(x * 1e-9) - tf.ones_like(x),
    lambda x: tf.math.log(tf.ones(5) + x * 1e-9), lambda x: tf.exp(x * 1e-12) - tf.ones((2, 5)),
    lambda x: tf.math.log(u := 1 + (abs(x) + 7) * 1e-8) / (u - tf.constant(2.0) / 2),
    lambda x: tf.math.log(tf.cast(1, x.dtype) + x * 1e-9), lambda x: tf.exp(x * 1e-9) - tf.cast(1, x.dtype),
    lambda x: tf.math.log(1 + (y := x * 1e-9) + y * y), lambda x: tf.math.log(0.5 + x * 1e-9 + 0.5),
    lambda x: tf.math.log(2 + x * 1e-9 - 1), lambda x: tf.math.log(1 - (-tf.sin(x * 1e-9))),
    lambda x: tf.math.log(tf.sqrt(1.0) + x * 1e-9), lambda x: tf.exp(x * 1e-9) - 0.5 - 0.5,
    lambda x: tf.math.log(1 / (1 + tf.exp(-x / 50))), lambda x: tf.math.log(1 - x * 1e-9),
    lambda x: tf.math.log(1 / (1 + abs(x)) + abs(x)), lambda x: 1 / (tf.exp(x / 50) + 0.5) - 1.5,
    lambda x: tf.argmax(1 / tf.exp(x / 50)), lambda x: tf.argmax(1 / tf.sigmoid(x / 50)),
    lambda x: tf.math.log(1 ** (1 + abs(x))), lambda x: tf.math.log(tf.reshape(1 + abs(x), [5, 1]) + tf.eye(5) * x * x),
    lambda x: tf.function(lambda a, b: tf.math.log(a + b), autograph=False)(tf.constant(1.0), x * 1e-9),
    lambda x: tf.math.log((u := 1 + x * 1e-9) + x * 1e-10) * tf.sin(u),
    lambda x: tf.math.log(u := tf.sqrt(1.0) + (abs(x) + 7) * 1e-8) / (u - 1),
])
def test_what_tensorflows_optimiser_keeps_from_saturating(fn):
    x = np.float32([20, 30, 25, -200, 1e-9])
    wanted = tf.function(fn, autograph=False)(tf.constant(x))
    np.testing.assert_allclose(from_tensorflow(fn, x=x)[0]["00"], wanted, rtol=1e-4)


@pytest.mark.parametrize("fn", [
    lambda x: tf.argmax(tf.nn.relu6(x)), lambda x: tf.argmin(-tf.sigmoid(x)), lambda x: tf.argmax(tf.sigmoid(x) * 1),
    lambda x: tf.math.log(tf.function(tf.nn.softmax, autograph=False)(x)),
    lambda x: tf.math.log(tf.reshape(tf.nn.softmax(x), [4])),
    lambda x: tf.argmax(tf.squeeze(tf.sigmoid(x))), lambda x: tf.argmax(tf.sigmoid(x)[:]),
    lambda x: tf.argmax(tf.tile(tf.sigmoid(x), [1])), lambda x: tf.argmax(tf.pad(tf.sigmoid(x), [[0, 0]])),
    lambda x: tf.argmax(tf.sigmoid(x) ** 1), lambda x: tf.argmax(tf.transpose(tf.sigmoid(x))),
    lambda x: tf.math.log(tf.squeeze(tf.nn.softmax(x))),
])
def test_what_the_optimiser_may_or_may_not_skip_fails_only_if_it_saturates(fn):
    x = np.float32([20, 30, 25, -200])
    assert_close(*from_tensorflow(fn, x=x / 10))
    with pytest.raises(ls.RunFailed, match="has saturated"):
        from_tensorflow(fn, x=x)


@pytest.mark.parametrize("fn", [
    lambda x: lax.approx_max_k(x, 1), lambda x: lax.approx_min_k(x.T, 3, 0), lambda x: jnp.argsort(x, stable=False),
])
def test_a_tie_that_jax_leaves_open_fails_the_run(fn):
    x = np.random.default_rng(0).normal(size=(2, 60)).astype(np.float32)
    assert_close(*from_jax(fn, x=x))
    with pytest.raises(ls.RunFailed, match="met a tie"):
        from_jax(fn, x=np.sign(x))


def test_a_long_reduction_needs_a_neutral_start():
    def total(x, start):
        return lax.reduce(x, start, lambda a, b: a + b, [0])

    assert_close(*from_jax(total, x=np.ones(32, np.float32), start=np.float32(5)))
    assert_close(*from_jax(total, x=np.ones(33, np.float32), start=np.float32(0)))
    with pytest.raises(ls.RunFailed, match="a start that changes nothing"):
        from_jax(total, x=np.ones(33, np.float32), start=np.float32(5))


def test_tensorflows_unsorted_top_k_is_refused():
    with pytest.raises(ls.Invalid, match="sorted=True"):
        from_tensorflow(lambda x: tf.math.top_k(x, 2, sorted=False)[0], x=NUMBERS)
