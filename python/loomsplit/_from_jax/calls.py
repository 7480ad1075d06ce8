"""The equations that only call another jaxpr."""

from collections.abc import Sequence
from typing import Any, TypeVar

from jax.extend.core import ClosedJaxpr

T = TypeVar("T")

# The parameter that holds the function.
_CALLS = {
    "call": "call_jaxpr", "checkpoint": "jaxpr", "closed_call": "call_jaxpr", "composite": "jaxpr",
    "custom_jvp_call": "call_jaxpr", "custom_vjp_call": "call_jaxpr", "jit": "jaxpr", "remat2": "jaxpr",
}


def callee(equation: Any, inputs: list[T]) -> tuple[Any, list[T]] | None:
    """The function and its arguments."""
    kind, params = equation.primitive.name, equation.params
    if kind == "custom_linear_solve":
        lengths = params["const_lengths"]
        start = lengths.matvec + lengths.vecmat
        return params["jaxprs"].solve, inputs[start : start + lengths.solve] + inputs[sum(lengths) :]
    return (params[_CALLS[kind]], inputs) if kind in _CALLS else None


def opened(function: Any) -> tuple[Any, Sequence[Any]]:
    """A jaxpr and its constants."""
    return (function.jaxpr, function.consts) if isinstance(function, ClosedJaxpr) else (function, [])
