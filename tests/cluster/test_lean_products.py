"""Dense products that skip a basis's unfilled rows, or a transposition, keep their bits."""

import re

import numpy as np
import pytest
from traffic import explanation

import loomsplit as ls
from bench.reference import digest

ROWS, COLUMNS = 12, 24_001  # On one worker, that is several strips.


def zeros_after(v):
    return ls.zeros((ROWS, COLUMNS)).at[0].set(v)


def append(V, j, v):
    return V.at[j + 1].set(v)


# For each: how the basis starts, how it is updated, and whether its last rows are known to be zeros.
BASES = {
    "set": (zeros_after, append, True),
    "stacked": (lambda v: ls.stack([v] + (ROWS - 1) * [ls.zeros_like(v)]), append, True),
    "padded": (lambda v: ls.pad(v[None], ((0, ROWS - 1), (0, 0))), append, True),
    "added": (zeros_after, lambda V, j, v: V.at[j].add(v), True),
    "clipped": (zeros_after, lambda V, j, v: V.at[ls.minimum(j + 6, ROWS - 1)].set(v), True),
    "two rows": (zeros_after, lambda V, j, v: V.at[j + 3].set(v).at[j].set(-v), True),
    "a later row too": (lambda v: zeros_after(v).at[7].set(-v), append, True),
    "from the end": (zeros_after, lambda V, j, v: V.at[j - 3].set(v), False),
    "backwards": (zeros_after, lambda V, j, v: V.at[10 - j].set(v), False),
    "the last row too": (zeros_after, lambda V, j, v: V.at[j].set(v).at[-1].set(v), False),
    "rolled": (zeros_after, lambda V, j, v: ls.roll(V, 2, axis=0).at[j].set(v), False),
    "ones": (lambda v: ls.ones((ROWS, COLUMNS)) / 100, append, False),
}


def orthogonalise(start, update):
    def fn(v, poison):
        def step(j, state):
            V, v, total = state
            w = ls.cos(v * (j + 2.0)) + ls.where(j == 4, poison, 0.0)
            h = V @ w
            w = w - h @ V
            V = update(V, j, w / ls.norm(w))
            return V, w, total + h + V @ v

        V, _, total = ls.fori_loop(0, 9, step, (start(v), v, ls.zeros(ROWS)))
        return {"V": V, "total": total}

    return fn


@pytest.mark.parametrize("name", BASES)
def test_a_basis_that_is_being_filled(cluster, tmp_path, name):
    start, update, is_lean = BASES[name]
    inputs = {"v": np.sin(np.arange(COLUMNS)), "poison": 0.0}
    graph = ls.trace(orthogonalise(start, update), **inputs)
    plan = explanation(graph, inputs, 1, tmp_path, "--after", "choose_kernels")
    assert plan.count("= lean_matmul") == (3 if is_lean else 0)
    for workers, poison in ((1, 0.0), (3, 0.0), (1, np.inf)):
        inputs["poison"] = poison
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


@pytest.mark.parametrize("classes", [(), (9,)])
def test_a_transposed_matrix_is_read_where_it_lies(cluster, tmp_path, classes):
    def descend(X, w):
        return {"w": ls.fori_loop(0, 3, lambda _, w: w - 1e-4 * (X.T @ ls.tanh(X @ w)), w)}

    rng = np.random.default_rng(0)
    inputs = {"X": rng.normal(size=(6000, 50)), "w": rng.normal(size=(50, *classes))}
    graph = ls.trace(descend, **inputs)
    for workers in (1, 3):
        assert "= transpose" not in explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels")
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


@pytest.mark.parametrize("dtype, rows", [("float32", (4, 1)), ("float16", (3,)), ("float32", (150,))])
def test_weights_are_read_as_pytorch_keeps_them(cluster, tmp_path, dtype, rows):
    def layers(x, up, down):
        return {"x": ls.fori_loop(0, 2, lambda _, x: ls.tanh(x @ up.T / 30) @ down.T / 60, x)}

    rng = np.random.default_rng(0)
    shapes = {"x": (*rows, 530), "up": (4100, 530), "down": (530, 4100)}
    inputs = {name: rng.normal(size=shape).astype(dtype) for name, shape in shapes.items()}
    graph = ls.trace(layers, **inputs)
    for workers in (1, 3):
        assert "= transpose" not in explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels")
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


