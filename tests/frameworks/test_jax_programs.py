"""Control flow, dtypes and errors."""

import inspect

import jax
import jax.extend
import jax.numpy as jnp
import numpy as np
import pytest
from agreement import assert_close, normal, positive_definite, run_on
from jax import lax
from jax.experimental import checkify
from jax.interpreters import mlir
from jax.scipy.sparse.linalg import bicgstab, cg, gmres

import loomsplit as ls


def in_jax(fn, inputs):
    with jax.enable_x64(True):
        return jax.jit(fn)(**inputs)


def collatz(start):
    def step(state):
        return state[0] + 1, lax.cond(state[1] % 2 == 0, lambda n: n // 2, lambda n: 3 * n + 1, state[1])

    return lax.while_loop(lambda state: state[1] > 1, step, (0, start))[0]


@jax.custom_vjp
def clipped_gradient(x):
    return x * 2


clipped_gradient.defvjp(lambda x: (x * 2, None), lambda _, g: (jnp.clip(g, -1, 1),))


def loops(x, n):
    def outer(i, y):
        return lax.cond(i % 2 == 0, lambda: lax.fori_loop(0, i, lambda j, z: z * 0.9 + x[j], y), lambda: jnp.sin(y))

    return {
        "nested": lax.fori_loop(0, n, outer, x), "fixed": lax.fori_loop(0, 7, outer, x), "collatz": collatz(n),
        "batched": jax.vmap(collatz)(jnp.arange(1, 9) + n),
        "swap": lax.fori_loop(0, n, lambda _, s: s[::-1], (x, -x))[0],
    }


def scans(x, n):
    def step(carry, item):
        return {"total": carry["total"] + item[0] * n}, (carry["total"], item[0] * x + item[1])

    init, items = {"total": 0.0}, (x, jnp.arange(len(x)))
    forward, backward = lax.scan(step, init, items), lax.scan(step, init, items, reverse=True, unroll=2)
    empty = lax.scan(step, init, (x[:0], x[:0]))
    gradient = jax.grad(lambda v: lax.scan(lambda c, e: (jnp.sin(c * e) + e, None), 1.0, v)[0])(x)
    leaves = jax.tree.leaves([forward, backward, empty, gradient, lax.map(jnp.cos, x)])
    return {f"{i:02}": leaf for i, leaf in enumerate(leaves)}


def switches(x, n):
    branches = [jnp.sin, jnp.cos, jnp.negative, jnp.square, lambda _: jnp.zeros(len(x))]
    each = lax.map(lambda i: lax.switch(i - n, branches, x), jnp.arange(14))
    return {"each": each, "one": lax.switch(1, branches, x)}


def calls(x, n):
    inner = jax.jit(lambda v: jax.checkpoint(jnp.sin)(v) + n)
    return {
        "called": inner(inner(lax.stop_gradient(x))), "custom": clipped_gradient(jax.nn.relu(x)), "same": x,
        "gradient": jax.grad(lambda v: (clipped_gradient(inner(v)) ** 2).sum())(x), "constant": 3.0,
    }


def refs(x, n):
    def step(i, _):
        ref[i % 5] += ref[(i + 1) % 5]

    ref = jax.new_ref(x)
    lax.fori_loop(0, n, step, None)
    checkify.debug_check(n > 99, "only checkify looks at this")
    return {"y": ref[...]}


PROGRAMS = [loops, scans, switches, calls, refs]


@pytest.mark.parametrize("fn", PROGRAMS)
def test_control_flow_agrees_with_jax(fn):
    graph = ls.from_jax(fn, x=normal(5), n=0)
    for n in (0, 1, 6):
        assert_close(ls.run_local(graph, {"x": normal(5), "n": n}), in_jax(fn, {"x": normal(5), "n": n}))


@pytest.mark.parametrize("fn", PROGRAMS)
def test_control_flow_on_a_cluster(fn, cluster):
    inputs = {"x": normal(5), "n": 6}
    assert_close(run_on(cluster, ls.from_jax(fn, **inputs), inputs)[0], in_jax(fn, inputs))


@pytest.mark.parametrize("solver", [cg, bicgstab, gmres])
def test_jax_solvers_run_unchanged(solver, cluster):
    def fn(a, b):
        return {"x": solver(lambda v: a @ v, b, tol=1e-13, M=lambda v: v / jnp.diag(a))[0]}

    inputs = {"a": positive_definite(30), "b": normal(30)}
    found, _ = run_on(cluster, ls.from_jax(fn, **inputs), inputs)
    assert_close(found, in_jax(fn, inputs))
    assert_close(found, {"x": np.linalg.solve(inputs["a"], inputs["b"])})


def test_cg_on_a_sparse_matrix():
    from jax.experimental.sparse import BCOO

    a = 4 * np.eye(20) - np.eye(20, k=1) - np.eye(20, k=-1)
    with jax.enable_x64(True):
        sparse = BCOO.fromdense(a, nse=70)
    graph = ls.from_jax(lambda b: {"x": cg(lambda v: sparse @ v, b, tol=1e-14)[0]}, b=normal(20))
    assert_close(ls.run_local(graph, {"b": normal(20)}), {"x": np.linalg.solve(a, normal(20))})


def test_float64_is_never_narrowed():
    x = np.array([1 + 2.0**-40])
    graph = ls.from_jax(lambda x: {"y": x + jnp.zeros(1) - 1}, x=x)
    assert ls.run_local(graph, {"x": x})["y"] == 2.0**-40
    assert not jax.config.jax_enable_x64


def test_without_float64_the_dtypes_are_those_of_jax():
    inputs = {"x": np.ones(2, np.float32), "i": np.array([1, 0]), "rate": 0.5}
    graph = ls.from_jax(lambda x, i, rate: {"y": x[i] * rate + jnp.zeros(2), "i": i}, **inputs)
    assert_close(ls.run_local(graph, inputs), {"y": np.float32([0.5, 0.5]), "i": np.int32([1, 0])})
    with pytest.raises(ls.RunFailed, match="'i' doesn't fit the int32"):
        ls.run_local(graph, {**inputs, "i": np.array([2**32, 0])})
    with pytest.raises(ls.Invalid, match="float32"):
        ls.run_local(graph, {**inputs, "x": np.ones(2)})


def test_a_scope_names_the_loops_that_a_library_makes_within_it():
    def fn(b):
        with jax.named_scope("krylov"):
            return jax.scipy.sparse.linalg.cg(lambda v: 2 * v, b)[0]

    b = normal(3)
    graph = ls.from_jax(fn, b=b)
    assert "'krylov'" in str(graph)
    np.testing.assert_allclose(ls.run_local(graph, {"b": b}), b / 2)


def test_source_lines_and_loop_names_are_kept():
    def fn(x):
        y = jnp.where(x > 0, x, 1)
        with jax.named_scope("relax"):
            y = lax.fori_loop(0, 3, lambda _, v: jax.jit(lambda u: jnp.tanh(u))(v), y)
        return {"y": jnp.where(y > 0, y, 1)}

    first, lines = inspect.getsourcelines(fn)[1], str(ls.from_jax(fn, x=normal(3))).splitlines()

    def places(word):
        return [line.rpartition("# ")[2] for line in lines if f"= {word} " in line]

    assert places("where") == [f"test_jax_programs.py:{first + offset}" for offset in (1, 4)]
    assert places("tanh") == places("loop") == [f"test_jax_programs.py:{first + 3}"]
    assert any("'relax'" in line for line in lines)


def in_python(x):
    return jax.pure_callback(np.negative, x, x)


def test_all_unsupported_operations_are_named_at_once():
    def fn(x):
        jax.scipy.linalg.hessenberg(jnp.outer(x, x))  # Nothing needs this one.
        looped = lax.fori_loop(0, 2, lambda _, v: in_python(v), x)
        return {"a": jnp.linalg.eigvals(jnp.outer(x, x)), "b": looped, "c": x.astype("float8_e5m2"), "d": in_python(x)}

    with pytest.raises(ls.Invalid) as raised:
        ls.from_jax(fn, x=normal(4))
    for part in ("eig at test_jax_programs.py:", "pure_callback at", "and 1 more", "on float8_e5m2"):
        assert part in str(raised.value)
    assert "hessenberg" not in str(raised.value)


def test_what_can_never_run_blocks_nothing():
    def fn(x, n, taken=False):
        def count(state):
            return state[0] + 1, in_python(state[1])

        # An arm of this condition is ruled out in the first iteration only.
        counted, unsupported = lax.while_loop(
            lambda s: lax.cond(s[0] > 0, lambda: s[0] < n, lambda: True), count, (0, x)
        )
        return {
            "counted": counted,
            "arm": lax.cond(jnp.add(1, 2) > 3 - taken, lambda: jax.debug.callback(print) or unsupported, lambda: -x),
            "loop": lax.while_loop(lambda s: s[0] < 0, count, (0, x))[1],
        }

    inputs = {"x": normal(3), "n": 4}
    assert_close(ls.run_local(ls.from_jax(fn, **inputs), inputs), in_jax(fn, inputs))
    with pytest.raises(ls.Invalid, match=r"debug_callback at \S+\n  pure_callback at \S+$"):
        ls.from_jax(lambda x, n: fn(x, n, True), **inputs)


def test_a_primitive_of_ones_own_is_imported_from_its_lowering():
    def primitive(name, function):
        made = jax.extend.core.Primitive(name)
        made.def_abstract_eval(lambda x, **_: x)
        mlir.register_lowering(made, mlir.lower_fun(function, multiple_results=False))
        return made.bind

    scaled, broken = primitive("scaled", lambda x, by: x * by), primitive("broken", lambda x: {}["key"])
    graph = ls.from_jax(lambda x: {"y": (broken(x), scaled(x, by=3))[1]}, x=normal(3))
    assert_close(ls.run_local(graph, {"x": normal(3)}), {"y": 3 * normal(3)})
    with pytest.raises(ls.Invalid, match=r"broken \(KeyError: 'key'\) at test_jax_programs"):
        ls.from_jax(lambda x: {"y": broken(x)}, x=normal(3))


def test_prints_become_logs():
    def fn(x):
        jax.debug.print("{} {}", "text", 3)
        return {"y": lax.fori_loop(0, 2, lambda i, x: jax.debug.print("step = {}: {r:.2f}", i, r=x) or x / 2, x)}

    logs = []
    ls.run_local(ls.from_jax(fn, x=1.0), {"x": 1.0}, on_log=lambda name, value, _: logs.append((name, value.item())))
    assert logs == [("print1", 3), ("step", 0), ("r", 1), ("step", 1), ("r", 0.5)]


def test_a_prints_colours_are_no_part_of_its_name():
    logs = []
    graph = ls.from_jax(lambda x: jax.debug.print("\033[1;31mloss\033[0m\a: {}", x) or x, x=1.0)
    ls.run_local(graph, {"x": 1.0}, on_log=lambda name, *_: logs.append(name))
    assert logs == ["loss"]


def test_bad_arguments():
    with pytest.raises(ls.InvalidType, match="inputs need names"):
        ls.from_jax(jnp.sin, normal(2))
    for fixed in 3, jnp.float32:
        with pytest.raises(ls.InvalidType, match="functools.partial"):
            ls.from_jax(lambda size: jnp.zeros(size), size=fixed)
    with pytest.raises(ls.Invalid, match="'x'.*float8_e5m2"):
        ls.from_jax(lambda x: {"y": x}, x=np.ones(2, "float8_e5m2"))
    with pytest.raises(ls.Invalid, match="apply at"):
        ls.from_jax(lambda x: {"y": x.at[1].apply(jnp.sin)}, x=normal(2))
    with pytest.raises(ls.InvalidType, match="JAX can't trace.*boolean conversion"):
        ls.from_jax(lambda x: {"y": x if x[0] else -x}, x=normal(2))
    with pytest.raises(ls.InvalidIndex, match="JAX can't trace.*Too many indices"):
        ls.from_jax(lambda x: {"y": x[0, 0]}, x=normal(2))


def test_a_dict_of_parameters():
    inputs = {"params": {"w": np.array([0.1, -0.5]), "scale": 2.0}}
    graph = ls.from_jax(lambda params: {"y": jnp.arctanh(params["w"]) * params["scale"]}, **inputs)
    np.testing.assert_allclose(ls.run_local(graph, inputs)["y"], 2 * np.arctanh([0.1, -0.5]))


def test_loomsplits_operations_are_refused_inside_jax():
    with pytest.raises(ls.Invalid, match="that JAX is tracing"):
        ls.from_jax(lambda x: {"y": ls.shard(x, 2)}, x=np.ones(4))
