"""Has PyTorch export a call, as a function without side effects from tensors to tensors."""

import collections
import contextlib
import inspect
import threading
import types
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import Any
from unittest.mock import patch

import torch
from torch.export._trace import DEFAULT_EXPORT_DYNAMO_CONFIG
from torch.fx._lazy_graph_module import _use_lazy_graph_module
from torch.utils import _pytree

from .._base.dtypes import PYTHON_SCALARS, ArrayType, name_of
from .._base.scipy import is_sparse
from .._base.tracing import Classes
from .._nests.caches import is_cache, parts_of, with_parts
from .._nests.inputs import argument_type, is_list_of_numbers, map_arguments
from .._nests.nest import map_leaves
from .._nests.outputs import STRUCTURE, flat_outputs
from ..errors import Invalid, InvalidType
from .aliases import refuse_writes_after_choices, separate_loops_operands
from .autocast import keep_casts
from .conditions import add_conditions
from .holders import Place
from .memory import (
    ShowingMemory, keep_strides_in_writes, layouts_that_matter, showing_questions_in_bodies, skip_idle_dropout,
)
from .numpy_memory import watching_numpy
from .operations import decompositions
from .picks import pad_picks
from .rehearsal import Script, blank
from .repeats import decompose_repeats
from .silent_reads import noting_reads
from .state import State
from .substitutions import as_in_eager_mode, without_folding
from .threads import apart_from_eager_loops, hidden_from_other_threads
from .weights import FakeWeights, copy_of_tree, tensors_of

_OTHER_INPUT = 113  # No state starts as this.
# An export replaces parts of PyTorch for all threads.
EXPORTING = threading.RLock()


def _is_pytorchs_tuple(value: Any) -> bool:
    return type(value).__module__ == "torch.return_types"


def _plain(result: Any) -> Any:
    """With ordinary nests in place of caches, and of the classes that are registered with PyTorch."""

    def opened(_: str, part: Any) -> Any:
        if _is_pytorchs_tuple(part):
            make: Any = collections.namedtuple
            return make(type(part).__name__, part.__match_args__)(*part)
        if is_cache(part) or _pytree.tree_is_leaf(part):
            return parts_of(part)
        return _plain(tuple(_pytree.tree_leaves(part, lambda inner: inner is not part)))

    return map_leaves(opened, result, is_leaf=lambda _, part: _is_pytorchs_tuple(part))


def _refuse_unclear_resizing(module: Any) -> None:
    """Some of PyTorch's kernels ignore the factor if the size stays or doubles."""
    for node in module.graph.nodes:
        if "upsample" not in (name := str(node.target)):
            continue
        if "nearest" not in name and not node.meta["val"].is_floating_point():
            raise Invalid(f"{name}: PyTorch's kernels round integers in different ways; convert the image to floats")
        if name.endswith(".vec") and node.args[-1]:
            for old, new, factor in zip(node.args[0].meta["val"].shape[2:], node.meta["val"].shape[2:], node.args[-1]):
                if (new == old or (new == 2 * old and "nearest" in name)) and factor != new / old:
                    raise Invalid(f"PyTorch's kernels disagree on scaling {old} elements by {factor}; give the size")


@contextlib.contextmanager
def _without_needless_work() -> Iterator[None]:
    """An export traces a loop's body with a symbol for each size, and writes Python for graphs that are only read."""
    with patch.object(DEFAULT_EXPORT_DYNAMO_CONFIG, "assume_static_by_default", True), _use_lazy_graph_module(True):
        yield


