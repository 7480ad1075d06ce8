"""Python's own functions and operators, for the tensors and computed numbers of an export."""

import builtins
import contextlib
import functools
import math
import operator
import sys
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
from torch.fx.experimental.symbolic_shapes import has_static_value

from ..errors import Invalid
from .homes import is_the_programs
from .kinds import is_callable
from .probes import Unread

_PYTHONS_MAX, _PYTHONS_MIN, _PYTHONS_POW, _PYTHONS_ISINSTANCE = max, min, math.pow, isinstance
_PYTHONS_SUMMARIES: dict[str, Any] = {"callable": callable, "len": len, "sum": sum}
_NUMPYS_SUMMARIES: dict[str, Any] = {"array": np.array, "asarray": np.asarray}
_TRACED = torch.Tensor, torch.SymInt, torch.SymFloat
_LIKE_NUMBERS = {torch.SymBool: False, torch.SymInt: 0, torch.SymFloat: 0.0}
_OPERATORS = "add", "sub", "mul", "truediv", "radd", "rsub", "rmul", "rtruediv", "eq", "ne", "lt", "le", "gt", "ge"
_TRACERS = {"functools", "loomsplit", "sympy", "torch"}  # These must see symbols as they are.


def _is_called_by_the_program() -> bool:
    return str(sys._getframe(2).f_globals.get("__name__")).partition(".")[0] not in _TRACERS


def _choose(is_max: bool, first: Any, second: Any) -> Any:
    """Python keeps the first unless the second beats it, which NaN never does."""
    tensors = [x for x in (first, second) if isinstance(x, torch.Tensor)]
    if not tensors:
        if not isinstance(first, _TRACED) and not isinstance(second, _TRACED):
            return (_PYTHONS_MAX if is_max else _PYTHONS_MIN)(first, second)
        if not isinstance(first, torch.SymFloat) and not isinstance(second, torch.SymFloat):
            return (torch.sym_max if is_max else torch.sym_min)(first, second)
        return _choose(is_max, _as_double(first), _as_double(second)).item()
    if any(x.numel() != 1 for x in tensors):
        raise Invalid("Python's max() and min() need tensors of one element; use maximum() or minimum()")
    chosen = torch.where(second > first if is_max else second < first, second, first)
    return torch.alias_copy(chosen)  # This marks it for `refuse_writes_after_choices`.


def _extreme(is_max: bool, *arguments: Any, **keywords: Any) -> Any:
    pythons: Any = _PYTHONS_MAX if is_max else _PYTHONS_MIN
    if not arguments or keywords.get("key"):
        return pythons(*arguments, **keywords)
    items = list(arguments[0] if len(arguments) == 1 else arguments)
    if any(isinstance(x, _TRACED) for x in items):
        return functools.reduce(functools.partial(_choose, is_max), items)
    return pythons(items, **keywords)


def _as_double(x: Any) -> Any:
    return x.reshape(()).double() if isinstance(x, torch.Tensor) else torch.scalar_tensor(x, dtype=torch.float64)


def _traced_power(base: Any, exponent: Any) -> Any:
    base, exponent = _as_double(base), _as_double(exponent)
    power = base**exponent
    is_defined = power.isfinite() | ~base.isfinite() | ~exponent.isfinite()
    torch.ops.aten._assert_async.msg(is_defined, "math.pow has no finite, real result")
    return power.item()


def _power(base: Any, exponent: Any) -> Any:
    is_traced = isinstance(base, _TRACED) or isinstance(exponent, _TRACED)
    return (_traced_power if is_traced else _PYTHONS_POW)(base, exponent)


def _power_in_a_body(base: Any, exponent: Any) -> Any:
    """Under Dynamo, a computed number passes for one of Python's."""
    if not torch.compiler.is_dynamo_compiling():
        return _PYTHONS_POW(base, exponent)
    if isinstance(base, torch.Tensor) or isinstance(exponent, torch.Tensor):
        return _traced_power(base, exponent)
    return (_PYTHONS_POW if has_static_value(base) and has_static_value(exponent) else _traced_power)(base, exponent)


def _symbols(number: Any) -> set[Any]:
    return set(number.node.expr.free_symbols) if type(number) in _LIKE_NUMBERS else set()


def _unsimplified(name: str) -> Any:
    """An export takes floats for real numbers, so `v - v` is 0 and `v == v` holds, even for NaN."""
    usual = getattr(torch.SymFloat, f"__{name}__")

    def method(own: Any, other: Any) -> Any:
        result = usual(own, other)
        is_kept = result is NotImplemented or _symbols(own) | _symbols(other) <= _symbols(result)
        if is_kept or not _is_called_by_the_program():
            return result
        operands = (other, own) if name.startswith("r") else (own, other)
        computed = getattr(operator, name.removeprefix("r"))(*map(_as_double, operands))
        if computed.dtype != torch.bool or _symbols(result):
            return computed.item()
        torch.ops.aten._assert_async.msg(computed == bool(result), "Python compares a number that is NaN or infinite")
        return result

    return method


def is_instance(value: Any, kinds: Any) -> bool:
    if type(value) in _LIKE_NUMBERS and _is_called_by_the_program():
        return _PYTHONS_ISINSTANCE(_LIKE_NUMBERS[type(value)], kinds) or _PYTHONS_ISINSTANCE(value, kinds)
    return _PYTHONS_ISINSTANCE(value, kinds)


def disguise_numbers() -> None:
    """From now on within `pythons_functions`, a computed number passes for one of Python's. This slows an export."""
    vars(builtins)["isinstance"] = is_instance


@contextlib.contextmanager
def _with_functions(largest: Any, smallest: Any, power: Any) -> Iterator[None]:
    with patch.multiple(builtins, max=largest, min=smallest, isinstance=_PYTHONS_ISINSTANCE):
        with patch.object(math, "pow", power):
            yield


@contextlib.contextmanager
def pythons_functions() -> Iterator[None]:
    with _with_functions(functools.partial(_extreme, True), functools.partial(_extreme, False), _power):
        with patch.multiple(torch.SymFloat, **{f"__{name}__": _unsimplified(name) for name in _OPERATORS}):
            yield


def _summary(pythons: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if not arguments or not issubclass(type(value := arguments[0]), Unread):
        return pythons(*arguments, **keywords)
    if pythons.__name__ != "callable":
        return Unread()._of_kind(int if pythons.__name__ == "len" else object, ())
    return is_callable(value, frame) if is_the_programs(frame := sys._getframe(1)) else pythons(value)


@contextlib.contextmanager
def unread_summaries() -> Iterator[None]:
    """Within it, a log's length and sum may be noted, or time a message. `callable` sees through a stand-in."""
    def wrapped(functions: dict[str, Any]) -> dict[str, Any]:
        return {name: functools.partial(_summary, x) for name, x in functions.items()}

    with patch.multiple(builtins, **wrapped(_PYTHONS_SUMMARIES)), patch.multiple(np, **wrapped(_NUMPYS_SUMMARIES)):
        yield


@contextlib.contextmanager
def pythons_functions_for_dynamo() -> Iterator[None]:
    """It knows the built-in ones by their identity."""
    with _with_functions(_PYTHONS_MAX, _PYTHONS_MIN, _power_in_a_body), patch.multiple(builtins, **_PYTHONS_SUMMARIES):
        with patch.multiple(np, **_NUMPYS_SUMMARIES):
            yield
