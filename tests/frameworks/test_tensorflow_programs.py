"""Control flow in each of TensorFlow's styles, placement, and errors."""

import random
import re

import numpy as np
import pytest
import tensorflow as tf
from agreement import assert_close, normal, run_on
from tensorflow_support import STYLES, Model, v1, workload_model

import loomsplit as ls
from bench import catalog

INPUTS = {"x": normal(5), "n": np.int32(6)}


def repeat(count, body, x, **options):
    return tf.while_loop(lambda i, _: i < count, lambda i, y: (i + 1, body(i, y)), (0, x), **options)[1]


def nested(x, n):
    def outer(i, y):
        def inner(j, z):
            return tf.cond(j > 1, lambda: repeat(j, lambda _, w: w * 0.9 + x, z), lambda: z - x[j])

        return tf.cond(tf.equal(i % 2, 0), lambda: repeat(i, inner, y), lambda: tf.sin(y))

    return repeat(n, outer, x), tf.cond(n > 1, lambda: repeat(n, outer, -x), lambda: x)


def loop_variables(x, n):
    shared = []

    def condition(i, a, b, same, constant):
        shared.append(i * 2)
        return shared[0] < repeat(2, lambda _, k: k + n, 0)

    def body(i, a, b, same, constant):
        # Only frames let a body use what the condition computed.
        twice = i * 2 if v1.control_flow_v2_enabled() else shared[0]
        return i + 1, b, a + tf.cast(twice, a.dtype), same, tf.constant(7)

    bounded = tf.while_loop(lambda y: True, lambda y: [tf.reshape(y, tf.shape(x)) * 2], [x], maximum_iterations=n)
    pair = repeat(n, lambda i, v: tf.cond(i > 2, lambda: tf.stack([i, 1]), lambda: v + 1), tf.stack([n, 0]))
    return tf.while_loop(condition, body, (0, x, -x, x, 0)), bounded, pair


def conds(x, n):
    p, q = n > 0, n > 3
    first = tf.cond(p, lambda: (x + 1, 1), lambda: (x * 2, 2))
    second = tf.cond(q, lambda: tf.cond(q, lambda: first[0], lambda: x), lambda: tf.cond(p, lambda: -x, lambda: x * x))
    third = tf.cond(p, lambda: second * 3, lambda: second + first[0])
    arms = [lambda: x, lambda: -x, lambda: x * x]
    chosen = [tf.switch_case(n - shift, arms) for shift in (0, 4, 5)]
    return first, third, chosen, tf.case([(q, arms[0]), (p, arms[1])], arms[2]), tf.cond(tf.size(x) > 2, *arms[:2])


def cond_gradient(x, n):
    return tf.gradients(tf.cond(n > 0, lambda: tf.reduce_sum(x * x), lambda: tf.reduce_sum(tf.sin(x))), x)


def tensor_arrays(x, n):
    scale = tf.cast(n, x.dtype)
    rows = tf.map_fn(lambda e: e * x + scale, x)
    filled = repeat(n, lambda i, array: array.write(i, x * x[i % 5]), tf.TensorArray(x.dtype, 6, element_shape=[5]))
    return rows, tf.scan(lambda total, row: total * 0.5 + row, rows), tf.foldl(tf.add, rows), filled.stack()


def nested_tensor_arrays(x, n):
    def fill(i, array):
        return repeat(2, lambda j, array: array.write(2 * i + j, tf.map_fn(lambda e: e * x[i] - x[j], x)), array)

    return [repeat(2, fill, tf.TensorArray(x.dtype, 4)).stack()]


PROGRAMS = [nested, loop_variables, conds, tensor_arrays, nested_tensor_arrays]


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("fn", PROGRAMS)
def test_control_flow_agrees_with_tensorflow(fn, style, cluster):
    model = Model(fn, style, **INPUTS)
    graph = model.imported()
    for n in np.int32([0, 1, 6]):
        assert_close(ls.run_local(graph, {**INPUTS, "n": n}), model.run(x=INPUTS["x"], n=n))
    run_on(cluster, graph, INPUTS)