class Call(torch.nn.Module):  # type: ignore[misc]
    """Takes and gives the leaves of nests. Python's numbers among the arguments stay as they are."""

    def __init__(self, callee: Any, examples: Mapping[str, Any], by_position: int, owners: Mapping[str, Any]) -> None:
        super().__init__()
        self.owner_names = list(owners)
        for number, owner in enumerate(owners.values()):
            setattr(self, f"owner{number}", owner)
        self.types: dict[str, ArrayType] = {}
        self.numbers: dict[str, Any] = {}
        self.examples: dict[str, Any] = {}
        self.laid_out: set[str] = set()  # The inputs and weights whose strides matter.
        self.offsets_matter = False
        map_arguments(self._declare, examples)
        self.state = State(callee, {self.public_name(path): x for path, x in self.named_modules() if path})
        self.earlier_calls: int | None = None  # With a number, the state that the last call leaves is a result too.
        self.unread: list[Place] | None = None  # With a list, the last call can read no note or log, nor these places.
        self.behind_caches: set[str] = set()  # The weights from which a filled cache may come.
        self.holds_all_weights = False  # Then a run must have the values of the import.
        self.script: Script | None = None  # With one, the export notes its calls for a rehearsal.
        self.results: list[Any] = []  # A list, since a module would take a weight for its own.
        self._program = types.SimpleNamespace(callee=callee, examples=examples, by_position=by_position)

    def _run(self, tensors: Sequence[Any], weights: Mapping[str, Any]) -> Any:
        program = self._program
        arguments = _filled(program.examples, "", dict(zip(self.types, tensors)))
        given, items = _leaves(arguments), list(arguments.items())

        def call() -> Any:
            positional, named = items[:program.by_position], items[program.by_position:]
            with ShowingMemory():
                return _plain(program.callee(*(x for _, x in positional), **dict(named)))

        known = *tensors, *weights.values()
        result = self.script.follow(call, known, lambda x: _leaves(x).items()) if self.script else call()
        _refuse_lost_changes(given, _leaves(arguments), result)
        return result

    def _traced(self, tree: Any, weights: Mapping[str, Any], *tensors: Any) -> tuple[Any, ...]:
        fakes, state = FakeWeights(weights, tensors_of(tree), self.public_name), self.state

        def call(tensors: Sequence[Any]) -> Any:
            with state.noting_changes(), as_in_eager_mode(), fakes, showing_questions_in_bodies(tensors):
                return self._run(tensors, weights)

        with watching_numpy() as use:
            earlier = [[torch.full_like(x, _OTHER_INPUT) for x in tensors] for _ in range(self.earlier_calls or 0)]
            if self.unread is None:
                result = [call(inputs) for inputs in (*earlier, tensors)][-1]
            else:
                with noting_reads() as usual:
                    for inputs in earlier:
                        call(inputs)
                with state.aged(self.unread) as record, noting_reads(record) as errors:
                    result = call(tensors)
                if errors - usual:
                    raise TypeError("the program has caught the error of a read")
            self.results[:] = [result if self.earlier_calls is None else (result, state.left_behind())]
            outputs = flat_outputs(self.results[0], Classes(), {})
            use(flat := tuple(fakes.faked(_as_output(name, x)) for name, x in outputs.items() if name != STRUCTURE))
        return flat

    def _declare(self, name: str, value: Any) -> None:
        if name in self.types or name in self.numbers:
            raise Invalid(f"two inputs are named {name!r}")
        if is_sparse(value):
            raise InvalidType(f"the input {name!r}: PyTorch can't take a SciPy matrix; pass its arrays")
        if isinstance(value, torch.nn.Module):
            raise InvalidType(f"the input {name!r} is a module; close over it, or bind it with functools.partial")
        if type(value) in PYTHON_SCALARS:
            self.numbers[name] = value
        else:
            self.types[name] = argument_type(name, value)
            self.examples[name] = value

    def public_name(self, path: str) -> str:
        owner, _, rest = path.partition(".")
        if not (number := owner.removeprefix("owner")).isdecimal():
            return path
        return ".".join(filter(None, (self.owner_names[int(number)], rest)))

    def own_tensors(self) -> dict[str, Any]:
        return tensors_of(self)

    def stand_in(self, name: str) -> Any:
        """A new tensor, since PyTorch would take two examples that are one tensor to be so always."""
        (shape, dtype), example = self.types[name], self.examples[name]
        device = example.device if isinstance(example, torch.Tensor) else None
        if device == torch.device("meta") and (weights := list(self.parameters())):  # They may have been loaded since.
            device = weights[0].device
        return torch.empty(shape, dtype=getattr(torch, name_of(dtype)), device=device)

    def emptied(self, examples: Mapping[str, Any]) -> dict[str, Any]:
        """New nests that hold no data, for later exports. The user's own may change."""
        tensors = {name: self.stand_in(name).new_empty(()).expand(like.shape) for name, like in self.types.items()}
        return dict(_filled(examples, "", tensors))

    @contextlib.contextmanager
    def _apart(self) -> Iterator[threading.Event]:
        is_inference = any(x.is_inference() for x in self.parameters())  # Those can't be exported outside that mode.
        with apart_from_eager_loops(), hidden_from_other_threads(self) as changed_by_others:
            with torch.inference_mode(is_inference), torch.no_grad():
                yield changed_by_others

    def rehearse(self, scale: float) -> None:
        assert self.script
        blanks = [blank(x.shape, x.dtype, x.device) for x in map(self.stand_in, self.types)]
        with self._apart() as changed_by_others, self.state.restored(changed_by_others), self.script.rehearsing(scale):
            self._run(blanks, self.own_tensors())

    def exported(self) -> Any:
        weights = tensors_of(tree := copy_of_tree(self))

        def forward(*tensors: Any) -> tuple[Any, ...]:
            return self._traced(tree, weights, *tensors)

        tree.forward = forward
        with self._apart() as changed_by_others, warnings.catch_warnings(), _without_needless_work():
            warnings.filterwarnings("ignore", category=FutureWarning, module="copyreg")  # From PyTorch's own use.
            with self.state.restored(changed_by_others):
                program = torch.export.export(tree, tuple(map(self.stand_in, self.types)), strict=False)
            program.graph_module.apply(_refuse_unclear_resizing)
            program.graph_module.apply(skip_idle_dropout)
            program.graph_module.apply(refuse_writes_after_choices)
            for inner in list(program.graph_module.modules())[1:]:
                layouts_that_matter(inner.graph)
            bound, self.offsets_matter = layouts_that_matter(program.graph)
            specs = program.graph_signature.input_specs
            names = dict(zip(program.graph_signature.user_inputs, self.types))
            self.laid_out = {names.get(x.arg.name) or self.public_name(x.target) for x in specs if x.arg.name in bound}
            program.graph_module.apply(keep_strides_in_writes)
            keep_casts(program.graph_module)
            program.graph_module.apply(add_conditions)
            program.graph_module.apply(separate_loops_operands)
            # A `torch.tensor` in a loop or branch is a buffer of its graph, on which `run_decompositions` fails.
            for inner in list(program.graph_module.modules())[1:]:
                vars(inner).update(inner._buffers)
                inner._buffers.clear()
            with without_folding():
                if not decompose_repeats(program.graph_module, decompositions()):
                    program = program.run_decompositions(dict(decompositions()))
            pad_picks(program.graph_module)
            return program


