"""Undoes what `torch.export` replaces while it calls a function, where that changes values.

It has its own `max`, `min` and `math.pow`, and takes a tensor of one element that was made from a literal for that
number. See journal/exports-substitutions.md.
"""

import contextlib
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
from torch._higher_order_ops import utils as control_flow
from torch._subclasses import fake_tensor
from torch.fx.experimental import proxy_tensor
from torch.utils import _pytree

from ..errors import Invalid
from .disguises import undisguised
from .python_numbers import disguise_numbers, pythons_functions, pythons_functions_for_dynamo
from .threads import compile_and_call, is_exporter


@contextlib.contextmanager
def without_folding() -> Iterator[None]:
    """No new tensor is taken for the number that it was made from."""
    with patch.object(fake_tensor, "CONSTANT_NUMEL_LIMIT", -1), patch.object(proxy_tensor, "CONSTANT_NUMEL_LIMIT", -1):
        yield


def _unknown(tensor: Any) -> Any:
    """A loop's state doesn't stay the number that the export knows it to start as."""
    is_known = any(getattr(tensor, memory, None) is not None for memory in ("constant", "item_memo"))
    return tensor.clone() if is_known or (not fake_tensor.is_fake(tensor) and tensor.numel() == 1) else tensor


def _loop_or_branch(function: Any, arguments: Any, keywords: Any = None) -> Any:
    """Dynamo traces it, as in eager mode."""
    if not is_exporter():
        return compile_and_call(function, arguments, keywords)
    with pythons_functions_for_dynamo(), undisguised(), without_folding():
        return compile_and_call(function, _pytree.tree_map_only(torch.Tensor, _unknown, arguments), keywords)


def _refuse_scalar_masks(index: Any) -> None:
    """The export spells out an index that has a computed number, and then takes a mask without axes for a number."""
    items = index if isinstance(index, tuple) else (index,)
    parts = [y for x in items for y in ((x.start, x.stop, x.step) if isinstance(x, slice) else (x,))]
    computed = [x for x in parts if isinstance(x, torch.Tensor | torch.SymInt) and not getattr(x, "ndim", 0)]
    if any(getattr(x, "dtype", None) == torch.uint8 or bool in map(type, items) for x in computed):
        raise Invalid("PyTorch's export takes a bool or uint8 scalar in this index for a position; use None")


class _Corrections(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        name = "" if torch.compiler.is_dynamo_compiling() else getattr(function, "__name__", "")
        if name == "__getitem__":
            _refuse_scalar_masks(arguments[1])
        elif name in ("item", "tolist"):
            disguise_numbers()
            if isinstance(arguments[0], fake_tensor.FakeTensor) and arguments[0].is_inference():
                arguments[0].item_memo = None  # It counts no writes, so it would give its last answer again.
        elif name in ("tensor", "new_tensor"):  # The export leaves their copying for later.
            arguments, keywords = _pytree.tree_map_only(np.ndarray, np.copy, (arguments, keywords))
        elif name.startswith(("_foreach_", "_fused_")) and name.endswith("_"):  # It overlooks a write to a list.
            for x in _pytree.tree_leaves(arguments):
                if isinstance(x, fake_tensor.FakeTensor) and x.constant is not None:
                    x.fake_mode.fake_tensor_converter.invalidate_constant_aliases(x.constant)
        return function(*arguments, **(keywords or {}))


@contextlib.contextmanager
def as_in_eager_mode() -> Iterator[None]:
    """Within an export. Fake tensors may keep their literals, since they forget them at a write, as proxies don't."""
    with (
        pythons_functions(),
        patch.object(control_flow, "_hop_compile_and_call", _loop_or_branch),
        patch.object(proxy_tensor, "CONSTANT_NUMEL_LIMIT", -1),
        _Corrections(),
    ):
        yield
