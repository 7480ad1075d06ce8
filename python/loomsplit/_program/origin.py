"""The call that made a graph, which can be made again with other models. See journal/tracing-again.md."""

import contextlib
import contextvars
import dataclasses
import pickle
import sys
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import numpy as np

from .._base.conversion import is_typed_key
from .._base.dtypes import ArrayType
from .._nests.inputs import is_list_of_numbers, map_arguments
from .._nests.models import Notes, has_arrays
from .._nests.nest import build_like, child_name, children, map_leaves
from .._nests.pytrees import data_of, is_pytree, map_data, statics_of

_is_pickling = contextvars.ContextVar("loomsplit.is_pickling", default=False)


class _NumPys(ArrayType):
    """Stands for an example, so that a graph keeps none of its data alive."""


def _emptied(_: str, x: Any) -> Any:
    return _NumPys(x.shape, x.dtype) if type(x) in (np.ndarray, np.memmap) else x


def _emptied_for_jax(name: str, x: Any) -> Any:
    jax = sys.modules["jax"]
    if type(x) in (np.ndarray, np.memmap) or (isinstance(x, jax.Array) and not is_typed_key(x)):
        sharding = x.sharding if isinstance(getattr(x, "sharding", None), jax.NamedSharding) else None
        return jax.ShapeDtypeStruct(x.shape, x.dtype, sharding=sharding, weak_type=getattr(x, "weak_type", False))
    if is_pytree(x):
        with contextlib.suppress(Exception):  # Its constructor may insist on arrays.
            return map_data(_emptied_for_jax, x, name)
    return x


def _filled(_: str, x: Any) -> Any:
    return np.broadcast_to(np.zeros((), x.dtype), x.shape) if isinstance(x, _NumPys) else x


@dataclasses.dataclass(frozen=True)
class Origin:
    function: Callable[..., Any]
    examples: Mapping[str, Any] | None = None  # A graph from a file has none, so a run's inputs serve.
    mesh: Any = None  # The one that JAX had set.

    @staticmethod
    def of_call(
        function: Callable[..., Any], arguments: Mapping[str, Any], is_import: bool, mesh: Any = None
    ) -> "Origin":
        emptied = _emptied_for_jax if is_import else _emptied
        return Origin(function, map_arguments(emptied, arguments, lambda x: is_import and is_pytree(x)), mesh)

    def pickled(self) -> bytes | None:
        """As much of it as can be. A lambda can't, and only a run with a model needs it."""
        (inside := contextvars.copy_context()).run(_is_pickling.set, True)  # A method's object may hold the graph.
        for origin in () if _is_pickling.get() else (self, Origin(self.function)):
            with contextlib.suppress(Exception):
                return inside.run(pickle.dumps, origin)
        return None

    def arguments(
        self, inputs: Mapping[str, Any], models: Mapping[str, Any], notes: Notes, is_import: bool
    ) -> dict[str, Any]:
        """The examples' leaves in these models, so that an upload or a Python scalar changes nothing."""

        def rebuilt(name: str, example: Any) -> Any:
            own = models.get(name, example)
            like = own if name in notes or example is None else example
            if is_import and is_pytree(like):
                return map_data((data_of(example, name) if is_pytree(example) else {}).get, like, name)
            if like is None or is_list_of_numbers(like) or children(like) is None:
                return like
            items, traced = children(own) or {}, children(example) or {}
            if any(has_arrays(traced[key], is_import) for key in traced.keys() - items.keys()):
                items = traced  # The run has them under their full names.
            return build_like(like, {key: rebuilt(child_name(name, key), traced.get(key)) for key in items})

        if self.examples is None:
            return dict(inputs)
        examples = map_leaves(_filled, self.examples, is_leaf=lambda _, x: is_list_of_numbers(x))
        return {name: rebuilt(name, x) for name, x in examples.items()}


class _ByIdentity:
    def __init__(self, value: Any) -> None:
        self.value = value

    def __hash__(self) -> int:
        return id(self.value)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _ByIdentity) and self.value is other.value


def _identity(value: Any) -> Hashable:
    if type(value) in (type(None), bool, int, float, str):
        return repr(value)
    if type(value) in (tuple, list):
        return type(value), *map(_identity, value)
    if "jax" in sys.modules and isinstance(value, sys.modules["jax"].tree_util.PyTreeDef):
        return _identity((value.node_data(), value.children()))
    return _ByIdentity(value)


def static_identity(models: Mapping[str, Any], is_import: bool) -> Hashable:
    """It is equal for models that differ only in their arrays."""
    return _identity([
        (name, statics_of(x)) if is_import and is_pytree(x)
        else (name, type(x), list(children(x) or ()), isinstance(x, dict) and getattr(x, "default_factory", None))
        for name, x in models.items()
    ])
