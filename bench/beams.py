"""Beam search over a seeded GPT-2, at several widths by turns, on the cluster at LOOMSPLIT_URL. It needs only NumPy.

    python -m bench.beams --batch 64 --workers 8 64

Every answer must have the bits of the first, whose best beams NumPy scores again without a cache.
"""

import argparse
import time
from collections.abc import Callable
from statistics import median
from typing import Any

import numpy as np

import loomsplit as ls

from .reference import digest

BEAMS, HEADS, WIDTH, WORDS = 4, 12, 768, 50257
Arrays = dict[str, Any]


def seeded_weights(layers: int, positions: int) -> Arrays:
    rng = np.random.default_rng(0)

    def drawn(shape: tuple[int, ...], deviation: float) -> Any:
        return (rng.random(shape, np.float32) - 0.5) * (deviation * 12**0.5)

    weights = {"words": drawn((WORDS, WIDTH), 0.05), "places": drawn((positions, WIDTH), 0.05)}
    for layer in range(layers):
        for name, rows, columns in ("qkv", 1, 3), ("out", 1, 1), ("up", 1, 4), ("down", 4, 1):
            weights[f"{name}{layer}"] = drawn((rows * WIDTH, columns * WIDTH), (rows * WIDTH) ** -0.5)
            weights[f"{name}_bias{layer}"] = drawn((columns * WIDTH,), 0.02)
    return weights


def normalized(x: Any) -> Any:
    x = x - x.mean(-1, keepdims=True)
    return x / np.sqrt((x * x).mean(-1, keepdims=True) + 1e-5)


def log_softmax(x: Any) -> Any:
    x = x - x.max(-1, keepdims=True)
    return x - np.log(np.exp(x).sum(-1, keepdims=True))


def transform(w: Arrays, tokens: Any, places: Any, remember: Callable[[Any], Any]) -> Any:
    """On NumPy's arrays or traced ones. `remember` is given each layer's new keys or values, and gives all of them."""
    def dense(x: Any, name: str) -> Any:
        return x @ w[f"{name}{layer}"] + w[f"{name}_bias{layer}"]

    x = w["words"][tokens] + w["places"][places]
    for layer in range(sum(name.startswith("qkv_bias") for name in w)):
        query, *new = dense(normalized(x), "qkv").reshape(*tokens.shape, 3, HEADS, -1).transpose(2, 0, 3, 1, 4)
        keys, values = map(remember, new)
        is_seen = np.arange(keys.shape[2]) <= places[:, None]
        scores = np.where(is_seen, query @ keys.swapaxes(2, 3) * (HEADS / WIDTH) ** 0.5, np.float32(-1e30))
        x = x + dense((np.exp(log_softmax(scores)) @ values).swapaxes(1, 2).reshape(x.shape), "out")
        y = dense(normalized(x), "up")
        x = x + dense(0.5 * y * (1 + np.tanh(0.7978845608 * (y + 0.044715 * y * y * y))), "down")
    return normalized(x)


def beam_search(prompt: Any, **w: Any) -> Arrays:
    """Adds as many tokens as the prompts have."""
    batch, steps = prompt.shape

    def decode(tokens: Any, start: Any, caches: list[Any]) -> tuple[Any, list[Any]]:
        def remember(new: Any) -> Any:
            kept.append(ls.dynamic_update_slice(caches[len(kept)], new, [0, 0, start, 0]) if caches else new)
            return kept[-1]

        kept: list[Any] = []
        x = transform(w, tokens, start + np.arange(tokens.shape[1]), remember)
        return log_softmax(x[:, -1] @ w["words"].T), kept

    def step(count: Any, state: Any) -> Any:
        scores, last, tokens, caches = state
        odds, caches = decode(last[:, None], steps + count - 1, caches)
        scores, best = ls.top_k((scores.reshape(-1, 1) + odds).reshape(batch, -1), BEAMS)
        parents, last = (best // WORDS + BEAMS * np.arange(batch)[:, None]).reshape(-1), (best % WORDS).reshape(-1)
        return scores, last, tokens[parents].at[:, count].set(last), [cache[parents] for cache in caches]

    odds, caches = decode(prompt, 0, [])
    scores, best = ls.top_k(odds, BEAMS)
    caches = [ls.repeat(ls.pad(cache, [(0, 0), (0, 0), (0, steps), (0, 0)]), BEAMS, 0) for cache in caches]
    state = scores, best.reshape(-1), ls.pad(best.reshape(-1, 1), [(0, 0), (0, steps - 1)]), caches
    scores, _, tokens, _ = ls.fori_loop(1, steps, step, state)
    return {"tokens": tokens.reshape(batch, BEAMS, steps), "scores": scores}


def check(weights: Arrays, prompt: Any, out: Arrays) -> None:
    for row in 0, -1:
        made = out["tokens"][row, 0]
        text = np.concatenate([prompt[row], made[:-1]])
        x = transform(weights, text[None], np.arange(len(text)), lambda new: new)[0, -len(made):]
        wanted = log_softmax(x @ weights["words"].T)[np.arange(len(made)), made].sum()
        assert abs(out["scores"][row, 0] / wanted - 1) < 1e-4, (out["scores"][row, 0], wanted)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 64], help="the most for each run")
    for name, default in {"batch": 64, "layers": 12, "steps": 64, "turns": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    weights = seeded_weights(options.layers, 2 * options.steps)
    prompt = np.random.default_rng(1).integers(WORDS, size=(options.batch, options.steps))
    graph, cluster = ls.trace(beam_search, prompt=prompt, **weights), ls.connect()
    inputs = {"prompt": prompt} | {name: cluster.upload(array) for name, array in weights.items()}
    seconds: dict[int, list[float]] = {workers: [] for workers in options.workers}
    answers: set[str] = set()
    for turn in range(options.turns + 1):
        for workers in seconds:
            began = time.perf_counter()
            run = cluster.submit(graph, inputs, workers=workers, progress=False)
            out = run.result(progress=False)
            seconds[workers].append(time.perf_counter() - began)
            status = run.status()
            place, parts = status["placement"], {name: round(x, 2) for name, x in status["seconds"].items() if x}
            print(f"turn {turn}: {seconds[workers][-1]:.2f} s, {place['workers']} workers on {place['machines']}",
                  parts, flush=True)
            if not answers:
                check(weights, prompt, out)
            answers.add(digest(out))
            assert len(answers) == 1, "the bits differ"
    for workers, (_, *later) in seconds.items():
        gain = median(seconds[options.workers[0]][1:]) / median(later)
        print(f"{workers} workers: {median(later):.2f} s ({min(later):.2f} to {max(later):.2f}), {gain:.2f} times")


if __name__ == "__main__":
    main()
