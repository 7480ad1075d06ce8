"""Graphs: tracing one, its file, and the single-machine run."""

import collections
import contextlib
import functools
import hashlib
import os
import pickle
import pkgutil
from collections.abc import Callable, Collection, Hashable, Mapping
from pathlib import Path
from typing import Any, NoReturn

import numpy as np

from .. import _core
from .._base.arguments import Shape
from .._base.dtypes import CODES, DTYPES, PYTHON_SCALARS, ArrayType, NDArray, as_buffer
from .._base.float_environment import standard_floats
from .._base.scipy import is_scipy_sparse
from .._base.tracing import Classes, current_trace, is_tracing, new_trace
from .._nests.inputs import Matrices, argument_type, as_input, flat_inputs, map_arguments, type_of
from .._nests.likeness import likeness
from .._nests.memory import expect_memory
from .._nests.models import (
    Notes, describe_classes, expect_no_overrides, expect_traced_order, expect_weak_inputs, models_in,
    needing_the_function,
)
from .._nests.outputs import STRUCTURE, flat_outputs, identity_without_fingerprints, nested_outputs, note_in, notes_in
from .._sparse.matrix import SparseMatrix
from .._stand_ins.stand_in import StandIn
from .._stand_ins.uses import forms_of
from .._symbolic.array import Array, asarray, from_node, is_weak, node_of
from ..errors import Invalid, InvalidType
from .calls import inline, matrix_inputs
from .origin import Origin
from .references import FileArray, read_together
from .source import Source, digest_of_input, digests
from .sparse_argument import SparseArgument

_OLD_HASH = ".__static__"  # Up to release 0.3.0, each imported pytree had an input with this suffix.
_BY_NAME = "to run the graph as it is, pass the arrays in a plain dict, by their names in graph.inputs"

# Of the last graphs with models that this process has saved, by a hash of the file. Loading one needs no `function`.
_saved: collections.deque[tuple[bytes, Origin]] = collections.deque(maxlen=16)


