"""Calling a graph while another is being traced."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from .. import _core
from .._base.dtypes import CODES, ArrayType, promote
from .._base.scipy import ORDER_SUFFIX
from .._base.tracing import current_trace
from .._nests.inputs import Matrices, blamed_on_input
from .._nests.outputs import STRUCTURE
from .._operations.shapes import arange
from .._sparse.matrix import SparseMatrix
from .._symbolic.array import Array, convert, dtype_of, from_node, is_weak, operand
from ..errors import Invalid
from .steps import Replay, arrays_at, nodes_of, read_region


def matrix_inputs(
    name: str, matrix: SparseMatrix, types: Mapping[str, ArrayType], matrices: Matrices
) -> dict[str, Any]:
    if name in types:
        return {name: matrix.toarray()}
    if f"{name}_indices" not in types or f"{name}_indptr" not in types:
        raise Invalid(f"the graph has no input {name!r}")
    columns, order_matters = matrices.get(f"{name}_indices", (matrix.shape[1], False))
    if matrix.shape[1] != columns:
        raise Invalid(f"the input {name!r} has {matrix.shape[1]} columns, but the graph's has {columns}")
    indptr, indices, data, places = matrix.as_inputs(order_matters)
    inputs = {f"{name}_indptr": indptr, f"{name}_indices": indices}
    inputs = {key: x.astype(types[key].dtype) for key, x in inputs.items()} | {f"{name}_data": data}
    if name + ORDER_SUFFIX in types:
        return inputs | {name + ORDER_SUFFIX: arange(len(data)) if places is None else places}
    if places is not None:
        raise Invalid(f"the graph takes the entries of {name!r} row by row; pass its tocsr()")
    return inputs


def _argument(name: str, given: Any, expected: ArrayType | None) -> Array:
    """A Python scalar takes the graph's dtype."""
    with blamed_on_input(name):
        dtype = dtype_of(value := operand(given))
        if expected is not None and is_weak(value):
            dtype = promote([(expected.dtype, False), (dtype, True)])
        return convert(value, dtype)


def inline(graph: _core.Graph, types: Mapping[str, ArrayType], inputs: Mapping[str, Any]) -> dict[str, Any]:
    """Adds all its steps to the trace in progress, and gives its outputs."""
    arguments = {name: _argument(name, value, types.get(name)) for name, value in inputs.items()}
    graph.check_inputs({name: (CODES[x.dtype], x.shape) for name, x in arguments.items()})
    params, outputs = graph.named_nodes(False), graph.named_nodes(True)
    outputs.pop(STRUCTURE, None)

    def constant(node: int) -> Array:
        _, _, (index,), type, _, _ = graph.node(node)
        return arrays_at([current_trace().builder.constant(type, np.frombuffer(graph.constant(index), np.uint8))])[0]

    region = read_region(graph, 0)._replace(results=list(outputs.values()))
    found = Replay(constant)(region, params.values(), arrays_at(nodes_of(arguments[name] for name in params)))
    named: dict[str, Any] = {
        name: from_node(node, x.dtype, x.shape) for name, node, x in zip(outputs, nodes_of(found), found)
    }
    structure = graph.constant_output(STRUCTURE)
    return named if structure is None else {**named, STRUCTURE: np.frombuffer(structure, "<i4")}
