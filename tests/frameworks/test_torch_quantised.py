"""Weights as a model's files hold them."""

import numpy as np
import safetensors.torch
import torch
from torch_support import assert_agrees, check

import loomsplit as ls


def test_a_product_of_bytes():
    x, q = (torch.randint(-128, 128, shape, dtype=torch.int8) for shape in ((20, 64), (72, 64)))
    check(lambda x, q: torch._int_mm(x, q.T), x=x, q=q)


def test_weights_come_from_a_safetensors_file(cluster, tmp_path):
    model, other = (torch.nn.Linear(70, 90, dtype=torch.bfloat16) for _ in range(2))
    safetensors.torch.save_model(other, path := str(tmp_path / "model.safetensors"))
    graph = ls.from_torch(model, input=(x := torch.randn(3, 70, dtype=torch.bfloat16)))
    found = cluster.submit(graph, {"input": x, **{name: ls.file(path, name) for name in model.state_dict()}}).result()
    assert np.array_equal(found, ls.run_local(graph, {"input": x, **other.state_dict()}))
    assert_agrees(found, other(x))