class Graph:
    """A traced program. It comes from `ls.trace` or `ls.load`, and never changes."""

    def __init__(self, core: _core.Graph, classes: Classes | None = None) -> None:
        self._core, self._classes = core, classes or Classes()
        self._origin: Origin | bytes | None = None  # It stays pickled until a model needs it.
        self._source: Source[Graph] | None = None
        self._weights: Mapping[str, Any] = {}  # Those of a pickled graph, which has no source.
        self._numbers: Mapping[str, Any] = {}  # The Python numbers that an import from PyTorch has fixed.
        self._premises: dict[Hashable, Callable[[], None]] = {}  # Each raises if a graph that this one calls is stale.

    @property
    def num_ops(self) -> int:
        """The operations as traced, without inputs, constants and control flow."""
        return self._core.count_ops()

    @property
    def inputs(self) -> dict[str, ArrayType]:
        return {name: ArrayType(shape, DTYPES[code]) for name, (code, shape) in self._core.inputs().items()}

    @property
    def outputs(self) -> dict[str, ArrayType]:
        types = self._core.outputs()
        return {name: ArrayType(shape, DTYPES[code]) for name, (code, shape) in types.items() if name != STRUCTURE}

    @property
    def weights(self) -> dict[str, NDArray]:
        """The inputs that a run may leave out: an imported module's tensors, as they are now. No file holds them."""
        weights = self._with_weights({}, {})
        # A run that passes these gets the imported program. One that leaves any out is checked in full.
        if not (self._source and self._source.looks_unchanged()):
            self._as_of_now({}, {}, {})
        return weights

    def _current_weights(self) -> Mapping[str, Any]:
        return {**(self._source.weights() if self._source else self._weights), **self._numbers}

    def _with_weights(self, arrays: Mapping[str, Any], inputs: Mapping[str, Any]) -> dict[str, Any]:
        """`arrays` are the leaves of `inputs`."""
        weights = self._current_weights()
        left_out = {name: x for name, x in weights.items() if self._other_names.get(name, name) not in arrays}
        for name in left_out:
            if name in inputs or (name in self._numbers and any(name.startswith(f"{key}.") for key in inputs)):
                raise Invalid(f"the graph was imported with a value for {name!r}, and this run has none; import again")
        try:
            return self._under_own_names({name: as_input(name, x, None) for name, x in left_out.items()}) | dict(arrays)
        except Invalid as error:
            raise Invalid(f"{self._source.describe_change()}: {error}") if self._source else error from None

    def _needs_source(self, given: Collection[str]) -> bool:
        """Only a run that passes all the weights stands apart from the model, and so none does if it has none."""
        weights = {self._other_names.get(name, name) for name in self._source.names} if self._source else None
        return weights is not None and not (weights and weights.issubset(given))

    def _as_of_now(
        self, given: Collection[str], models: Mapping[str, Any], inputs: Mapping[str, Any]
    ) -> tuple["Graph", Classes]:
        """The graph to run and its result's classes, unless the code behind it would now compute something else."""
        for expect in self._premises.values():
            expect()
        if self._source and not models and self._needs_source(given):
            return self, self._source.expect_program(self, given)._classes
        return self._with_models(models, inputs)

    @functools.cached_property
    def _other_names(self) -> dict[str, str | None]:
        """Those that a run may pass besides the inputs' own. Each is tied to an input, or else unused."""
        return note_in(self._core.constant_output(STRUCTURE), "other_names")

    @functools.cached_property
    def _fixed(self) -> dict[str, str]:
        """The digests of those names whose values may have gone into the program itself."""
        return note_in(self._core.constant_output(STRUCTURE), "fixed")

    @functools.cached_property
    def _memory(self) -> dict[str, Any]:
        return note_in(self._core.constant_output(STRUCTURE), "memory")

    def _expect_memory(self, inputs: Mapping[str, Any]) -> None:
        if self._memory:
            given = {**self._current_weights(), **self._flat(inputs)}.items()
            expect_memory(self._memory, {own: x for name, x in given if (own := self._other_names.get(name, name))})

    def _under_own_names(self, arrays: Mapping[str, Any]) -> dict[str, Any]:
        renamed: dict[str, Any] = {}
        for name, array in arrays.items():
            if name in self._fixed and digest_of_input(name, array) != self._fixed[name]:
                if self._other_names.get(name, name):
                    raise Invalid(
                        f"{name!r} must be an array with the value that it had at the import, since loading it may "
                        "renew something that the model keeps. Empty the model's caches, or load this value into it, "
                        "and import it again"
                    )
                raise Invalid(
                    f"the program doesn't read {name!r}, but may hold a cache or a copy of the value that it had at "
                    "the import. Load this value into the model, empty its caches and import it again; or, if it is "
                    "unused, leave it out"
                )
            own = self._other_names.get(name, name)
            if own is not None and not _are_one(renamed.setdefault(own, array), array):
                raise Invalid(f"the weight {own!r} was tied to another when it was imported, but now they differ")
        return renamed

    @functools.cached_property
    def _matrices(self) -> Matrices:
        return self._core.matrices()

    @functools.cached_property
    def _file(self) -> bytes:
        return self._core.save()

    @functools.cached_property
    def _identity(self) -> str | None:
        return identity_without_fingerprints(self._file)

    @functools.cached_property
    def _old_hashes(self) -> dict[str, NDArray]:
        """Values that pass such a graph's own check, which tracing again has replaced."""
        return {
            name: np.resize(np.frombuffer(self._core.expected_hash(name), like.dtype), like.shape)
            for name, like in self.inputs.items() if name.endswith(_OLD_HASH)
        }

    @functools.cached_property
    def _notes(self) -> tuple[Notes, Mapping[str, Any] | None]:
        notes, settings = notes_in(self._core.constant_output(STRUCTURE))
        trees: dict[str, dict[str, Any]] = {name.removesuffix(_OLD_HASH): {} for name in self._old_hashes}
        return notes | trees, {} if trees else settings

    @property
    def _is_import(self) -> bool:
        return self._notes[1] is not None

    def to_bytes(self) -> bytes:
        """The contents of the graph file."""
        if isinstance(self._origin, Origin) and all(origin is not self._origin for _, origin in list(_saved)):
            _saved.append((hashlib.sha256(self._file).digest(), self._origin))
        return self._file

    @staticmethod
    def from_bytes(data: bytes, *, function: Callable[..., Any] | None = None) -> "Graph":
        """`function` is as in `ls.load`."""
        if function is not None and not callable(function):
            raise InvalidType(f"function must be the one that was traced or imported, not {type(function).__name__}")
        graph = Graph(_core.load(file := bytes(data)))
        graph._file = file  # A submission's key is tied to these bytes, which may be of an earlier version.
        graph._origin = _origin_of(file, function)
        return graph

    def save(self, path: str | os.PathLike[str]) -> None:
        _core.save_file(os.fsencode(path), self.to_bytes())

    def __call__(self, /, *unnamed: NoReturn, **inputs: Any) -> Any:
        """Inside a function that is being traced: the graph's result for these inputs, which may be traced arrays."""
        if unnamed:
            raise InvalidType(f"a graph's inputs go by their names, which are {', '.join(self.inputs)}")
        if not is_tracing():
            raise Invalid("a graph can be called only inside a traced function; to run it, use ls.run_local or submit")
        graph, classes = self._with_models(self._models(inputs), inputs)
        given = graph._under_own_names(graph._with_own_hashes(graph._flat(inputs, matrix_inputs)))
        flat, premises = graph._with_weights(given, inputs), dict(self._premises)
        if self._needs_source(given):
            taken = digests(flat, flat.keys() - given.keys())
            premises[self, frozenset(taken.items())] = functools.partial(self._expect_weights, taken)
        for key in premises.keys() - current_trace().premises.keys():
            premises[key]()
        current_trace().premises |= premises
        return nested_outputs(inline(graph._core, graph.inputs, flat), classes)

    def _expect_weights(self, taken: Mapping[str, bytes]) -> None:
        self._as_of_now(self.inputs.keys() - taken.keys(), {}, {})
        for name, _ in sorted(taken.items() - digests(self._with_weights({}, {}), taken).items()):
            raise Invalid(
                f"the weight {name!r} has changed since its graph was called in a traced function, which holds the "
                "old one; trace that again, or have it take the weights as arguments and pass them on"
            )

    def check_inputs(self, inputs: Mapping[str, Any]) -> dict[str, Any]:
        """The inputs as C-contiguous arrays in this machine's byte order, or `Invalid` if they don't fit the graph.

        A Python scalar takes the graph's dtype. A handle, which has only `shape` and `dtype`, passes through.
        """
        return self._with_own_hashes(self._checked(inputs)[0])

    def _checked(self, inputs: Mapping[str, Any]) -> tuple[dict[str, Any], "Graph", Classes]:
        """Also the graph to run, and the classes for its result."""
        arrays = self._with_weights(given := self._arrays(inputs), inputs)
        self._check(arrays)
        self._expect_memory(inputs)
        graph, classes = self._as_of_now(given, self._models(inputs), inputs)
        return graph._with_own_hashes(arrays), graph, classes

    def _with_own_hashes(self, arrays: Mapping[str, Any]) -> dict[str, Any]:
        return {name: array for name, array in arrays.items() if not name.endswith(_OLD_HASH)} | self._old_hashes

    def _models(self, inputs: Mapping[str, Any]) -> dict[str, Any]:
        return models_in(inputs, self._notes[0], self._is_import)

    def _with_models(self, models: Mapping[str, Any], inputs: Mapping[str, Any]) -> tuple["Graph", Classes]:
        """Calls the function with these, which must give this program.

        Release 0.3.0 and earlier ones spelled operations otherwise, so the new graph replaces one of theirs.
        """
        notes = self._notes[0]
        if models and isinstance(self._origin, bytes):
            with contextlib.suppress(Exception):  # This process may lack the function's module.
                self._origin = pickle.loads(self._origin)
        if not models or not isinstance(origin := self._origin, Origin):
            for name in needing_the_function(models, notes):
                raise InvalidType(
                    f"the input {name!r} has another class, or methods or static parts, and only the graph's function "
                    f"can show that it still gives this program; use ls.load(path, function=f), or, {_BY_NAME}"
                )
            return self, self._classes
        given = f"the input {', '.join(map(repr, [name for name in models if name in notes][:3]))}"
        try:
            again = self._made_again(origin, origin.arguments(inputs, models, notes, self._is_import), inputs)
        except Exception as error:  # The user's code may raise anything.
            cause = f"{given}: {type(error).__name__}: {error}"
            raise InvalidType(f"the function fails when it is traced again with {cause}; {_BY_NAME}") from error
        if self._core.computes_like(again._core, STRUCTURE):
            return self, again._classes
        if self._old_hashes or any("fingerprint" in note for note in notes.values()):
            return again, again._classes
        raise InvalidType(
            f"with {given}, the function gives another program than the graph's: it has another class, or static "
            f"parts or settings that differ, or draws its constants anew; make the graph again, or, {_BY_NAME}"
        )

    def _made_again(self, origin: Origin, arguments: Mapping[str, Any], given: Collection[str]) -> "Graph":
        """The importers load their frameworks, and are built on this module."""
        make: Callable[..., Graph] = trace
        if self._source:
            return self._source.import_again(arguments, given)
        if (settings := self._notes[1]) is not None:
            make = pkgutil.resolve_name("loomsplit._from_jax.function:import_again")
            return make(origin, arguments, settings)
        if note_in(self._core.constant_output(STRUCTURE), "torch"):
            make = pkgutil.resolve_name("loomsplit._from_torch:from_torch")
        return make(origin.function, **arguments)

    @standard_floats()
    def _arrays(self, inputs: Mapping[str, Any]) -> dict[str, Any]:
        if not isinstance(inputs, Mapping):
            raise InvalidType(f"the inputs must be a dict of arrays by name, but are {type(inputs).__name__}")
        types, flat = self.inputs, self._with_own_hashes(self._flat(inputs))
        return self._under_own_names({name: as_input(name, value, types.get(name)) for name, value in flat.items()})

    def _flat(self, inputs: Mapping[str, Any], of_traced_matrix: Callable[..., Any] | None = None) -> dict[str, Any]:
        types, notes = self.inputs, self._notes[0]
        if notes and not self._is_import:
            expect_no_overrides(inputs)
        expect_traced_order(inputs, types, self._is_import)
        flat = flat_inputs(inputs, types, self._matrices, notes if self._is_import else (), of_traced_matrix)
        for name, number in self._numbers.items():
            if (kind := type(flat.get(name))) in PYTHON_SCALARS and kind is not type(number):
                raise InvalidType(f"the input {name!r} was imported as the Python number {number}, not {flat[name]}")
        expect_weak_inputs({name: 0 if is_weak(value) else value for name, value in flat.items()})
        return flat

    def _check(self, arrays: Mapping[str, Any]) -> None:
        self._core.check_inputs({name: _core_type(value) for name, value in arrays.items()})

    def __reduce__(self) -> tuple[Callable[[bytes], "Graph"], tuple[bytes], dict[str, Any]]:
        origin = self._origin.pickled() if isinstance(self._origin, Origin) else self._origin
        state = {"_origin": origin, "_weights": self._with_weights({}, {}), "_numbers": self._numbers}
        self._as_of_now({}, {}, {})
        return Graph.from_bytes, (self.to_bytes(),), {name: part for name, part in state.items() if part}

    def __str__(self) -> str:
        return self._core.text()

    def __repr__(self) -> str:
        return f"<Graph of {self.num_ops} operations: ({', '.join(self.inputs)}) -> ({', '.join(self.outputs)})>"


