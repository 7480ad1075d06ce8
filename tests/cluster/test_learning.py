"""What fitting a model needs: batches at computed places, products over several axes, and large sums."""

import numpy as np
import pytest
from traffic import explain

import loomsplit as ls

BATCH, BATCHES = 3000, 40
DATA = np.random.default_rng(0).normal(size=(BATCHES * BATCH + 5, 2))
STARTS = {
    "counter": lambda i: i * BATCH,
    "epochs": lambda i: i % BATCHES * BATCH,
    "wrapped": lambda i: 7 * i * BATCH % (BATCHES * BATCH),
    "clamped": lambda i: ls.clip((9 * i - 4) * BATCH, 0, (BATCHES - 1) * BATCH),
    "listed": lambda i: ls.take(np.arange(0, BATCHES * BATCH, BATCH)[::-1], i),
}


def over_batches(start, trips=8):
    def fn(data):
        def step(i, total):
            return total / 2 + ls.dynamic_slice(data, (start(i), 0), (BATCH, 2))

        return {"y": ls.fori_loop(0, trips, step, ls.zeros((BATCH, 2)), window=1)}

    return ls.trace(fn, data=DATA), {"data": DATA}


def assert_local_bits(cluster, graph, inputs):
    want = ls.run_local(graph, inputs)["y"].tobytes()
    for workers in (1, 3, 4):
        assert cluster.submit(graph, inputs, workers=workers).result(120)["y"].tobytes() == want


@pytest.mark.parametrize("name", STARTS)
def test_batches_stay_where_they_are_loaded(cluster, name, tmp_path):
    graph, inputs = over_batches(STARTS[name])
    assert_local_bits(cluster, graph, inputs)
    plan = explain(graph, inputs, 4, tmp_path)
    assert plan["divided"][0]["parts"][-2:] == [4, 1]
    # The first worker also receives the other quarters of the result, and joins them.
    first, *others = plan["workers"]
    assert first["received_bytes"] <= DATA[:BATCH].nbytes * 3 / 4
    sizes = [first["array_bytes"] - first["received_bytes"] - DATA[:BATCH].nbytes, *(x["array_bytes"] for x in others)]
    assert max(sizes) < 0.3 * DATA.nbytes
    assert plan["loops"][0]["bytes_per_iteration"] < 1000


def test_a_start_may_be_carried(cluster, tmp_path):
    def fn(data):
        def step(_, state):
            return state[0] + BATCH, state[1] / 2 + ls.dynamic_slice(data, (state[0], 0), (BATCH, 2))

        return {"y": ls.fori_loop(0, 8, step, (0, ls.zeros((BATCH, 2))))[1]}

    graph, inputs = ls.trace(fn, data=DATA), {"data": DATA}
    assert_local_bits(cluster, graph, inputs)
    assert explain(graph, inputs, 4, tmp_path)["loops"][0]["bytes_per_iteration"] < 1000


@pytest.mark.parametrize("start", [
    lambda i: i * BATCH + 1,
    lambda i: i * (BATCH // 2),
    lambda i: ls.minimum(9 * i * BATCH, len(DATA) - BATCH),
    lambda i: (i + 10**6).astype(np.int32) * BATCH % (BATCHES * BATCH),  # It overflows.
])
def test_other_starts_give_their_own_windows(cluster, start):
    assert_local_bits(cluster, *over_batches(start))


@pytest.mark.parametrize("start", [lambda i: 8 * i * BATCH, lambda i: (3 - i) * BATCH])
def test_a_batch_out_of_range_fails_as_written(cluster, start):
    graph, inputs = over_batches(start)
    message = f"a slice of size {BATCH} at index (120000|-3000) is out of range for an axis of size {len(DATA)}"
    for workers in (1, 3, 4):
        with pytest.raises(ls.RunFailed, match=message):
            cluster.submit(graph, inputs, workers=workers).result(120)


@pytest.mark.parametrize("batch", [2048, 2560, 2100])
@pytest.mark.parametrize("spelling", [
    lambda h, y: ls.einsum("tbi,tbj->ij", h, ls.sin(h)),
    lambda h, y: ls.einsum("tbi,tb->i", h[1:], y[:-1]),
    lambda h, y: h.reshape(-1, 3).T @ y.reshape(-1, 1),
    lambda h, y: ls.tensordot(y, h, 2),
])
def test_a_product_over_the_steps_of_a_scan(cluster, spelling, batch):
    def fn(y):
        history = ls.scan(lambda h, row: (ls.tanh(h + row[:, None]), h), ls.ones((batch, 1)) * ls.arange(3), y)[1]
        return {"y": spelling(history, y)}

    y = np.random.default_rng(1).normal(size=(35, batch))
    assert_local_bits(cluster, ls.trace(fn, y=y), {"y": y})


@pytest.mark.parametrize("dtype", [np.float32, np.int64])
@pytest.mark.parametrize("rows, columns", [(150, 200), (2, 20_000), (1, 30_001)])
def test_workers_total_a_share_each_of_a_large_sum(cluster, dtype, rows, columns, tmp_path):
    def fn(a, b):
        def step(i, total):
            return total + ls.shard(a + i, axis=0).T @ (ls.shard(b, axis=0) * ls.arange(columns).astype(dtype))

        return {"y": ls.fori_loop(0, 2, step, ls.zeros((rows, columns), dtype))}

    rng = np.random.default_rng(2)
    inputs = {"a": dtype(9 * rng.normal(size=(2500, rows))), "b": dtype(9 * rng.normal(size=(2500, 1)))}
    assert_local_bits(cluster, ls.trace(fn, **inputs), inputs)


def test_no_worker_receives_all_the_terms_of_a_large_sum(tmp_path):
    def fn(x, w):
        return {"w": ls.fori_loop(0, 100, lambda _, w: w - x.T @ ls.tanh(x @ w), w)}

    inputs = {"x": np.broadcast_to(0.0, (1 << 18, 256)), "w": np.zeros((256, 256))}
    received = [worker["received_bytes"] for worker in explain(ls.trace(fn, **inputs), inputs, 8, tmp_path)["workers"]]
    assert max(received) < 1.5 * min(received)