def test_the_gradient_of_a_cond_of_switches():
    model = Model(cond_gradient, "frames", **INPUTS)
    for n in np.int32([0, 1]):
        assert_close(ls.run_local(model.imported(), {**INPUTS, "n": n}), model.run(x=INPUTS["x"], n=n))


@pytest.mark.parametrize("fn", PROGRAMS)
def test_the_order_of_the_nodes_does_not_matter(fn):
    model = Model(fn, "frames", **INPUTS)
    expected, nodes = model.run(**INPUTS), list(model.graph_def.node)
    for seed in range(5):
        random.Random(seed).shuffle(nodes)
        model.graph_def = v1.GraphDef(node=nodes, library=model.graph_def.library)
        assert_close(ls.run_local(model.imported(), INPUTS), expected)


@pytest.mark.parametrize("fn", [nested, conds])
def test_a_frozen_function(fn):
    """Freezing has TensorFlow's optimiser rewrite While and If into frames."""
    from tensorflow.python.framework.convert_to_constants import convert_variables_to_constants_v2

    weight = tf.Variable(normal(5, seed=2))
    function = tf.function(lambda x, n: fn(x * weight, n), autograph=False).get_concrete_function(
        *(tf.TensorSpec(np.shape(a), a.dtype, name) for name, a in INPUTS.items())
    )
    frozen = convert_variables_to_constants_v2(function)
    outputs = {f"{i:02}": tensor.name for i, tensor in enumerate(frozen.outputs)}
    graph = ls.from_tensorflow(frozen.graph.as_graph_def(), {"x": "x:0", "n": "n:0"}, outputs)
    assert_close(ls.run_local(graph, INPUTS), dict(zip(outputs, tf.nest.flatten(function(**INPUTS)))))


def test_autograph():
    @tf.function
    def fn(x, n):
        for i in tf.range(n):
            if x[0] > 3:
                break
            x = x + 1 if i % 2 == 0 else x * 1.5
        return x

    concrete = fn.get_concrete_function(*(tf.TensorSpec(np.shape(a), a.dtype, name) for name, a in INPUTS.items()))
    graph = ls.from_tensorflow(concrete.graph.as_graph_def(), {"x": "x", "n": "n"}, {"y": concrete.outputs[0].name})
    assert_close(ls.run_local(graph, INPUTS), {"y": fn(**INPUTS)})


@pytest.mark.parametrize("style", STYLES)
def test_devices_and_windows_are_kept(style, cluster):
    def fn(x, n):
        def body(_, y):
            with tf.device("/job:worker/task:1"):
                y = tf.sin(y)
            with tf.device("/job:worker/task:3/device:CPU:0"):
                return repeat(2, lambda _, z: tf.cos(z), y, parallel_iterations=5000, name="inner")

        with tf.device("/job:worker/task:0"):
            return repeat(n, body, x, parallel_iterations=3, name="outer")

    model = Model(fn, style, **INPUTS)
    graph = model.imported()
    assert set(re.findall(r"= (sin|cos|less) .*@(\d+)", str(graph))) == {
        ("sin", "1"), ("cos", "3"), ("less", "0"), ("less", "3")
    }
    found, report = run_on(cluster, graph, INPUTS)
    assert {name[:5]: loop["window"] for name, loop in report["loops"].items()} == {"outer": 3, "inner": 1024}
    assert_close(found, model.run(**INPUTS))


def test_one_cond_stays_one_branch():
    def fn(x, n):
        return tf.cond(n > 0, lambda: [tf.exp(x) + i for i in range(9)], lambda: [x] * 9)

    text = str(Model(fn, "frames", **INPUTS).imported())
    assert text.count("= branch") == 1


@pytest.mark.parametrize("style", STYLES)
def test_an_assert_fails_the_run(style):
    def body(i, y):
        with tf.control_dependencies([tf.Assert(i < 4, [i], name="few"), tf.Assert(tf.size(y) > 1, [y])]):
            return y + 1

    graph = Model(lambda x, n: repeat(n, body, x, name="count"), style, **INPUTS).imported()
    assert_close(ls.run_local(graph, {**INPUTS, "n": 4}), {"00": INPUTS["x"] + 4})
    with pytest.raises(ls.RunFailed, match="few.* count iteration 4"):
        ls.run_local(graph, INPUTS)


