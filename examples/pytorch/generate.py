"""Beam search over a Hugging Face model, on a cluster. It needs PyTorch and transformers.

    python generate.py [MODEL_FOLDER]

Without a folder, the model is a small Llama with seeded weights, whose tokens are letters.
"""

import string
import sys
from collections.abc import Callable, Sequence
from typing import Any

import torch
import transformers

import loomsplit as ls

LETTERS = "." + string.ascii_lowercase + " "


def beam_search(model: Any, beams: int, steps: int, end: int) -> Callable[[Any], dict[str, Any]]:
    """A function of prompts of one length. It stops once every beam has reached the token `end`."""

    def decode(tokens: Any, length: Any, past: Sequence[Any], room: int) -> tuple[Any, list[Any]]:
        """The next token's log-probabilities, and the new keys and values. A loop's state must keep its shapes."""
        cache = transformers.Cache(layers=[transformers.StaticLayer(room) for _ in range(layers)])
        for layer, keys, values in zip(cache.layers, past[::2], past[1::2]):
            layer.lazy_initialization(keys, values)
            layer.keys, layer.values, layer.cumulative_length = keys, values, length.clone()
        logits = model(input_ids=tokens, past_key_values=cache, use_cache=True, logits_to_keep=1).logits[:, -1]
        return logits.float().log_softmax(-1), [x for layer in cache.layers for x in (layer.keys, layer.values)]

    def search(prompt: Any) -> dict[str, Any]:
        batch, start = prompt.shape
        odds, past = decode(prompt, torch.tensor(0), [], start + steps)
        scores, last = odds.topk(beams)
        only_end = torch.where(torch.arange(words := odds.shape[1]) == end, 0, -torch.inf)

        def goes_on(count: Any, _: Any, last: Any, *__: Any) -> Any:
            return (count < steps) & (last != end).any()

        def step(count: Any, scores: Any, last: Any, tokens: Any, *past: Any) -> tuple[Any, ...]:
            odds, caches = decode(last, start + count - 1, [x.clone() for x in past], start + steps)
            totals = scores.view(-1, 1) + torch.where(last == end, only_end, odds)
            scores, best = totals.view(batch, -1).topk(beams)
            parents, last = (best // words + beams * torch.arange(batch)[:, None]).view(-1), (best % words).view(-1, 1)
            tokens = tokens[parents].index_copy(1, count[None], last)
            return count + 1, scores, last, tokens, *(x[parents] for x in caches)

        tokens = torch.nn.functional.pad(last := last.view(-1, 1), (0, steps - 1), value=end)
        state = torch.tensor(1), scores, last, tokens, *(x.repeat_interleave(beams, 0) for x in past)
        _, scores, _, tokens, *_ = torch.while_loop(goes_on, step, state)
        return {"tokens": tokens.view(batch, beams, steps), "scores": scores}

    layers = model.config.num_hidden_layers
    return search


def small_llama() -> Any:
    torch.manual_seed(0)
    sizes = {"hidden_size": 256, "intermediate_size": 512, "num_hidden_layers": 2, "num_attention_heads": 4}
    config = transformers.LlamaConfig(vocab_size=len(LETTERS), num_key_value_heads=2, initializer_range=0.1, **sizes)
    return transformers.LlamaForCausalLM(config).eval()


if __name__ == "__main__":
    text = "the loom splits"
    if sys.argv[1:]:
        model = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1]).eval()
        tokenizer = transformers.AutoTokenizer.from_pretrained(sys.argv[1])
        prompt, end, as_text = torch.tensor([tokenizer.encode(text)]), tokenizer.eos_token_id, tokenizer.decode
    else:
        model, prompt, end = small_llama(), torch.tensor([list(map(LETTERS.index, text))]), 0
        as_text = lambda tokens: "".join(LETTERS[token] for token in tokens)  # noqa: E731

    graph = ls.from_torch(beam_search(model, beams=4, steps=100, end=end), prompt=prompt)
    weights = graph.weights  # A run that leaves them out exports the model again.
    with ls.LocalCluster(workers=3) as cluster:
        uploads = {name: cluster.upload(array) for name, array in weights.items()}  # Once, for all runs.
        run = cluster.submit(graph, {"prompt": prompt, **uploads})
        out = run.result()

    for score, tokens in zip(out["scores"][0], out["tokens"][0]):
        print(f"{score:8.3f}  {text}{as_text(tokens)}")
    local = ls.run_local(graph, {"prompt": prompt, **weights})
    assert all(out[name].tobytes() == local[name].tobytes() for name in local)
    print("The cluster found these beams with run_local's bits.")
