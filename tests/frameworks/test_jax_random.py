"""`jax.random` gives JAX's values."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from agreement import assert_close, leaves_of, run_on
from jax import lax, random
from traffic import assert_split_with_little_traffic

import loomsplit as ls


def exact(key, seed):
    keys = random.split(key, (2, 3))
    return (
        keys, random.fold_in(key, -seed), random.key(seed), random.PRNGKey(-seed), random.clone(key),
        [random.bits(key, (5, 3), dtype) for dtype in ("uint8", "uint16", "uint32", None)], random.bits(key),
        [random.uniform(key, (7,), dtype) for dtype in ("float16", "bfloat16", "float32", float)],
        random.randint(key, (9,), -seed, 1000), random.randint(key, (9,), 0, 256, "uint8"),
        random.bernoulli(key, 0.3, (4, 4)), random.permutation(key, 50), random.choice(key, 30, (5,), replace=False),
        random.choice(key, 4, (20,), p=jnp.array([0.1, 0.2, 0.3, 0.4])), random.categorical(key, jnp.eye(7)),
        jax.vmap(jax.vmap(lambda k: random.bits(random.fold_in(k, 1), (2,))))(keys),
        jax.vmap(random.fold_in, (None, 0))(key, jnp.arange(4)), keys[seed % 2, ::-1], keys[1, jnp.array([2, 0])],
        jnp.take(keys, jnp.array([1, 9])), jnp.zeros_like(key),
    )


def rounded(key, seed):
    return (
        random.normal(key, (4000,)), random.truncated_normal(key, -1, 2, (9,)), random.exponential(key, (9,)),
        random.gumbel(key, (9,)), random.gamma(key, jnp.array([0.3, 1, 9]), (4, 3)),
        random.poisson(key, 3.0 * seed, (9,)), random.binomial(key, 40, 0.3, (9,)),
        random.multivariate_normal(key, jnp.ones(2), jnp.eye(2) + 1),
    )


def compare(fn, **inputs):
    found = ls.run_local(ls.from_jax(leaves_of(fn), **inputs), inputs)
    wanted = jax.jit(leaves_of(fn))(**inputs)
    return found, {name: x if isinstance(x.dtype, np.dtype) else random.key_data(x) for name, x in wanted.items()}


@pytest.mark.parametrize("make, x64, partitionable", [
    (random.key, False, True), (random.PRNGKey, True, True), (random.key, True, False),
], ids=["typed", "raw", "old"])
def test_bits_are_exact(make, x64, partitionable):
    with jax.enable_x64(x64), jax.threefry_partitionable(partitionable):
        found, wanted = compare(exact, key=make(2**31 - 5), seed=7)
    assert_close(found, wanted)
    assert all(np.array_equal(found[name], wanted[name]) for name in wanted)


@pytest.mark.parametrize("x64", [False, True], ids=["x32", "x64"])
def test_distributions_differ_only_by_rounding(x64):
    with jax.enable_x64(x64):
        assert_close(*compare(rounded, key=random.key(1), seed=7))


def test_a_run_carries_on_from_the_key_that_another_gave(cluster):
    other = random.key(9)

    def walk(x, key, steps):
        def step(_, state):
            key, own = random.split(state[1])
            return state[0] + random.normal(lax.cond(state[0][0] > 0, lambda: own, lambda: other), x.shape), key

        return dict(zip(("x", "key"), lax.fori_loop(0, steps, step, (x, key))))

    start = {"x": np.zeros(1 << 16, np.float32), "key": random.key(3)}
    graph = ls.from_jax(walk, **start, steps=0)
    half, _ = run_on(cluster, graph, {**start, "steps": 3})
    wanted = walk(**start, steps=6)
    assert_close(ls.run_local(graph, {**half, "steps": 3}), {**wanted, "key": random.key_data(wanted["key"])})


DRAWS = {
    "normal": lambda key, x: random.normal(key, x.shape),
    "randint": lambda key, x: random.randint(key, x.shape, 0, 10),
    "categorical": lambda key, x: random.categorical(key, x)[:, None],
    "a key for each row": lambda key, x: jax.vmap(lambda k: random.uniform(k, (8,)))(random.split(key, len(x))),
}


@pytest.mark.parametrize("make", [random.key, random.PRNGKey])
@pytest.mark.parametrize("name", DRAWS)
def test_each_worker_draws_its_own_part(name, make, tmp_path):
    def fn(x, n):
        return {"x": lax.fori_loop(0, n, lambda i, x: x + DRAWS[name](random.fold_in(make(0), i), x), x)}

    inputs = {"x": np.broadcast_to(0.0, (1 << 20, 8)), "n": 2}
    assert_split_with_little_traffic(ls.from_jax(fn, **inputs), inputs, 8, 1024, tmp_path)


def test_other_generators_are_refused():
    with pytest.raises(ls.Invalid, match="random_bits on key<rbg>"):
        ls.from_jax(lambda key: {"y": random.uniform(key)}, key=random.key(0, impl="rbg"))


@pytest.mark.parametrize("method", ["svd", "eigh"])
def test_draws_that_depend_on_an_eigenvectors_sign_are_refused(method):
    def draw(key):
        return {"y": random.multivariate_normal(key, jnp.ones(2), jnp.eye(2) + 1, method=method)}

    with pytest.raises(ls.Invalid, match="multivariate_normal by svd or eigh"):
        ls.from_jax(draw, key=random.key(0))


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("inside", [False, True])
def test_the_generators_setting_inside_the_function_counts(inside, is_sharded):
    def draw(seed):
        with jax.threefry_partitionable(inside):
            return random.uniform(random.split(random.key(seed))[1], (4,))

    sharded = jax.shard_map(draw, mesh=jax.make_mesh((2,), ("i",)), in_specs=jax.P(), out_specs=jax.P())
    with jax.threefry_partitionable(not inside):
        graph = ls.from_jax(lambda seed: (sharded if is_sharded else draw)(seed), seed=1)
    np.testing.assert_array_equal(ls.run_local(graph, {"seed": 1}), draw(1))


@pytest.mark.parametrize("seed", [3, -5, np.int32(-5), np.int8(-5), np.uint32(2**31), 2**40])
@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "float32", "float64"])
def test_loomsplits_own_keys_and_uniform_are_jaxs(dtype, seed):
    def draws(module, seed, data):
        keys = module.key(seed), module.split(module.key(seed))[1], module.fold_in(module.key(seed), data)
        return {str(i): module.uniform(key, (50,), dtype) for i, key in enumerate(keys)}

    inputs = {"seed": seed, "data": np.int32(-7) if isinstance(seed, np.generic) else np.int64(seed)}
    found = ls.run_local(ls.trace(lambda seed, data: draws(ls.random, seed, data), **inputs), inputs)
    with jax.enable_x64():
        for name, wanted in draws(random, **inputs).items():
            np.testing.assert_array_equal(found[name], wanted)
