"""NumPy hands a call such as `np.exp(x)` to the function of the same name here, if `x` is being traced."""

import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from .. import fft, linalg
from .._operations.elementwise import as_floats
from .._symbolic.array import use
from ..errors import InvalidType
from . import namespace

_ALIASES = {
    "absolute": "abs", "amax": "max", "amin": "min", "around": "round", "conjugate": "conj", "copy": "array",
    "empty_like": "zeros_like", "expit": "sigmoid", "gammaln": "lgamma", "remainder": "mod",
    "round_": "round", "true_divide": "divide",
}
# NumPy makes floats of integers for these.
_ON_FLOATS: dict[str, Callable[..., Any]] = {"fabs": namespace.abs, "rint": namespace.round}
_ADVICE = {
    "add.at": "write x = x.at[indices].add(values)",
    "argpartition": "use ls.top_k",
    "bincount": "use ls.segment_sum",
    "logaddexp.reduce": "use ls.logsumexp",
    "partition": "use ls.top_k",
    "trace": "use ls.diagonal(x).sum()",
}
_OTHER_MEANINGS = {"load", "trace"}


def _counterpart(module: str, name: str) -> Callable[..., Any] | None:
    if module == "numpy" and name in _ON_FLOATS:
        return lambda x: _ON_FLOATS[name](as_floats(x))
    name = _ALIASES.get(name, name)
    if own := {"numpy.fft": fft, "numpy.linalg": linalg}.get(module):
        return getattr(own, name) if name in own.__all__ else None
    return vars(namespace).get(name) if module == "numpy" and name not in _OTHER_MEANINGS else None


def call(module: str, name: str, arguments: Sequence[Any], options: Mapping[str, Any]) -> Any:
    if module == "numpy" and name in ("shape", "ndim", "size") and len(arguments) == 1 and not options:
        return getattr(arguments[0], name)
    function = _counterpart(module, name)
    if function is None:
        advice = f"so {_ADVICE[name]}" if name in _ADVICE else "and Loomsplit has nothing of that name"
        raise InvalidType(f"{module}.{name} can't be used on a traced array, {advice}")
    if "out" in options:
        raise InvalidType(f"{module}.{name} can't write a traced value into an array; for `a += x`, write `a = a + x`")
    try:
        inspect.signature(function).bind(*arguments, **options)
    except TypeError as error:
        raise InvalidType(f"{module}.{name} on a traced array is ls.{function.__name__}: {error}") from None
    return use("numpy", _ALIASES.get(name, name), function, *arguments, **options)