def _origin_of(file: bytes, function: Callable[..., Any] | None) -> Origin | None:
    """Two functions may have given one file, and yet differ for other models."""
    digest = hashlib.sha256(file).digest() if _saved else None
    origins = [origin for known, origin in list(_saved) if known == digest and function in (None, origin.function)]
    if len(origins) == 1 or len({likeness(origin.function) for origin in origins}) == 1:
        return origins[-1]
    return None if function is None else Origin(function)


def _are_one(a: Any, b: Any) -> bool:
    if isinstance(a, Array) and isinstance(b, Array):
        return a.node == b.node
    if a is b or not (isinstance(a, np.ndarray) and isinstance(b, np.ndarray)):
        return a is b or repr(a) == repr(b)  # A handle's text says where its data is.
    is_same_memory = a.__array_interface__ == b.__array_interface__
    return is_same_memory or (type_of(a) == type_of(b) and a.tobytes() == b.tobytes())


def _core_type(value: Any) -> tuple[int, Shape]:
    shape, dtype = type_of(value)
    return CODES[dtype], shape


def _to_numpy(array: tuple[tuple[int, Shape], bytearray]) -> NDArray:
    (code, shape), data = array
    return np.ndarray(shape, DTYPES[code], data)


def _input(name: str, like: ArrayType) -> Array:
    array = from_node(current_trace().builder.input(name, _core_type(like)), like.dtype, like.shape)
    array.trace.input_names[array.node] = name
    return array


