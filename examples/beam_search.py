"""Beam search over a bigram model whose vocabulary is spread over four workers. It exits once every beam has ended."""

import numpy as np

import loomsplit as ls

DEVICES, SHARD, BEAMS, MAX_LENGTH = 4, 64, 5, 40
WORDS = DEVICES * SHARD
END, START = 0, 1

State = tuple[ls.Array, ls.Array, ls.Array, ls.Array]


def search(log_prob: ls.Array) -> dict[str, ls.Array]:
    """`log_prob[a, b]` is for the word b after the word a."""

    def keep_going(state: State) -> ls.Array:
        length, _, last, _ = state
        return ls.any(last != END) & (length < MAX_LENGTH)

    def step(state: State) -> State:
        length, score, last, text = state
        scores, choices = [], []
        for d in range(DEVICES):
            with ls.device(d):  # Each device offers only its best few continuations.
                totals = score[:, None] + ls.take(log_prob[:, d * SHARD : (d + 1) * SHARD], last, axis=0)
                best, at = ls.top_k(ls.ravel(totals), BEAMS)
                scores.append(best)
                choices.append(at // SHARD * WORDS + d * SHARD + at % SHARD)
        with ls.device(0):
            score, winners = ls.top_k(ls.concatenate(scores), BEAMS)
            choice = ls.take(ls.concatenate(choices), winners, axis=0).astype(np.int64)
            parent, word = choice // WORDS, choice % WORDS
            text = ls.dynamic_update_slice(ls.take(text, parent, axis=0), word[:, None], (0, length))
            return length + 1, score, word, text

    one_beam = ls.where(ls.arange(BEAMS) == 0, 0.0, -np.inf)
    start = (ls.asarray(0), one_beam, ls.full(BEAMS, START), ls.full((BEAMS, MAX_LENGTH), END))
    length, score, _, text = ls.while_loop(keep_going, step, start, name="search")
    return {"length": length, "score": score, "text": text}


if __name__ == "__main__":
    logits = np.random.default_rng(1).normal(size=(WORDS, WORDS))
    logits[2:, END] += 2
    logits[END] = np.where(np.arange(WORDS) == END, 0.0, -np.inf)  # A beam that has ended keeps its score.
    log_prob = logits - np.log(np.exp(logits).sum(axis=1, keepdims=True))
    graph = ls.trace(search, log_prob=log_prob)
    with ls.LocalCluster(workers=DEVICES) as cluster:
        out = cluster.submit(graph, {"log_prob": log_prob}).result()

    for score, text in zip(out["score"], out["text"]):
        assert text[-1] == END and np.isclose(score, log_prob[[START, *text[:-1]], text].sum())
        print(f"{score:7.3f}  {text[text != END]}")
    local = ls.run_local(graph, {"log_prob": log_prob})
    assert all(out[name].tobytes() == local[name].tobytes() for name in local)
    print(f"All beams ended within {out['length']} words, with run_local's bits.")
