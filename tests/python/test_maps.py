"""`ls.vmap` and `ls.map` give what calling the function for each row does."""

import re

import numpy as np
import pytest
import scipy.sparse as sp
from numpy_oracle import run

import loomsplit as ls

RNG = np.random.default_rng(0)
A = sp.csr_array(sp.diags([-1.0, 4.0, -2.0], [-1, 0, 1], (4, 4)))


def collatz(n):
    def step(state):
        k, n = state
        return k + 1, ls.cond(n % 2 == 0, lambda: n // 2, lambda: 3 * n + 1)

    return ls.while_loop(lambda state: state[1] != 1, step, (0, n))[0]


def guarded(x, i):
    """Each of these would fail, or never end, for a row that doesn't get there."""

    def risky():
        ls.check(i > 1, "reached")
        down = ls.while_loop(lambda k: k != 2, lambda k: k - 1, i)
        return x[0, 3 * i - 9] + 2 ** (i - down) + ls.dynamic_slice(x[0], [i - 2], 1)[0] + x[[i], [3 * i - 9]][0]

    return ls.cond(i > 1, risky, lambda: -1.0)


# `x` and `y` are 4 by 4, and `i` has 3 indices.
FUNCTIONS = {
    "elementwise": lambda x, y, i: (ls.where(x > y[0], ls.exp(x), i[0]), ls.add_n([x, y, x]), i.astype(np.int8) * 99),
    "dtypes": lambda x, y, i: {"z": (x + 1j * y) ** 2, "h": x.astype("f2"), "b": i > 1, "u": -i.astype("u8")},
    "constant": lambda x, y, i: (1.5, ls.arange(3), x[:0], None),
    "reductions": lambda x, y, i: (x.sum(), x.max(0), y.argmin(1), ls.cumsum(x, 1), (i > 0).all()),
    "orders": lambda x, y, i: (ls.sort(x, 0), ls.argsort(y), ls.top_k(x, 2), ls.searchsorted(ls.sort(x[0]), y)),
    "products": lambda x, y, i: (x @ y, x @ y[0], x[0] @ y, x[0] @ y[0], x[:, None, :] @ y),
    "movement": lambda x, y, i: (x.T[::-2, 1:], ls.stack([x, y], 1), ls.pad(x, 1, constant_values=y[0, 0]),
                                 ls.broadcast_to(x[0], (2, 4)), ls.shard(x)),
    "takes": lambda x, y, i: (x[i], x[:, i], x[i[0]], x[i, -i], x[:, i[:, None] - i],
                              ls.take_along_axis(x, i[None], 1)),
    "windows": lambda x, y, i: (ls.dynamic_slice(x, i[:2] // 2, (2, 3)), ls.dynamic_update_slice(x, y[:1], [i[0], 0])),
    "scatters": lambda x, y, i: (x.at[i].add(y[:3]), x.at[-i[0]].set(y[0]), x.at[i, i].max(y[0, :3]),
                                 ls.segment_sum(x[:3], i, 5), ls.segment_max(y[0, :3], i, 4)),
    "tally": lambda x, y, i: ls.segment_sum(ls.tile(x.ravel(), 192), ls.tile(i, 1024), 4),
    "sparse": lambda x, y, i: (A @ x, x[0] @ ls.csr_matrix(A), ls.csr_matrix(A).with_data(y.ravel()[:10]) @ x[0],
                               ls.solvers.ilu(A)(x), ls.solvers.ilu(ls.csr_matrix(A) * (9 + y[0, 0]))(x[0])),
    "matrices": lambda x, y, i: (ls.solve(x, y), ls.linalg.eigvalsh(x), ls.linalg.qr(y), ls.linalg.svdvals(x)),
    "fourier": lambda x, y, i: (ls.fft.fft(x + 1j * y, axis=0), ls.fft.irfft2(ls.fft.rfft2(x) * 2j)),
    "interp": lambda x, y, i: ls.interp(x, ls.sort(y[0]), y[1]),
    "random": lambda x, y, i: ls.random.normal(ls.random.key(i[0]), 5),
    "scan": lambda x, y, i: ls.scan(lambda c, row: (c * row, c.sum()), y[0], x),
    "swaps": lambda x, y, i: ls.fori_loop(0, i[0], lambda k, s: (s[1], s[0], s[2] + k), (x, y, 0)),
    "nested loops":
        lambda x, y, i: ls.fori_loop(0, i[0], lambda j, s: ls.fori_loop(j, i[1], lambda k, t: t + x[j, k], s), y),
    "collatz": lambda x, y, i: collatz(i.sum() + 1),
    "branch": lambda x, y, i: ls.cond(i[0] > 1, lambda: (x, 1), lambda: (y * 2, 2)),
    "guarded": lambda x, y, i: guarded(x, i[0]),
    "solver": lambda x, y, i: ls.solvers.gmres(A, x[0] * i[0] + y[0] * i[1], rtol=1e-13)[0],
    "inner maps": lambda x, y, i: (ls.map(lambda row: row @ y, x), ls.vmap(lambda k: collatz(k + 1) + x[k])(i)),
}


def arguments(count):
    rng = np.random.default_rng(count)
    return *rng.normal(size=(2, count, 4, 4)), rng.integers(0, 4, (count, 3))


def flat(nest):
    if isinstance(nest, dict | tuple):
        return [leaf for item in (nest.values() if isinstance(nest, dict) else nest) for leaf in flat(item)]
    return [] if nest is None else [nest]


@pytest.mark.parametrize("mapped", ["xyi", "x", "y", "i"])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_each_row_gets_the_functions_own_result(name, mapped):
    fn, rows = FUNCTIONS[name], dict(zip("xyi", arguments(11)))
    shared = {key: rows.pop(key)[0] for key in "xyi" if key not in mapped}
    alone = ls.trace(fn, **shared, **{key: x[0] for key, x in rows.items()})
    each = [flat(ls.run_local(alone, shared | {key: x[k] for key, x in rows.items()})) for k in range(11)]
    batched = run(lambda rows, shared: ls.vmap(lambda own: fn(**own, **shared))(rows), rows, shared)
    picks = RNG.integers(0, 11, 2053)  # So many that several go together.
    many = {key: x[picks] for key, x in rows.items()}
    in_lanes = run(lambda rows, shared: ls.map(lambda own: fn(**own, **shared), rows), many, shared)
    for want, first, second in zip(map(np.stack, zip(*each)), flat(batched), flat(in_lanes), strict=True):
        assert (first.shape, first.dtype) == (want.shape, want.dtype)
        np.testing.assert_allclose(first, want, rtol=1e-12, atol=1e-12)
        np.testing.assert_array_equal(second, want[picks], strict=True)


def test_axes_may_be_any_or_none():
    x, y, _ = arguments(3)

    def fn(pair, power, scale):
        return {"sum": pair[0] ** power + pair[1], "shared": pair[1] * 2, "z": 1j * scale}

    mapped = ls.vmap(fn, ([-1, None], None), {"sum": 1, "shared": None, "z": 0})
    got = run(lambda x, y: mapped((x, y), 2, scale=y[0]), x, y[..., 0])
    np.testing.assert_equal(got["sum"], np.moveaxis(x**2 + y[..., :1], -1, 1))
    np.testing.assert_equal((got["shared"], got["z"]), (2 * y[..., 0], 1j * y[0, :, 0]))


def test_there_may_be_no_rows():
    for got in run(lambda n: (ls.map(collatz, n), ls.vmap(collatz)(n)), np.zeros(0, int)):
        assert got.shape == (0,)


def test_many_lanes_leave_a_loop_one_by_one():
    n = RNG.integers(1, 40, 600_011)
    steps = run(lambda n: ls.scan(lambda _, k: (None, collatz(k)), None, n)[1], np.arange(1, 40))
    np.testing.assert_array_equal(run(lambda n: ls.map(lambda k: ls.asarray(steps)[k - 1] - collatz(k), n), n), 0)


@pytest.mark.parametrize("mapper", [ls.map, lambda fn, x: ls.vmap(fn)(x)])
def test_a_row_that_fails_names_its_line(mapper):
    def fn(x):
        ls.check(x < 3, "too large")
        return x

    with pytest.raises(ls.RunFailed, match=f"check at test_maps.py:{fn.__code__.co_firstlineno + 1} failed: too large"):
        run(lambda x: (mapper(fn, x), x)[1], np.arange(5))
    with pytest.raises(ls.RunFailed, match="index 4 is out of range"):
        run(lambda x: mapper(lambda k: x[:4][k], x), np.arange(5))


def test_vmap_logs_all_rows_at_once():
    seen = []
    graph = ls.trace(ls.vmap(lambda x: (ls.log("twice", 2 * x), x)[1]), x=np.arange(3))
    ls.run_local(graph, {"x": np.arange(3)}, on_log=lambda name, value, _: seen.append((name, value.tolist())))
    assert seen == [("twice", [0, 2, 4])]


@pytest.mark.parametrize("fn, message", [
    (lambda x: ls.map(ls.add, x, x[1:]), "one length"),
    (lambda x: ls.map(ls.exp, x[0]), "one length"),
    (lambda x: ls.map(lambda: 1), "one length"),
    (lambda x: ls.map(lambda k: (ls.log("k", k), k)[1], x), "can't log or save"),
    (lambda x: ls.vmap(ls.exp, None)(x), "one length"),
    (lambda x: ls.vmap(ls.exp, 1)(x), "axis 1 is out of range"),
    (lambda x: ls.vmap(ls.add, (0,))(x, x), "in_axes must be"),
    (lambda x: ls.vmap(ls.exp, out_axes=None)(x), "depends on a mapped"),
    (lambda x: ls.vmap(abs)(ls.csr_matrix(A)), "can't map a sparse"),
    (lambda x, kept=[]: (ls.vmap(lambda k: kept.append(k + 1))(x), kept[-1] + 1), "leaked"),
])
def test_bad_arguments_are_refused(fn, message):
    with pytest.raises(ls.Invalid, match=message):
        ls.trace(fn, x=np.ones(4))


@pytest.mark.parametrize("name", FUNCTIONS)
def test_calling_a_graph_gives_the_bits_of_its_function(name):
    fn, given = FUNCTIONS[name], [x[0] for x in arguments(5)]
    graph = ls.Graph.from_bytes(ls.trace(fn, **dict(zip("xyi", given))).to_bytes())

    def in_a_loop(call):
        return run(lambda x, y, i: ls.scan(lambda x, _: (2 * x, call(x=x, y=y, i=i)), x, length=2)[1], *given)

    np.testing.assert_equal(in_a_loop(graph), in_a_loop(fn))


@pytest.mark.parametrize("format", ["csr", "csc", "coo"])
def test_a_called_graph_takes_nests_constants_and_matrices(format):
    def fn(M, p, scale):
        return M @ p["x"][0] * scale, M.data

    inputs = {"M": A.asformat(format), "p": {"x": [np.arange(4.0)]}, "scale": np.float32(2)}
    graph, want = ls.trace(fn, **inputs), fn(**inputs)
    np.testing.assert_equal(run(lambda M, p: graph(M=M, p=p, scale=2), inputs["M"], inputs["p"]), want)
    np.testing.assert_equal(run(lambda: graph(**inputs)), want)


def test_a_called_graph_checks_its_inputs_and_keeps_its_lines():
    graph = ls.trace(lambda x: x[x[0].astype(int)], x=np.ones(2))
    for call, message in [(lambda x: graph(x=x), r"float64\[2\]"), (lambda x: graph(), "'x'"), (graph, "names")]:
        with pytest.raises(ls.Invalid, match=message):
            run(call, np.ones(3))
    with pytest.raises(ls.Invalid, match="use ls.run_local"):
        graph(x=np.ones(2))
    caller = ls.trace(lambda x: -graph(x=x), x=np.ones(2))
    inner, outer = (dict(re.findall(r"= (\w+) .*# (.*)", str(each))) for each in (graph, caller))
    assert inner["take"] == outer["take"] != outer["neg"]


def test_a_map_skips_unused_results():
    def first_results(table, places):
        return ls.map(lambda i: (table[i], table[i + 1]), places)[0]

    assert run(first_results, np.arange(4.0), np.array([0, 3])).tolist() == [0, 3]


def pairs(t, p):
    return ls.map(lambda i: (t[i], t[i + 1]), p)


def checked(i):
    ls.check(i < 4, "too far")
    return i


@pytest.mark.parametrize("use", [
    lambda t, p: ls.map(lambda i: (t[i + 1] > 0, t[i] * ls.ones(2), i + t[i + 1] * 1j), p)[1][:, 1],
    lambda t, p: ls.map(lambda i: (t[i], ls.while_loop(lambda k: t[k] >= 0, lambda k: k + 1, i)), p)[0],
    lambda t, p: ls.map(lambda i, bad: (t[i], bad), p, t[p + 1])[0],
    lambda t, p: ls.map(lambda bad, i: (t[i], bad), t[p + 1], p)[0],
    lambda t, p: (lambda bad: ls.map(lambda i: (t[i], bad[0]), p)[0])(t[p + 1]),
    lambda t, p: ls.map(lambda *pair: pair, *pairs(t, p))[0],
    lambda t, p: ls.map(lambda row: pairs(t, row), p[:, None])[0][:, 0],
    lambda t, p: ls.fori_loop(0, 2, lambda _, state: pairs(t, p), (t[:2], t[:2]))[0],
    lambda t, p: (ls.map(lambda i: t[checked(i) + 1], p), t[p])[1],
    lambda t, p: ls.trace(pairs, t=np.ones(4), p=np.ones(2, int))(t=t, p=p)[0],
])
def test_what_only_a_maps_unused_result_needs_never_runs(use):
    assert run(use, np.arange(4.0), np.array([0, 3])).tolist() == [0, 3]


def test_a_map_keeps_its_checks_and_the_results_that_are_used():
    with pytest.raises(ls.RunFailed, match="too far"):
        run(lambda p: ls.map(lambda i: (i, checked(i)), p)[0], np.array([0, 4]))
    found = run(lambda p: ls.map(lambda i: (i, i * 2.5, i > 1, i + ls.arange(3)), p)[1::2], np.array([1, 2]))
    assert [x.tolist() for x in found] == [[2.5, 5], [[1, 2, 3], [2, 3, 4]]]