def _symbol(name: str, value: Any, matrices: list[SparseArgument]) -> Array | SparseMatrix:
    """What the traced function gets for a leaf of its arguments."""

    def declare(example: Any) -> SparseMatrix:
        matrices.append(SparseArgument(name, example, _input))
        return matrices[-1].matrix

    if isinstance(value, SparseMatrix):
        return value.as_argument(declare)
    if is_scipy_sparse(value):
        return declare(value)
    array = _input(name, argument_type(name, value))
    if any(forms := forms_of(value)):
        return StandIn(array, forms)
    return array.as_array() if isinstance(value, np.ndarray) else array.with_weakness(type(value) in PYTHON_SCALARS)


def trace(fn: Callable[..., Any], /, *unnamed: NoReturn, **arrays: Any) -> Graph:
    """Calls `fn` with symbolic arrays of the shapes and dtypes of `arrays`, and records what it does.

    Arguments and the result are any nests of dicts, lists, tuples, named tuples and dataclasses. An argument may also
    hold SciPy's sparse matrices.
    """
    if unnamed:
        raise InvalidType("inputs need names: write ls.trace(fn, x=x), or ls.trace(fn, **inputs)")
    expect_no_overrides(arrays)
    notes = describe_classes(arrays, is_import=False)
    graph = trace_flat(lambda **symbols: flat_outputs(fn(**symbols), current_trace().classes, notes), arrays)
    graph._origin = Origin.of_call(fn, arrays, is_import=False) if notes else None
    return graph


