"""Beam search over a Hugging Face model, imported, by turns with that library's own: python -m bench.decoding gpt2

It needs a Python with PyTorch and transformers, such as build/torch/bin/python, and uses all the cores that it may.
"""

import argparse
import os
import pkgutil
import time
from typing import Any

import torch
import transformers

import loomsplit as ls

BEAMS = 4
SIZES: dict[str, dict[str, int]] = {
    "gpt2": {},
    "llama": {"hidden_size": 2048, "intermediate_size": 5632, "num_hidden_layers": 22, "num_key_value_heads": 4},
}


def score_of(model: Any, prompt: Any, tokens: Any) -> float:
    """Without a cache. Seeded weights give near ties, so two searches may find different beams."""
    with torch.no_grad():
        odds = model(torch.cat([prompt, tokens[:-1]])[None]).logits[0, -len(tokens):].float().log_softmax(-1)
    return float(odds.gather(1, tokens[:, None]).sum())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=SIZES)
    parser.add_argument("--dtype", default="float32")
    for name, default in {"batch": 1, "steps": 32, "turns": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(options.model, eos_token_id=None, **SIZES[options.model])
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=options.dtype).eval()
    prompt, began = torch.randint(config.vocab_size, (options.batch, options.steps)), time.perf_counter()
    beam_search = pkgutil.resolve_name("examples.pytorch.generate:beam_search")  # Examples are no package.
    graph = ls.from_torch(beam_search(model, BEAMS, options.steps, end=-1), prompt=prompt)
    print(f"imported in {time.perf_counter() - began:.1f} s", flush=True)
    with ls.LocalCluster(workers=len(os.sched_getaffinity(0)), worker_memory="4GB") as cluster:
        inputs = {"prompt": prompt} | {name: cluster.upload(array) for name, array in graph.weights.items()}
        for turn in range(options.turns + 1):
            began = time.perf_counter()
            out = cluster.submit(graph, inputs).result()
            middle = time.perf_counter()
            model.generate(prompt, attention_mask=prompt >= 0, num_beams=BEAMS, max_new_tokens=options.steps)
            print(f"turn {turn}: Loomsplit {middle - began:.2f} s, PyTorch {time.perf_counter() - middle:.2f} s")
            wanted = score_of(model, prompt[-1], torch.from_numpy(out["tokens"][-1, 0]))
            assert abs(out["scores"][-1, 0] / wanted - 1) < (1e-4 if options.dtype == "float32" else 1e-2)


if __name__ == "__main__":
    main()
