"""Comparing with PyTorch, also on its own samples of each operation."""

import sys
import types
import unittest

import numpy as np
import torch
from torch.utils import _pytree

import loomsplit as ls

TOLERANCES = {
    torch.bfloat16: 4e-2, torch.float16: 5e-3, torch.float32: 1e-4, torch.float64: 1e-9, torch.complex64: 1e-4,
    torch.complex128: 1e-9,
}


def as_tensor(array):
    array = np.array(array)
    is_bfloat16 = array.dtype == ls.bfloat16
    return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16) if is_bfloat16 else torch.from_numpy(array)


def assert_agrees(found, expected):
    """The same leaves, with the same shapes and dtypes, and the same values but for rounding."""
    found, expected = ([x for x in _pytree.tree_leaves_with_path(y) if x[1] is not None] for y in (found, expected))
    for (path, array), (_, wanted) in zip(found, expected, strict=True):
        wanted = wanted.detach() if isinstance(wanted, torch.Tensor) else as_tensor(wanted)
        tolerance = TOLERANCES.get(wanted.dtype, 0)
        sizes = wanted[wanted.isfinite()].abs() if tolerance else torch.zeros(0)
        scale = max(float(sizes.median()), 1) if len(sizes) else 1
        torch.testing.assert_close(
            as_tensor(array), wanted, rtol=tolerance, atol=tolerance * scale, equal_nan=True,
            msg=lambda text: f"{_pytree.keystr(path)}: {text}",
        )


def as_imported(graph):
    """Its runs don't export the function again."""
    return ls.Graph.from_bytes(graph.to_bytes())


def check(function, **inputs):
    graph = ls.from_torch(function, **inputs)
    found = ls.run_local(as_imported(graph) if graph.inputs.keys() == inputs.keys() else graph, inputs)
    with torch.no_grad():
        assert_agrees(found, function(**inputs))
    return graph


def operations():
    """PyTorch's `OpInfo`s by name. Their module wants a base class for its own tests, which conda-forge lacks."""
    sys.modules.setdefault("expecttest", types.SimpleNamespace(TestCase=unittest.TestCase))
    from torch.testing._internal.common_methods_invocations import op_db

    return {info.full_name: info for info in op_db}


def as_one_function(operation, samples):
    """A function of all the samples' tensors, which gives each sample's result, and those tensors by name."""
    leaves, structure = _pytree.tree_flatten(
        [((sample.input, *sample.args), sample.kwargs) for sample in samples], lambda x: isinstance(x, torch.Size)
    )
    tensors = {
        f"x{i}": x.clone(memory_format=torch.contiguous_format) if x.layout == torch.strided else x
        for i, x in enumerate(leaves) if isinstance(x, torch.Tensor)
    }

    def function(**given):
        calls = structure.unflatten([given[f"x{i}"].clone() if f"x{i}" in given else x for i, x in enumerate(leaves)])
        return tuple(operation(*arguments, **keywords) for arguments, keywords in calls)

    return function, tensors