@standard_floats()
def trace_flat(fn: Callable[..., Mapping[str, Any]], arguments: Mapping[str, Any]) -> Graph:
    """`fn` gives the graph's outputs by name."""
    with new_trace() as tracing:
        matrices: list[SparseArgument] = []
        for name, value in fn(**map_arguments(functools.partial(_symbol, matrices=matrices), arguments)).items():
            try:
                tracing.builder.output(name, node_of(asarray(value), tracing))
            except Invalid as error:
                raise type(error)(f"the output {name!r}: {error}") from None
        for argument in matrices:
            for description in argument.descriptions():
                tracing.builder.describe_matrix(*description)
        graph = Graph(tracing.builder.finish(), tracing.classes)
        graph._premises = tracing.premises
        return graph


def load(path: str | os.PathLike[str], *, function: Callable[..., Any] | None = None) -> Graph:
    """Reads a file that `Graph.save` wrote. To be given a model, it needs the function that was traced or imported."""
    try:
        return Graph.from_bytes(Path(path).read_bytes(), function=function)
    except Invalid as error:
        raise Invalid(f"{path}: {error}") from None


def run_local(
    graph: Graph,
    inputs: Mapping[str, Any] | None = None,
    *,
    on_log: Callable[[str, NDArray, dict[str, int]], object] | None = None,
    on_save: Callable[[str, NDArray, dict[str, int]], object] | None = None,
) -> Any:
    """Runs the graph in this process, in program order, and gives the traced function's result.

    A cluster gives the same bits. `on_log(name, value, iterations)` gets each `ls.log`, with the iteration of each
    enclosing loop by name. `on_save` gets each `ls.save` in the same way.
    """
    if not isinstance(graph, Graph):
        raise InvalidType(f"run_local needs a Graph from ls.trace or ls.load, not {type(graph).__name__}")
    arrays, graph, classes = graph._checked({} if inputs is None else inputs)
    for name, array in arrays.items():
        if not isinstance(array, np.ndarray | FileArray):
            raise InvalidType(f"run_local needs the data of the input {name!r}, but got {type(array).__name__}")
    arrays |= read_together({name: array for name, array in arrays.items() if isinstance(array, FileArray)})

    def forward(to: Callable[..., object]) -> Callable[..., object]:
        return lambda name, value, iterations: to(name, _to_numpy(value), iterations)

    typed = {name: (_core_type(array), as_buffer(array)) for name, array in arrays.items()}
    outputs = graph._core.run(typed, *(None if to is None else forward(to) for to in (on_log, on_save)))
    return nested_outputs({name: _to_numpy(array) for name, array in outputs.items()}, classes)
