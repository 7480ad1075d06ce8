"""JAX's sharding annotations and `shard_map`, and how well imported programs split."""

import math
import re

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from agreement import assert_close, normal, run_on
from jax import P, lax
from jax.sharding import AxisType
from traffic import assert_split_with_little_traffic

import loomsplit as ls

MESH = jax.make_mesh((2, 2), ("a", "b"), axis_types=(AxisType.Auto,) * 2)
EXPLICIT = jax.make_mesh((2, 2), ("a", "b"), axis_types=(AxisType.Explicit,) * 2)
X = normal(8, 12).astype(np.float32)
BOTH = ("a", "b")


def on(*spec, mesh=MESH):
    return jax.NamedSharding(mesh, P(*spec))


def imported(fn, x=X):
    graph = ls.from_jax(lambda x: {"y": fn(x)}, x=x)
    assert_close(ls.run_local(graph, {"x": X}), {"y": jax.jit(fn)(x)})
    return graph


@pytest.mark.parametrize("fn, x, hints", [
    (lambda x: lax.with_sharding_constraint(x, on(None, "a")) * 2, X, ["1"]),
    (lambda x: lax.with_sharding_constraint(x, on(P.UNCONSTRAINED, BOTH)) * 2, X, ["1"]),
    (lambda x: lax.with_sharding_constraint(x, on()) * 2, X, []),
    (jax.jit(lambda x: x + 1, in_shardings=on("a"), out_shardings=on("a", "b")), X, ["0", "0,1"]),
    (lambda x: jax.device_put(x, on("b")) + jax.device_put(x), X, ["0"]),
    (lambda x: x @ x.T, jax.device_put(X, on(None, "b")), ["1"]),
    (lambda x: (x[:, ::2] * 2).T.sum(0), jax.device_put(X, on("a", mesh=EXPLICIT)), ["0"]),
    (lambda x: jax.sharding.reshard(x, on("a", mesh=EXPLICIT)) + 1, jax.device_put(X, on(mesh=EXPLICIT)), ["0"]),
])
def test_annotations_become_hints(fn, x, hints):
    assert re.findall(r"= shard.*?\[([\d,]+)\]", str(imported(fn, x))) == hints


def iterated(x):
    def step(state):
        return state[0] + 1, 0.5 * state[1] + lax.pmean(state[1], "a")

    x = lax.while_loop(lambda state: lax.psum(jnp.abs(state[1]).sum(), BOTH) < 500, step, (0, x))[1]
    x = lax.cond(lax.axis_index("b") == 0, jnp.sin, jnp.cos, x)
    return lax.scan(lambda total, row: (total + lax.psum(row, "b"), total * row), x[0], x, reverse=True)[1]


@pytest.mark.parametrize("body, inward, outward", [
    (lambda x: lax.psum(x.sum(), BOTH), P("a", "b"), P()),
    (lambda x: lax.psum(x, "a") + lax.psum(1, "b"), P("a"), P()),
    (lambda x: lax.pmean(x, "b") - lax.pmax(x, "a") * lax.pmin(x, BOTH), P("b", "a"), P("a", "b")),
    (lambda x: x * lax.axis_index("a") + lax.axis_index(("b", "a")), P(("b", "a")), P(None, BOTH)),
    (lambda x: lax.all_gather(x, "a", axis=1, tiled=True), P("a", "b"), P("a", "b")),
    (lambda x: lax.all_gather(x, ("b", "a"), axis=1), P(BOTH), P(BOTH)),
    (lambda x: lax.ppermute(x, "a", [(0, 1)]), P("a", "b"), P("a", "b")),
    (lambda x: lax.ppermute(x, BOTH, [(i, (i + 1) % 4) for i in range(4)]), P(BOTH), P(BOTH)),
    (lambda x: lax.psum_scatter(x, "b", tiled=True), P("a", "b"), P(BOTH)),
    (lambda x: lax.all_to_all(x, "b", 0, 1, tiled=True), P("a", "b"), P("a", "b")),
    (lambda x: jnp.where(x > 0, x.at[0].add(1) @ x.T @ x, jnp.arange(12)), P("a"), P("a")),
    (iterated, P("a", "b"), P("a", "b")),
])
@pytest.mark.parametrize("check_vma", [True, False])
def test_shard_map(body, inward, outward, check_vma):
    imported(jax.shard_map(body, mesh=MESH, in_specs=inward, out_specs=outward, check_vma=check_vma))