def test_attention_reads_its_keys_where_they_lie(cluster, tmp_path):
    def attend(x):
        return {"x": ls.fori_loop(0, 2, lambda _, x: ls.softmax(x @ ls.swapaxes(x + 1, -1, -2) / 40, axis=-1) @ x, x)}

    inputs = {"x": np.random.default_rng(0).normal(size=(12, 3, 130, 40))}
    graph = ls.trace(attend, **inputs)
    for workers in (1, 3):
        assert "= transpose" not in explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels")
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "int8"])
@pytest.mark.parametrize("shape", [(2100, 2030), (10, 300_001)])
def test_narrow_weights_are_never_stored_wide(cluster, tmp_path, dtype, shape):
    def layers(w, x):
        def step(_, x):
            hidden = ls.tanh(w @ x[0] / 1e3)
            return ls.tanh(((w @ x.T).T @ w + hidden @ w + w.T @ hidden) / 1e5)

        return {"x": ls.fori_loop(0, 3, step, x)}

    rng = np.random.default_rng(0)
    values = rng.uniform(-100, 100, shape)
    inputs = ls.run_local(ls.trace(lambda v: {"w": v.astype(dtype), "x": v[:3].astype("f4")}, v=values), {"v": values})
    graph = ls.trace(layers, **inputs)
    for workers in (1, 3):
        plan = explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels")
        assert not re.search(r"float32\[\d{2,},\d{3,}\]", plan)
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


def rounded(x):
    return ls.round(ls.sin(x) * 127).astype("i1").astype("i4")


QUANTISED_LAYERS = {
    "scaled rows": lambda x, q, scale: x @ (q.astype("f4") * scale[:, None]).T,
    "scaled columns": lambda x, q, scale: x @ (scale * q.T.astype("f4")),
    "bytes": lambda x, q, scale: (rounded(x) @ q.astype("i4").T).astype("f4") * scale,
    "bytes, not transposed": lambda x, q, scale: (rounded(x) @ q.astype("i4")).astype("f4") * scale,
}


@pytest.mark.parametrize("name", QUANTISED_LAYERS)
@pytest.mark.parametrize("rows", [(4, 1), (70,)])
def test_quantised_weights_are_never_stored_wide(cluster, tmp_path, name, rows):
    def layers(x, q, scale):
        return {"x": ls.fori_loop(0, 2, lambda _, x: QUANTISED_LAYERS[name](x, q, scale), x)}

    rng = np.random.default_rng(0)
    inputs = {"x": rng.random((*rows, 2100), "f4"), "q": rng.integers(-128, 128, (2100, 2100), "i1")}
    inputs["scale"] = rng.random(2100, "f4") / 100
    graph = ls.trace(layers, **inputs)
    for workers in (1, 3):
        plan = explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels")
        assert not re.search(r"(float|int)32\[\d{3,},\d{3,}\]", plan)
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


def test_a_team_shares_products_by_rows_and_by_columns():
    def products(x, w):
        wide = w.astype("float32")
        return {"few rows": x @ w.T, "few columns": wide @ x[:, 0].T, "column": wide @ x[0, 0], "gram": wide.T @ wide}

    rng = np.random.default_rng(0)
    inputs = {"x": rng.normal(size=(4, 1, 300)).astype("float32"), "w": rng.normal(size=(2100, 300)).astype("float16")}
    graph = ls.trace(products, **inputs)
    with ls.LocalCluster(workers=3, team=3) as team:
        assert digest(team.submit(graph, inputs, workers=3).result(120)) == digest(ls.run_local(graph, inputs))
