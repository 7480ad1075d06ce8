"""Graphs: tracing one, its file, and the single-machine run."""

import functools
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import numpy as np

from . import _core
from ._arguments import Shape, integers, text
from ._array import Array, asarray, fits
from ._dtypes import CODES, DTYPES, PYTHON_SCALARS, DType, NDArray, promote, supported
from ._inputs import csr_inputs, flat_inputs, map_arguments
from ._sharding import Rows, ShardedMatrix, SparseInput, as_csr, is_sparse
from ._tracing import current_trace, new_trace
from .errors import Invalid, InvalidType


class ArrayType(NamedTuple):
    """A shape and a dtype. `ls.trace` takes one in place of an array."""

    shape: Shape
    dtype: DType


class Graph:
    """A traced program. It comes from `ls.trace` or `ls.load`, and never changes."""

    def __init__(self, core: _core.Graph) -> None:
        self._core = core

    @property
    def num_ops(self) -> int:
        """The operations as traced, without inputs, constants and control flow."""
        return self._core.count_ops()

    @property
    def inputs(self) -> dict[str, ArrayType]:
        return {name: ArrayType(shape, DTYPES[code]) for name, (code, shape) in self._core.inputs().items()}

    @property
    def outputs(self) -> dict[str, ArrayType]:
        return {name: ArrayType(shape, DTYPES[code]) for name, (code, shape) in self._core.outputs().items()}

    @functools.cached_property
    def _file(self) -> bytes:
        return self._core.save()

    def to_bytes(self) -> bytes:
        """The contents of the graph file."""
        return self._file

    @staticmethod
    def from_bytes(data: bytes) -> "Graph":
        return Graph(_core.load(bytes(data)))

    def save(self, path: str | os.PathLike[str]) -> None:
        Path(path).write_bytes(self.to_bytes())

    def check_inputs(self, inputs: Mapping[str, Any]) -> dict[str, Any]:
        """The inputs as C-contiguous arrays in this machine's byte order, or `Invalid` if they don't fit the graph.

        A Python scalar takes the graph's dtype. A handle, which has only `shape` and `dtype`, passes through.
        """
        expected = self.inputs
        arrays = {name: _as_input(name, value, expected.get(name)) for name, value in self._flat(inputs).items()}
        self._core.check_inputs({name: _type_of(name, value) for name, value in arrays.items()})
        return arrays

    def _flat(self, inputs: Mapping[str, Any]) -> dict[str, Any]:
        if not isinstance(inputs, Mapping):
            raise InvalidType(f"the inputs must be a dict of arrays by name, but are {type(inputs).__name__}")
        return flat_inputs(inputs, {name: like.dtype for name, like in self.inputs.items()})

    def __reduce__(self) -> tuple[Callable[[bytes], "Graph"], tuple[bytes]]:
        return Graph.from_bytes, (self.to_bytes(),)

    def __str__(self) -> str:
        return self._core.text()

    def __repr__(self) -> str:
        return f"<Graph of {self.num_ops} operations: ({', '.join(self.inputs)}) -> ({', '.join(self.outputs)})>"


def _has_type(value: Any) -> bool:
    return hasattr(value, "shape") and hasattr(value, "dtype")


def _type_of(name: str, value: Any) -> tuple[int, Shape]:
    described = value if _has_type(value) else np.asarray(value)
    try:
        return CODES[supported(described.dtype)], integers(tuple(described.shape), "a size")
    except InvalidType as error:
        raise InvalidType(f"the input {name!r}: {error}") from None


def _as_input(name: str, value: Any, expected: ArrayType | None) -> Any:
    if expected is not None and type(value) in PYTHON_SCALARS:
        dtype = promote([(expected.dtype, False), (PYTHON_SCALARS[type(value)], True)])
        if fits(value, dtype):
            return np.asarray(value, dtype)
    if _has_type(value) and not hasattr(value, "__array__"):
        return value
    array = np.asarray(value)
    return np.asarray(array, DTYPES[_type_of(name, array)[0]], order="C")


def _to_numpy(array: tuple[tuple[int, Shape], bytearray]) -> NDArray:
    (code, shape), data = array
    return np.ndarray(shape, DTYPES[code], data)


def _symbol(name: str, value: Any) -> Any:
    """What the traced function gets for an argument."""
    if isinstance(value, ShardedMatrix):
        return ShardedMatrix(_symbol(name, value.matrix), value.devices)
    if is_sparse(value):
        csr = as_csr(value, supported(value.dtype))
        return SparseInput(name, csr, Rows(*(_symbol(*part) for part in csr_inputs(name, csr, {}).items())))
    tracing, (code, shape) = current_trace(), _type_of(name, value)
    return Array(tracing, tracing.builder.input(name, (code, shape)), DTYPES[code], shape)


def trace(fn: Callable[..., Mapping[str, Any]], /, *unnamed: NoReturn, **arrays: Any) -> Graph:
    """Calls `fn` with symbolic arrays of the shapes and dtypes of `arrays`. It must return a dict of named outputs.

    An argument may also be a SciPy sparse matrix, or a dict of arguments.
    """
    if unnamed:
        raise InvalidType("inputs need names: write ls.trace(fn, x=x), or ls.trace(fn, **inputs)")
    with new_trace() as tracing:
        outputs = fn(**map_arguments(_symbol, arrays))
        if not isinstance(outputs, Mapping):
            raise InvalidType(f"a traced function must return a dict of outputs, not {type(outputs).__name__}")
        for name, value in outputs.items():
            tracing.builder.output(text(name, "an output's name"), asarray(value).node)
        return Graph(tracing.builder.finish())


def load(path: str | os.PathLike[str]) -> Graph:
    """Reads a file that `Graph.save` wrote."""
    try:
        return Graph.from_bytes(Path(path).read_bytes())
    except Invalid as error:
        raise Invalid(f"{path}: {error}") from None


def run_local(
    graph: Graph,
    inputs: Mapping[str, Any] | None = None,
    *,
    on_log: Callable[[str, NDArray, dict[str, int]], object] | None = None,
) -> dict[str, NDArray]:
    """Runs the graph in this process, in program order. A cluster gives the same bits.

    `on_log(name, value, iterations)` gets each `ls.log`, with the iteration of each enclosing loop by name.
    """
    if not isinstance(graph, Graph):
        raise InvalidType(f"run_local needs a Graph from ls.trace or ls.load, not {type(graph).__name__}")
    arrays = graph.check_inputs({} if inputs is None else inputs)
    for name, array in arrays.items():
        if not isinstance(array, np.ndarray):
            raise InvalidType(f"run_local needs the data of the input {name!r}, but got {type(array).__name__}")

    def forward(name: str, value: Any, iterations: dict[str, int]) -> None:
        if on_log is not None:
            on_log(name, _to_numpy(value), iterations)

    typed = {name: (_type_of(name, array), array) for name, array in arrays.items()}
    outputs = graph._core.run(typed, None if on_log is None else forward)
    return {name: _to_numpy(array) for name, array in outputs.items()}