def random_collective(rng, sizes):
    names = tuple(map(str, rng.permutation(list(sizes))[:rng.integers(1, len(sizes) + 1)]))
    count, (first, second), tiled = math.prod(map(sizes.get, names)), rng.integers(0, 2, 2).tolist(), rng.random() < 0.6
    pairs = list(zip(rng.permutation(count).tolist(), rng.permutation(count).tolist()))[:rng.integers(1, count + 1)]

    def cut(x):
        return x if tiled else lax.slice_in_dim(x, 0, count, axis=first)

    return {
        "psum": lambda x: lax.psum(x, names),
        "pmean": lambda x: lax.pmean(x, names),
        "pmax": lambda x: lax.pmax(x, names) - 2 * lax.pmin(x, names),
        "axis_index": lambda x: x * lax.axis_index(names),
        "ppermute": lambda x: lax.ppermute(x, names, pairs),
        "all_gather": lambda x: lax.all_gather(x, names, axis=first, tiled=tiled),
        "all_to_all": lambda x: lax.all_to_all(cut(x), names, first, second, tiled=tiled),
        "psum_scatter": lambda x: lax.psum_scatter(cut(x), names, scatter_dimension=first, tiled=tiled),
    }


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("name", random_collective(np.random.default_rng(0), {"a": 2}))
def test_a_collective_agrees_with_jax_on_any_axes_and_blocks(name, seed):
    rng = np.random.default_rng([seed, *name.encode()])
    sizes = dict(zip("abc", [(2, 2), (2, 2), (1, 4), (2, 1, 2)][rng.integers(4)]))
    mesh = jax.make_mesh(tuple(sizes.values()), tuple(sizes), axis_types=(AxisType.Auto,) * len(sizes))
    places = {str(axis): rng.integers(3) for axis in rng.permutation(list(sizes))}  # 2 leaves the blocks shared.
    inward = P(*(tuple(axis for axis in places if places[axis] == place) or None for place in (0, 1)))
    jax_refuses_to_check = name.startswith(("psum", "pm")) and 2 in places.values()
    fn = jax.shard_map(random_collective(rng, sizes)[name], mesh=mesh, in_specs=inward, out_specs=P(tuple(sizes)),
                       check_vma=bool(rng.integers(2)) and not jax_refuses_to_check)
    x = rng.integers(-99, 99, (16, 32)).astype(rng.choice(["float32", "int32"]))
    assert_close(ls.run_local(ls.from_jax(lambda x: {"y": fn(x)}, x=x), {"x": x}), {"y": jax.jit(fn)(x)})


def test_shard_map_under_grad_and_on_part_of_a_mesh(cluster):
    loss = jax.shard_map(lambda x: lax.psum(jnp.sin(x).sum(), "a"), mesh=MESH, in_specs=P("a"), out_specs=P(),
                         axis_names={"a"})
    run_on(cluster, imported(jax.grad(loss)), {"x": X})


def test_shard_map_on_a_mesh_that_is_set():
    with jax.set_mesh(EXPLICIT):
        imported(jax.shard_map(lambda x: lax.psum(x, "a"), out_specs=P()), jax.device_put(X, on("a", mesh=EXPLICIT)))


SIDE, VERTICES = 512, 1 << 16


def laplacian(u):
    wide = jnp.pad(u, 1)
    return 4.1 * u - wide[2:, 1:-1] - wide[:-2, 1:-1] - wide[1:-1, 2:] - wide[1:-1, :-2]


def repeated(step):
    return lambda u, **rest: lax.fori_loop(0, 4, lambda _, u: step(u, **rest), u)


def halo_exchange(u):
    ring = [(i, (i + 1) % 4) for i in range(4)]
    wide = jnp.concatenate([lax.ppermute(u[-1:], BOTH, ring), u, lax.ppermute(u[:1], BOTH, [r[::-1] for r in ring])])
    u = wide[2:] + wide[:-2]
    return u / jnp.sqrt(lax.psum(jnp.sum(u * u), BOTH))


def newton(u):
    residual, jacobian = jax.linearize(lambda u: laplacian(u) - 1e-3 * jnp.exp(u), u)
    return u - jax.scipy.sparse.linalg.cg(jacobian, residual, maxiter=3)[0]


def messages(u, source, target):
    return jnp.tanh(jax.ops.segment_sum(u[source], target, VERTICES))


def edges():
    target = np.repeat(np.arange(VERTICES, dtype=np.int32), 4)
    source = (target + np.random.default_rng(0).integers(-9, 9, len(target), np.int32)) % VERTICES
    return {"u": normal(VERTICES, 4), "source": source, "target": target}


def swept(u):
    return lax.scan(lambda u, _: (jnp.sin(laplacian(u)), None), u, length=4)[0].sum()


