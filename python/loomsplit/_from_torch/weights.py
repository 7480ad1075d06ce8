"""An export swaps its module's tensors for fakes. So it gets a copy of the tree, and the user's stays as it is.

The program still runs on the user's own modules, which hooks and closures may name. Each weight gives way to its fake
only as it enters PyTorch, and only in the exporting thread.
"""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import torch

from ..errors import Invalid
from .numpy_memory import untraced
from .overlaps import overlap

READERS = {*"__array__ __bool__ __complex__ __float__ __index__ __int__ item numpy tolist".split()}


def is_real(value: Any) -> bool:
    return type(value) in (torch.Tensor, torch.nn.Parameter) and torch.func.debug_unwrap(value) is value


def refuse_view_of(name: str) -> NoReturn:
    raise Invalid(
        f"the program keeps a view of the weight {name!r}, which wouldn't follow a run's weights; take the view inside "
        "forward()"
    )


def copy_of_tree(module: Any) -> Any:
    """It has the same tensors under the same names, and no code."""
    copy = torch.nn.Module()
    vars(copy).update({name: x for name, x in vars(module).copy().items() if isinstance(x, torch.Tensor)})
    copy._parameters.update(module._parameters.items())
    copy._buffers.update(module._buffers.items())
    copy._non_persistent_buffers_set.update(module._non_persistent_buffers_set)
    copy._modules.update({name: copy_of_tree(x) for name, x in list(module._modules.items()) if x is not None})
    return copy


def tensors_of(module: Any) -> dict[str, Any]:
    return dict([*module.named_parameters(remove_duplicate=False), *module.named_buffers(remove_duplicate=False)])


def _replaced(value: Any, others: Mapping[int, Any]) -> Any:
    if isinstance(value, slice):
        return slice(*_replaced((value.start, value.stop, value.step), others))
    if isinstance(value, dict):
        return dict(zip(value, _replaced(list(value.values()), others)))
    if not isinstance(value, list | tuple):
        return others.get(id(value), value)
    parts = [_replaced(x, others) for x in value]
    if all(new is old for new, old in zip(parts, value)):
        return value
    return parts if isinstance(value, list) else tuple(parts)


class FakeWeights(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self, real: Mapping[str, Any], fake: Mapping[str, Any], public_name: Callable[[str], str]) -> None:
        super().__init__()
        self._named = {public_name(path): x for path, x in real.items()}
        self._fakes = {id(real[name]): x for name, x in fake.items()}
        self._reals = {id(x): real[name] for name, x in fake.items()}

    def faked(self, value: Any) -> Any:
        return _replaced(value, self._fakes)

    def _viewed_by(self, x: Any) -> str | None:
        with torch._C.DisableTorchFunction():
            strided = (item for item in self._named.items() if x.layout == item[1].layout == torch.strided)
            return next((name for name, weight in strided if overlap(x, weight)), None)

    def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if torch.compiler.is_dynamo_compiling():
            return function(*arguments, **(keywords or {}))
        arguments, name = self.faked(arguments), getattr(function, "__name__", "")
        if (name in READERS or name == "detach") and arguments and is_real(arguments[0]):
            if (weight := self._viewed_by(arguments[0])) is not None and name != "detach":
                refuse_view_of(weight)
            if weight is None and name == "detach":  # So another model's `state_dict` has its data.
                with untraced():
                    return function(*arguments)
        if function is torch.Tensor.tolist:  # A fake has its own.
            return arguments[0].tolist()
        result = function(*arguments, **self.faked(keywords or {}))
        return self._reals.get(id(result), result)
