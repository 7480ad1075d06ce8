"""JAX's own kinds of nest, such as Equinox's modules. JAX itself is never imported here.

Their static parts become part of the program. So a hash of those is one more input, which the graph checks.
"""

import dataclasses
import re
import sys
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np

from ._dtypes import PYTHON_SCALARS
from ._nest import children

STATIC_SUFFIX = ".__static__"

# The structure and the static leaves of the results that this process has traced, by hash.
_results: dict[int, tuple[Any, list[Any]]] = {}


def _is_module(value: Any) -> bool:
    return "equinox" in sys.modules and isinstance(value, sys.modules["equinox"].Module)


def is_pytree(value: Any) -> bool:
    """Whether JAX takes it apart, and not as an ordinary nest would be."""
    if "jax" not in sys.modules:
        return False
    trees, items = sys.modules["jax"].tree_util, children(value)
    if (items is not None and not dataclasses.is_dataclass(value)) or trees.all_leaves([value]):
        return False
    fields = trees.tree_leaves(value, is_leaf=lambda part: part is not value)
    return items is None or _is_module(value) or len(fields) < len(items)


def _is_data(leaf: Any, tree: Any) -> bool:
    """As in `equinox.filter_jit`, a module's Python scalars are static."""
    if type(leaf) in PYTHON_SCALARS:
        return not _is_module(tree)
    return hasattr(leaf, "shape") and hasattr(leaf, "dtype") and not isinstance(leaf, type)


def _name(path: Any) -> str:
    return str(sys.modules["jax"].tree_util.keystr(path, simple=True, separator="."))


def map_data(change: Callable[[str, Any], Any], tree: Any, name: str) -> Any:
    return sys.modules["jax"].tree_util.tree_map_with_path(
        lambda path, leaf: change(f"{name}.{_name(path)}", leaf) if _is_data(leaf, tree) else leaf, tree
    )


def static_hash(tree: Any) -> np.int32:
    """A function counts by its name, so that another process has the same hash."""
    leaves, structure = sys.modules["jax"].tree_util.tree_flatten(tree)
    static = [None if _is_data(leaf, tree) else getattr(leaf, "__qualname__", leaf) for leaf in leaves]
    return np.int32(zlib.crc32(re.sub(" at 0x[0-9a-f]+", "", f"{structure}{static}").encode()) >> 1)


class TreeData(dict[str, Any]):
    """A result's arrays by path."""

    def __init__(self, tree: Any) -> None:
        pairs, structure = sys.modules["jax"].tree_util.tree_flatten_with_path(tree)
        super().__init__((_name(path), leaf) for path, leaf in pairs if _is_data(leaf, tree))
        self.hash = int(static_hash(tree))
        _results[self.hash] = structure, [None if _is_data(leaf, tree) else leaf for _, leaf in pairs]


def restore_tree(known_as: int, data: dict[str, Any]) -> Any:
    """A process that hasn't traced it lacks the static parts, and gets the dict."""
    if known_as not in _results:
        return data
    (structure, static), arrays = _results[known_as], iter(data.values())
    return structure.unflatten([next(arrays, None) if leaf is None else leaf for leaf in static])