PROGRAMS = {
    "cg": lambda u: jax.scipy.sparse.linalg.cg(laplacian, u, maxiter=4)[0],
    "bicgstab": lambda u: jax.scipy.sparse.linalg.bicgstab(laplacian, u, maxiter=4)[0],
    "gmres": lambda u: jax.scipy.sparse.linalg.gmres(laplacian, u, restart=5, maxiter=2)[0],
    "givens": lambda u: jax.scipy.sparse.linalg.gmres(laplacian, u, restart=5, solve_method="incremental")[0],
    "newton": repeated(newton),
    "roll": repeated(lambda u: jnp.roll(u, 1, 0) + jnp.roll(u, -1, 1)),
    "set": repeated(lambda u: u.at[1:-1, 1:-1].set(u[2:, 1:-1] + u[1:-1, :-2])),
    "add": repeated(lambda u: u.at[1:].add(u[:-1]).at[0].set(0).at[:, -1].multiply(2)),
    "edge": repeated(lambda u: jnp.diff(jnp.pad(u, 1, "edge"), 2, 0)[:, 1:-1]),
    "gradient": repeated(lambda u: u - 0.1 * jax.grad(lambda u: jnp.sum(laplacian(u) ** 2))(u)),
    "scan": lambda u: lax.scan(lambda u, _: (laplacian(u), u), u, length=4)[1],
    "reverse scan": lambda u: jax.grad(swept)(u),
    "shard_map": lambda u: jax.shard_map(repeated(halo_exchange), mesh=MESH, in_specs=P(BOTH), out_specs=P(BOTH))(u),
    "messages": repeated(messages),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_an_import_sends_only_halos_and_sums(name, tmp_path):
    inputs = edges() if name == "messages" else {"u": normal(SIDE, SIDE)}
    graph = ls.from_jax(lambda **arrays: {"y": PROGRAMS[name](**arrays)}, **inputs)
    assert_split_with_little_traffic(graph, inputs, 4, inputs["u"].nbytes // 20, tmp_path)


@pytest.mark.parametrize("fn", [
    lambda big, small: jnp.take(big, small.argmax(0), axis=1),
    lambda big, small: small @ big,
    lambda big, small: jnp.einsum("ijk,ij->k", big, big[..., 0]),
    lambda big, small: jnp.einsum("bk,ijk->bij", small, big),
])
def test_a_large_operand_is_not_transposed(fn):
    inputs = {"big": normal(16, 16, 16), "small": normal(2, 16)}
    graph = ls.from_jax(lambda **arrays: {"y": fn(**arrays)}, **inputs)
    with jax.enable_x64():
        assert_close(ls.run_local(graph, inputs), {"y": fn(**inputs)})
    assert not re.search(r"transpose.*: \w+\[16,16,16\]", str(graph))


def test_a_solver_keeps_the_shape_of_its_grid():
    graph = ls.from_jax(lambda u: {"y": PROGRAMS["cg"](u)}, u=normal(SIDE, SIDE))
    assert re.search(r"= sum %\d+ \[0,1\]", str(graph)) and not re.search(rf"= mul .*\[{SIDE**2}\]", str(graph))


def grown(x):
    return lax.while_loop(lambda x: x.sum() < 20, lambda x: 2 * x, x)


def printed(x):
    jax.debug.print("{x}", x=x.sum())
    return x


def numbered(x):
    return x + 0 * lax.axis_index("a")


def if_positive(function):
    return lambda x: lax.cond(x.sum() > 0, function, lambda x: x, x)


def on_blocks(body, shape=(4,)):
    mesh = jax.make_mesh(shape, ("a", "b")[: len(shape)], axis_types=(jax.sharding.AxisType.Auto,) * len(shape))
    spec = jax.P(mesh.axis_names)
    return lambda x: {"y": jax.shard_map(body, mesh=mesh, in_specs=spec, out_specs=spec, check_vma=False)(x)}


@pytest.mark.timeout(60)
@pytest.mark.parametrize("shape", [(4,), (2, 2)])
@pytest.mark.parametrize("body, logged", [
    (if_positive(grown), []), (if_positive(printed), [1, 2, 12]), (lambda x: jax.vmap(grown)(x + 1), []),
    (lambda x: lax.while_loop(lambda x: x.sum() > 1, lambda x: printed(x) / 4, x), [2, 3, 12]),
    (lambda x: lax.scan(lambda x, _: (if_positive(printed)(x) - 2, None), x, length=2)[0], [1, 2, 10, 12]),
    (lambda x: lax.cond(lax.psum(x.sum(), "a") > 2, printed, lambda x: x, x) * 0, None),
    (lambda x: lax.cond(lax.psum(x.sum(), "a") > 2, lambda x: grown(lax.psum(x, "a")), lambda x: x, x), []),
    (if_positive(lambda x: printed(x) + grown(numbered(x))), [1, 2, 12]),
    (if_positive(lambda x: lax.while_loop(lambda x: x.sum() < 20, lambda x: 2 * numbered(x), x)), []),
    (lambda x: lax.while_loop(lambda x: x.sum() > 1, lambda x: numbered(printed(x)) / 4, x), [2, 3, 12]),
])
def test_each_device_takes_only_its_own_way(body, logged, shape):
    fn, x, log = on_blocks(body, shape), np.float32([1, 2, 0, 12]), []
    found = ls.run_local(ls.from_jax(fn, x=x), {"x": x}, on_log=lambda _, value, __: log.append(value))
    assert_close(found, jax.jit(fn)(x))
    assert sorted(log) == (logged if logged is not None else [0, 1, 2, 12] if shape == (4,) else [2, 12])


@pytest.mark.parametrize("pairs", [[(j - 1, j) for j in range(4)], [(j, j - 1) for j in range(4)], [(-1, -2)]])
def test_a_permutation_counts_devices_around_the_ring(pairs):
    fn, x = on_blocks(lambda x: lax.ppermute(x, "a", pairs)), np.float32([1, 2, 3, 4])
    assert_close(ls.run_local(ls.from_jax(fn, x=x), {"x": x}), jax.jit(fn)(x))
