"""Hugging Face's caches of keys and values, as nests of their tensors and numbers. The library is never imported."""

import copy
from typing import Any

from .._base.dtypes import PYTHON_SCALARS
from .._base.tensors import is_tensor
from .nest import build_like, children


def is_cache(value: Any) -> bool:
    """Or one of its layers."""
    return any(kind.__module__ == "transformers.cache_utils" for kind in type(value).__mro__)


def _state(cache: Any) -> dict[str, Any]:
    kinds = list, dict, *PYTHON_SCALARS
    return {name: x for name, x in vars(cache).items() if type(x) in kinds or is_tensor(x) or is_cache(x)}


def parts_of(value: Any) -> Any:
    """With a dict of attributes in place of each cache and layer."""
    plain = _state(value) if is_cache(value) else value
    items = children(plain)
    return plain if items is None else build_like(plain, {key: parts_of(item) for key, item in items.items()})


def with_parts(value: Any, parts: Any) -> Any:
    """The inverse of `parts_of`, on a copy."""
    if is_cache(value):
        vars(cache := copy.copy(value)).update(with_parts(_state(value), parts))
        return cache
    items = children(value)
    return parts if items is None else build_like(value, {key: with_parts(x, parts[key]) for key, x in items.items()})
