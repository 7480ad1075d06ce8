"""Imported loops on clusters, with PyTorch's values and the bits of `run_local`."""

import os
import runpy
import signal
import sys

import pytest
import torch
import torch.nn.functional as F
from agreement import run_on
from operating_support import eventually
from test_torch_models import MODELS
from torch import nn
from torch_support import assert_agrees

import loomsplit as ls
from bench.reference import digest
from examples.pytorch import generate


def python_loop(goes_on, step, state):
    while goes_on(*state):
        state = step(*state)
    return state


@pytest.mark.parametrize("name", ["gpt2", "llama"])
def test_beam_search_finds_hugging_faces_beams(name, cluster):
    torch.manual_seed(0)
    model, prompt = MODELS[name]()[0].eval(), torch.randint(3, 50, (4, 5))
    graph = ls.from_torch(generate.beam_search(model, beams=3, steps=6, end=-1), prompt=prompt)
    found, _ = run_on(cluster, graph, {"prompt": prompt})
    model.generation_config.eos_token_id = None
    wanted = model.generate(
        prompt, attention_mask=torch.ones_like(prompt), num_beams=3, num_return_sequences=3, max_new_tokens=6,
        length_penalty=0.0, output_scores=True, return_dict_in_generate=True,
    )
    assert_agrees(found, [wanted.sequences[:, 5:].view(4, 3, 6), wanted.sequences_scores.view(4, 3)])


def test_the_example(capsys, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["generate.py"])
    runpy.run_path(generate.__file__, run_name="__main__")
    assert capsys.readouterr().out.count("the loom splits") == 4


def test_decoding_keeps_its_bits_through_a_crash():
    torch.manual_seed(0)
    model, inputs = MODELS["llama"]()[0].eval(), {"prompt": torch.arange(12).view(3, 4)}
    graph = ls.from_torch(generate.beam_search(model, beams=4, steps=1000, end=-1), **inputs)
    with ls.LocalCluster(workers=3, team=1) as cluster:
        run = cluster.submit(graph, inputs, workers=3, checkpoint_every=0.02)
        eventually(lambda: run.status()["checkpoints"])
        os.kill(cluster.workers()[1]["pid"], signal.SIGKILL)
        assert digest(run.result(timeout=240)) == digest(ls.run_local(graph, inputs))
        assert run.report()["failures"]


def test_a_graph_network_settles(cluster):
    torch.manual_seed(0)
    message, score = nn.Sequential(nn.Linear(16, 16), nn.ReLU(), nn.Linear(16, 8)), nn.Linear(8, 1)

    def refine(nodes, source, target, loop=torch.while_loop):
        def into_nodes(x, how):
            places = target[:, None].expand_as(x)
            return x.new_zeros(len(nodes), x.shape[1]).scatter_reduce(0, places, x, how, include_self=False)

        def step(count, _, h):
            sent = message(torch.cat([h.index_select(0, source), h[target]], 1))
            weight = (score(sent) - into_nodes(score(sent), "amax")[target]).exp()
            new = nodes.index_add(0, target, sent * weight / into_nodes(weight, "sum")[target]).tanh()
            return count + 1, (new - h).abs().max(), new

        state = loop(lambda _, change, h: change > 1e-3, step, (torch.tensor(0), torch.tensor(1.0), nodes * 0))
        return {"count": state[0], "h": state[2]}

    inputs = {"nodes": torch.randn(300, 8), "source": torch.randint(300, [2000]), "target": torch.randint(290, [2000])}
    found, _ = run_on(cluster, ls.from_torch(refine, **inputs), inputs)
    assert_agrees(found, refine(**inputs, loop=python_loop))
    assert found["count"] > 2


class Denoiser(nn.Module):
    def __init__(self):
        super().__init__()
        sizes = (2, 8), (8, 16), (24, 2)
        self.blocks = nn.ModuleList(
            nn.Sequential(nn.GroupNorm(2, a), nn.SiLU(), nn.Conv2d(a, b, 3, 1, 1)) for a, b in sizes
        )

    def step(self, t, x):
        low = self.blocks[1](F.avg_pool2d(top := self.blocks[0](x), 2))
        rows = low.flatten(2).mT
        low = low + F.scaled_dot_product_attention(rows, rows, rows).mT.reshape(low.shape)
        noise = self.blocks[2](torch.cat([F.interpolate(low, scale_factor=2), top], 1))
        return t + 1, torch.cond(t % 2 == 0, lambda: x - 0.3 * noise, lambda: 0.9 * x + 0.1 * noise).contiguous()

    def forward(self, x, loop=torch.while_loop):
        return {"image": loop(lambda t, _: t < 3, self.step, (torch.tensor(0), x))[1]}


def test_a_u_net_denoises(cluster):
    torch.manual_seed(0)
    model, inputs = Denoiser(), {"x": torch.randn(4, 2, 8, 8)}
    with torch.no_grad():
        assert_agrees(run_on(cluster, ls.from_torch(model, **inputs), inputs)[0], model(**inputs, loop=python_loop))
