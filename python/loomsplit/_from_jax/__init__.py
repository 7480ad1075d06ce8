"""`ls.from_jax`. The other modules here import JAX, so they are loaded only when it is called."""

from collections.abc import Callable
from typing import Any

from .._graph import Graph


def from_jax(fn: Callable[..., Any], /, **arrays: Any) -> Graph:
    """As `ls.trace`, for a function written with `jax.numpy` and `jax.lax`. See docs/researchers/frameworks.md.

    A float64 input turns JAX's x64 mode on while `fn` is traced, so that it isn't narrowed.
    """
    from .function import import_function

    return import_function(fn, arrays)
