"""A beam search's cache is reordered where it lies, and a decoder is split by its batch."""

import numpy as np
import pytest
from traffic import explain, explanation

import loomsplit as ls
from bench.reference import digest

BATCH, BEAMS, WORDS = 10, 3, 50
ROWS = BATCH * BEAMS
FIRSTS = BEAMS * np.arange(BATCH)[:, None]


def best(scores, count=BEAMS):
    return ls.top_k(scores, count)[1]


# For each way to find the rows' parents, whether they can be seen to stay in their groups.
PARENTS = {
    "quotients": (lambda s: best(s) // WORDS + FIRSTS, True),
    "remainders": (lambda s: (best(s) % BEAMS + ls.arange(BATCH)[:, None] * BEAMS).astype(np.int32), True),
    "of candidates": (lambda s: ls.take_along_axis(best(s, 6) // WORDS, best(s[:, :6]), 1) + FIRSTS, True),
    "a permutation": (lambda s: ls.argsort(s[:, :BEAMS]) + FIRSTS, True),
    "backwards": (lambda s: FIRSTS + (BEAMS - 1) - best(s) // WORDS, True),
    "by a mask": (lambda s: (best(s) < WORDS).T.reshape(BATCH, BEAMS) + FIRSTS, True),
    "from the end": (lambda s: best(s) // WORDS + FIRSTS - 1, False),
    "from floats": (lambda s: (s[:, :BEAMS] * ROWS).astype(np.int64), False),
}


def search(parents_of):
    def program(cache, scores):
        def step(i, cache):
            return cache.at[:, i].add(1.0)[parents_of(ls.sin(scores * (i + cache[::BEAMS, :1]))).reshape(-1)]

        return {"cache": ls.fori_loop(0, 6, step, cache)}

    rng = np.random.default_rng(0)
    inputs = {"cache": rng.normal(size=(ROWS, 20_011)), "scores": rng.normal(size=(BATCH, BEAMS * WORDS))}
    return ls.trace(program, **inputs), inputs


@pytest.fixture(scope="module")
def team():
    with ls.LocalCluster(workers=3, team=3) as started:
        yield started


@pytest.mark.parametrize("name", PARENTS)
def test_rows_are_reordered_in_place(cluster, team, tmp_path, name):
    parents_of, stays = PARENTS[name]
    graph, inputs = search(parents_of)
    for workers, count in (1, 1), (4, 4 * stays):
        assert explanation(graph, inputs, workers, tmp_path, "--after", "choose_kernels").count("= reorder") == count
    for client, workers in (cluster, 1), (cluster, 4), (team, 3):
        assert digest(client.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


def test_a_parent_out_of_range_fails_alike(cluster):
    graph, inputs = search(lambda s: best(s) // 2 + FIRSTS)
    with pytest.raises(ls.RunFailed, match="out of range") as local:
        ls.run_local(graph, inputs)
    for workers in 1, 4:
        with pytest.raises(ls.RunFailed) as failed:
            cluster.submit(graph, inputs, workers=workers).result(120)
        assert str(local.value) in str(failed.value)


def decoder(words, layers, tokens):
    """Beam search over layers of attention, whose weights lie as PyTorch keeps them."""
    (batch, beams), (vocabulary, width), steps = tokens.shape, words.shape, 16

    def step(i, state):
        (tokens, caches), kept = state, []
        x = words[tokens.reshape(-1, 1)]
        for (up, down), cache in zip(layers, caches):
            kept.append(ls.dynamic_update_slice(cache, x, [0, i, 0]))
            x = x + ls.nn.attention(x, kept[-1], kept[-1], ls.arange(steps) <= i)
            x = x + ls.nn.silu(ls.nn.rms_norm(x) @ up.T) @ down.T
        chosen = best(ls.log_softmax(x @ words.T).reshape(batch, -1), beams)
        parents = (chosen // vocabulary + beams * np.arange(batch)[:, None]).reshape(-1)
        return chosen % vocabulary, [cache[parents] for cache in kept]

    empty = [ls.zeros((batch * beams, steps, width), words.dtype)] * len(layers)
    return {"tokens": ls.fori_loop(1, steps, step, step(0, (tokens, empty)))[0]}


def decoder_inputs(make, batch, width, layers):
    weights = [(make((4 * width, width)), make((width, 4 * width))) for _ in range(layers)]
    return {"words": make((1000, width)), "layers": weights, "tokens": np.arange(4 * batch).reshape(batch, 4)}


def on_eight_machines(batch, dtype, folder, *options):
    inputs = decoder_inputs(lambda shape: ls.ArrayType(shape, np.dtype(dtype)), batch, 2048, 16)
    links = "--machines", "8", "--cores", "8", "--round-trip", "4000", "--bandwidth", "150"
    return explain(ls.trace(decoder, **inputs), inputs, 64, folder, *links, *options, team=8)


@pytest.mark.parametrize("dtype", ["float32", "float16"])
def test_a_decoder_is_split_by_its_batch(cluster, tmp_path, dtype):
    plan = on_eight_machines(64, dtype, tmp_path)
    [loop] = plan["loops"]
    assert len(loop["participants"]) == 8 and loop["bytes_per_iteration"] < 1000
    rng = np.random.default_rng(0)
    inputs = decoder_inputs(lambda shape: (rng.normal(size=shape) / 8).astype(dtype), 9, 96, 2)
    graph = ls.trace(decoder, **inputs)
    assert digest(cluster.submit(graph, inputs, workers=4).result(120)) == digest(ls.run_local(graph, inputs))


@pytest.mark.parametrize("batch", [1, 16])
def test_a_model_that_no_machine_holds_is_split_by_its_layers(tmp_path, batch):
    plan = on_eight_machines(batch, "float32", tmp_path, "--memory", "128MiB")
    [loop] = plan["loops"]
    assert len(loop["participants"]) == 8 and loop["values_per_iteration"] < 50
    assert max(worker["array_bytes"] for worker in plan["workers"]) < 400 << 20


def test_layers_on_several_workers_keep_the_bits():
    rng = np.random.default_rng(0)
    inputs = decoder_inputs(lambda shape: rng.random(shape, np.float32) / 8 - 1 / 16, 1, 256, 48)
    graph = ls.trace(decoder, **inputs)
    with ls.LocalCluster(workers=3, team=1, worker_memory="80MB") as small:
        assert digest(small.submit(graph, inputs).result(240)) == digest(ls.run_local(graph, inputs))