@pytest.mark.parametrize("name", catalog.MAIN)
def test_the_workloads_as_tensorflow_builds_them(name, cluster):
    problem = catalog.Problem(name, 4, catalog.MAIN[name].small)
    model, inputs = workload_model(problem)
    found, report = run_on(cluster, model.imported(), inputs)
    assert len(report["workers"]) == 4
    for key, expected in model.run(**inputs).items():
        np.testing.assert_allclose(found[key], expected, rtol=1e-8, atol=1e-12, err_msg=key)


@pytest.mark.parametrize("style", STYLES)
def test_all_unsupported_operations_are_named_at_once(style):
    def fn(x, n):
        tf.math.bessel_i1(x)  # Nothing needs this one.
        looped = repeat(n, lambda _, y: tf.cond(n > 0, lambda: tf.math.bessel_i0(y), lambda: y), x)
        tiny = tf.cast(x, tf.dtypes.experimental.float8_e5m2)
        return looped, tf.math.bessel_i0(x), tf.unique(x).y, tiny, tf.random.uniform([2])

    with pytest.raises(ls.Invalid) as raised:
        Model(fn, style, **INPUTS).imported()
    for part in ("BesselI0 at", "and 1 more", "Unique at", "Cast on float8_e5m2", "RandomUniform"):
        assert part in str(raised.value)
    assert "BesselI1" not in str(raised.value)


@pytest.mark.parametrize("style", STYLES)
def test_what_can_never_run_blocks_nothing(style):
    def fn(x, n):
        unsupported = tf.math.bessel_i0(x)
        skipped = repeat(tf.rank(x) - 1, lambda _, y: tf.math.bessel_i0(y), x)
        return skipped, tf.cond(tf.shape(x)[0] > 99, lambda: unsupported, lambda: tf.math.digamma(x))

    model = Model(fn, style, **INPUTS)
    assert_close(ls.run_local(model.imported(), INPUTS), model.run(**INPUTS))


@pytest.mark.parametrize("fn, style, message", [
    *((lambda x, n: tf.gradients(tf.scan(tf.multiply, x), x), s, ":\n  the gradient of a loop.*$") for s in STYLES),
    (lambda x, n: tf.gradients(tf.cond(n > 0, lambda: tf.sin(x * x), lambda: x), x), STYLES[1], "gradient of a cond"),
    (lambda x, n: tf.cond(n > 0, lambda: tf.gradients(x * x, x)[0], lambda: x), "frames", "gradient inside a cond"),
])
def test_a_refused_gradient_is_called_one(fn, style, message):
    with pytest.raises(ls.Invalid, match=message):
        Model(fn, style, **INPUTS).imported()


def test_a_function_that_is_called_by_its_name_inside_another():
    from tensorflow.python.framework.function import Defun

    def fn(x, n):
        both = Defun(tf.float64, func_name="both")(lambda y: (y * 2, y + 1))
        return repeat(n, lambda _, y: tf.reshape(both(y)[1], x.shape), x)

    model = Model(fn, "functional", **INPUTS)
    assert_close(ls.run_local(model.imported(), INPUTS), model.run(**INPUTS))


@pytest.mark.parametrize("damage, message", [
    (lambda node: setattr(node, "op", "Unheard"), "Unheard at Sin"), (lambda node: node.input.pop(), "Sin at Sin"),
    (lambda node: setattr(node.attr["T"], "type", 0), "GraphDef is malformed"),
])
def test_a_damaged_graph_is_invalid(damage, message):
    model = Model(lambda x, n: tf.sin(x), "functional", **INPUTS)
    damage(next(node for node in model.graph_def.node if node.op == "Sin"))
    with pytest.raises(ls.Invalid, match=message):
        model.imported()


