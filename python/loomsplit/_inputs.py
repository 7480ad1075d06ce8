"""How a function's arguments map to a graph's inputs: a dict gives one for each entry, a sparse matrix three."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from ._arguments import text
from ._dtypes import INT32, INT64, DType, NDArray, supported
from ._sharding import as_csr, is_sparse
from .errors import Invalid


def map_arguments(change: Callable[[str, Any], Any], arguments: Mapping[str, Any], prefix: str = "") -> dict[str, Any]:
    """Replaces each value by `change(name, value)`. The entry `w` of a dict `params` is named `params.w`."""
    results = {}
    for key, value in arguments.items():
        name = prefix + text(key, "an input's name")
        results[key] = map_arguments(change, value, name + ".") if isinstance(value, Mapping) else change(name, value)
    return results


def csr_inputs(name: str, csr: Any, dtypes: Mapping[str, DType]) -> dict[str, NDArray]:
    """Named as a Matrix Market file's are. Indices take the graph's dtype, if there is one that holds them."""
    inputs = {}
    for part in ("indptr", "indices"):
        dtype = INT32 if max(csr.nnz, csr.shape[1]) < 2**31 and dtypes.get(f"{name}_{part}") != INT64 else INT64
        inputs[f"{name}_{part}"] = np.asarray(getattr(csr, part), dtype)
    return {**inputs, f"{name}_data": csr.data}


def flat_inputs(arguments: Mapping[str, Any], dtypes: Mapping[str, DType]) -> dict[str, Any]:
    """The inputs by name. `dtypes` are those of the graph's inputs."""
    inputs: dict[str, Any] = {}

    def add(name: str, value: Any) -> None:
        if not is_sparse(value):
            parts = {name: value}
        elif name in dtypes:
            parts = {name: value.toarray()}
        elif f"{name}_data" in dtypes:
            parts = csr_inputs(name, as_csr(value, supported(value.dtype)), dtypes)
        else:
            raise Invalid(f"the graph has no input {name!r}; to make a sparse matrix one, pass it to ls.trace")
        if twice := parts.keys() & inputs.keys():
            raise Invalid(f"the input {min(twice)!r} is given twice")
        inputs.update(parts)

    map_arguments(add, arguments)
    return inputs