def _leaves(nest: Any) -> dict[str, Any]:
    found: dict[str, Any] = {}
    map_leaves(found.setdefault, parts_of(nest))
    return found


def _refuse_lost_changes(before: Mapping[str, Any], after: Mapping[str, Any], result: Any) -> None:
    returned = {id(x) for x in _leaves(result).values()}
    for name, x in after.items():
        if x is not before.get(name) and id(x) not in returned:
            raise Invalid(f"the program assigns to {name!r} in its input, which a run can't; return it, or use a copy")


def _filled(nest: Any, path: str, tensors: Mapping[str, Any]) -> Any:
    def fill(name: str, x: Any) -> Any:
        return with_parts(x, _filled(parts_of(x), name, tensors)) if is_cache(x) else tensors.get(name, x)

    return map_leaves(fill, nest, path, lambda name, _: name in tensors)


def _as_output(name: str, value: Any) -> Any:
    if isinstance(value, (torch.Tensor, torch.SymInt, torch.SymFloat, torch.SymBool, bool, int, float)):
        return value
    try:
        return torch.tensor(value) if is_list_of_numbers(value) else torch.as_tensor(value)
    except (TypeError, RuntimeError):
        raise InvalidType(f"the output {name!r} must be a tensor or a number, but is {type(value).__name__}") from None


def _of_exported(program: Any, examples: Mapping[str, Any]) -> tuple[Any, Mapping[str, Any], int]:
    """Its own examples serve where none is given."""
    positional, keywords = program.example_inputs or ((), {})
    names, by_position = program.module_call_graph[0].signature.forward_arg_names, program.call_spec.in_spec.child(0)
    arguments = {**dict(zip(names, positional)), **keywords, **examples}
    if arguments.keys() != set(names):
        raise Invalid(f"the exported program takes {', '.join(names)}, but got {', '.join(examples) or 'nothing'}")
    return program.module(), {name: arguments[name] for name in names}, by_position.num_children


def how_to_call(callee: Any, examples: Mapping[str, Any]) -> tuple[Any, Mapping[str, Any], int]:
    """What to call, its arguments, and how many of those go by position.

    If it has none of the examples' names, as `Sequential` may not, they all do.
    """
    if isinstance(callee, torch.export.ExportedProgram):
        return _of_exported(callee, examples)
    try:
        parameters = inspect.signature(getattr(callee, "forward", callee)).parameters.values()
    except ValueError:  # A built-in function may have no signature.
        return callee, examples, len(examples)
    is_named = any(p.kind == p.VAR_KEYWORD or (p.name in examples and p.kind != p.POSITIONAL_ONLY) for p in parameters)
    return callee, examples, 0 if is_named else len(examples)