def test_inputs_of_unknown_shape_and_inner_tensors():
    with tf.Graph().as_default() as built:
        x = v1.placeholder(tf.float64, [None, 2], "x")
        tf.reshape(tf.exp(x, "e"), [tf.shape(x)[0] * 2], "y")
        tf.add(built.get_tensor_by_name("e:0"), 1, "z")
    graph_def, array = built.as_graph_def(), normal(3, 2)
    graph = ls.from_tensorflow(graph_def, {"a": "x:0"}, {"y": "y:0"}, types={"a": array})
    assert_close(ls.run_local(graph, {"a": array}), {"y": np.exp(array).ravel()})
    graph = ls.from_tensorflow(graph_def, {"e": "e:0"}, {"z": "z:0"}, types={"e": array})
    assert_close(ls.run_local(graph, {"e": array}), {"z": array + 1})
    for inputs, outputs, types, message in [
        ({"a": "x:0"}, {"y": "y:0"}, None, "give its sizes with types"),
        ({"a": "x:0"}, {"y": "y:0"}, {"a": array.T}, r"'a' is float64 of shape \(None, 2\)"),
        ({"a": "x:0"}, {"y": "y:0"}, {"b": array}, "'b', which is not one of the inputs"),
        ({"a": "x:0"}, {"y": "nothing:0"}, {"a": array}, "no such node"),
        ({"a": "x:0"}, {"y": "y:1"}, {"a": array}, "Reshape at y: it has no output 1"),
        ({"a": "x:1"}, {"y": "y:0"}, {"a": array}, "Placeholder that isn't one of the inputs at x"),
        (["x:0"], {"y": "y:0"}, None, "must be a dict"),
    ]:
        with pytest.raises(ls.Invalid, match=message):
            ls.from_tensorflow(graph_def, inputs, outputs, types=types)
    with pytest.raises(ls.Invalid, match="needs a GraphDef"):
        ls.from_tensorflow(built, {}, {})


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("fn, message", [
    (lambda x, n: tf.zeros([n]), "Fill at .*depends on the data"),
    (lambda x, n: x[:n], "StridedSlice at .*use tf.slice"),
    (lambda x, n: tf.cond(n > 0, lambda: x, lambda: x[1:]), "the branch at .*shape"),
    (lambda x, n: repeat(n, lambda _, y: y[1:], x, shape_invariants=(tf.TensorShape([]), tf.TensorShape([None]))),
     "the loop at .*must keep its shape"),
])
def test_shapes_that_are_not_static_are_refused(fn, message, style):
    with pytest.raises(ls.Invalid, match=message):
        Model(fn, style, **INPUTS).imported()


def test_a_cast_that_truncates_is_refused():
    with pytest.raises(ls.Invalid, match="Cast with Truncate"):
        Model(lambda x, n: tf.raw_ops.Cast(x=x, DstT=tf.float32, Truncate=True), "functional", **INPUTS).imported()


def test_switches_and_merges_made_by_hand():
    def fn(x, n):
        small, large = tf.raw_ops.Switch(data=x, pred=n > 0)
        middle, huge = tf.raw_ops.Switch(data=large, pred=n > 3)
        return list(tf.raw_ops.Merge(inputs=[huge * x, small - 1, -middle]))

    model = Model(fn, "frames", **INPUTS)
    for n in np.int32([0, 1, 6]):
        assert_close(ls.run_local(model.imported(), {**INPUTS, "n": n}), model.run(x=INPUTS["x"], n=n))


@pytest.mark.parametrize("fn, message", [
    (lambda x, n: tf.raw_ops.Switch(data=x, pred=n > 0)[0], "inside a loop or cond"),
    (lambda x, n: tf.add(*tf.raw_ops.Switch(data=x, pred=n > 0)), "different loops or arms"),
    (lambda x, n: tf.raw_ops.Merge(inputs=[x, -x])[0], "alive together"),
    (lambda x, n: tf.raw_ops.Merge(inputs=[x, tf.raw_ops.Switch(data=x, pred=n > 0)[0]])[0], "exactly one input"),
    (lambda x, n: tf.raw_ops.Exit(data=x), "doesn't end a loop variable"),
])
def test_control_flow_without_structure_is_refused(fn, message):
    with pytest.raises(ls.Invalid, match=message):
        Model(fn, "frames", **INPUTS).imported()
