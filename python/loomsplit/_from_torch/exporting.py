"""Has PyTorch export a call, as a function without side effects from tensors to tensors."""

import collections
import contextlib
import functools
import inspect
import itertools
import threading
import warnings
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch.utils import _pytree

from .._base.dtypes import PYTHON_SCALARS, ArrayType, name_of
from .._base.scipy import is_sparse
from .._base.tracing import Classes
from .._nests.caches import is_cache, parts_of, with_parts
from .._nests.inputs import argument_type, is_list_of_numbers, map_arguments
from .._nests.nest import child_name, children, map_leaves
from .._nests.outputs import STRUCTURE, flat_outputs
from ..errors import Invalid, InvalidType
from .conditions import add_conditions
from .memory import ShowingMemory, layouts_that_matter, skip_idle_dropout
from .operations import decompositions

_SEARCHED_DEPTH, _SEARCHED_ITEMS = 5, 256
_EXPORTS_OWN = "torch.export", "torch.fx", "torch._"


def _names_in(code: Any) -> Iterator[str]:
    yield from code.co_names
    for inner in filter(inspect.iscode, code.co_consts):
        yield from _names_in(inner)


def _variables(name: str, holder: Any) -> dict[Any, Any]:
    if isinstance(holder, functools.partial):
        return {name: holder.func, **dict(enumerate(holder.args)), **holder.keywords}
    if inspect.ismethod(holder):
        return {name: holder.__self__}
    if inspect.isfunction(holder):
        found = {key: holder.__globals__.get(key) for key in _names_in(holder.__code__)}
        for key, cell in zip(holder.__code__.co_freevars, holder.__closure__ or ()):
            with contextlib.suppress(ValueError):  # It isn't bound yet.
                found[key] = cell.cell_contents
        return found
    if isinstance(holder, type) or inspect.ismodule(holder):
        return {child_name(name, key): x for key, x in vars(holder).items() if issubclass(type(x), torch.nn.Module)}
    parts = children(holder) if type(holder) in (list, tuple, dict) else getattr(holder, "__dict__", {})
    return {child_name(name, key): part for key, part in itertools.islice((parts or {}).items(), _SEARCHED_ITEMS)}


def _owners(callee: Any) -> dict[str, Any]:
    """The modules and parameters that it closes over, by their variables' names. This only names weights."""
    owners: dict[str, Any] = {}
    pending, seen = collections.deque([("", callee, 0)]), {}
    while pending:
        name, holder, depth = pending.popleft()
        if id(holder) in seen:
            continue
        seen[id(holder)] = holder
        if isinstance(holder, torch.nn.Module | torch.nn.Parameter):
            while name in owners:
                name += "_"
            owners[name] = holder
        elif depth < _SEARCHED_DEPTH:
            pending += [(str(key), part, depth + 1) for key, part in _variables(name, holder).items()]
    return owners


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


class Call(torch.nn.Module):  # type: ignore[misc]
    """Takes and gives the leaves of nests. Python's numbers among the arguments stay as they are."""

    def __init__(self, callee: Any, examples: Mapping[str, Any], by_position: int) -> None:
        super().__init__()
        owners = _owners(callee)
        self.owner_names = list(owners)
        for number, owner in enumerate(owners.values()):
            setattr(self, f"owner{number}", owner)
        self.types: dict[str, ArrayType] = {}
        self.numbers: dict[str, Any] = {}
        self.examples: dict[str, Any] = {}
        self.laid_out: set[str] = set()  # The inputs and weights whose strides matter.
        self.offsets_matter = False
        map_arguments(self._declare, examples)
        results = []

        # Exporting would take tensors in attributes for weights, and undoes assignments to attributes.
        def forward(*tensors: Any) -> tuple[Any, ...]:
            arguments = _filled(examples, "", dict(zip(self.types, tensors)))
            positional = [arguments.pop(name) for name in list(arguments)[:by_position]]
            with ShowingMemory():
                results.append(_plain(callee(*positional, **arguments)))
            outputs = flat_outputs(results[-1], Classes(), {})
            return tuple(_as_output(name, x) for name, x in outputs.items() if name != STRUCTURE)

        self.forward = forward
        self.result: Callable[[], Any] = lambda: results[-1]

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

    def stand_in(self, name: str) -> Any:
        """A new tensor, since PyTorch would take two examples that are one tensor to be so always."""
        (shape, dtype), example = self.types[name], self.examples[name]
        device = example.device if isinstance(example, torch.Tensor) else None
        return torch.empty(shape, dtype=getattr(torch, name_of(dtype)), device=device)

    def exported(self) -> Any:
        tensors = tuple(map(self.stand_in, self.types))
        called, thread = {}, threading.get_ident()

        def note(module: Any, _: Any) -> None:
            if not torch.compiler.is_dynamo_compiling() and threading.get_ident() == thread:
                called[id(module)] = module

        with torch.no_grad(), warnings.catch_warnings():
            warnings.filterwarnings("ignore", category=FutureWarning, module="copyreg")  # From PyTorch's own use.
            with torch.nn.modules.module.register_module_forward_pre_hook(note):
                program = torch.export.export(self, tensors, strict=False)
            self.called = [x for x in called.values() if not type(x).__module__.startswith(_EXPORTS_OWN)]
            program.graph_module.apply(_refuse_unclear_resizing)
            program.graph_module.apply(skip_idle_dropout)
            for inner in list(program.graph_module.modules())[1:]:
                layouts_that_matter(inner.graph)
            bound, self.offsets_matter = layouts_that_matter(program.graph)
            specs = program.graph_signature.input_specs
            names = dict(zip(program.graph_signature.user_inputs, self.types))
            self.laid_out = {names.get(x.arg.name) or self.public_name(x.target) for x in specs if x.arg.name in bound}
            program.graph_module.apply(add_conditions)
            # A `torch.tensor` in a loop or branch is a buffer of its graph, on which `run_decompositions` fails.
            for inner in list(program.graph_module.modules())[1:]:
                vars(inner).update(inner._buffers)
                inner._buffers.clear()
            return program.run_decompositions(dict(decompositions()))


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


def _of_exported(program: Any, examples: Mapping[str, Any]) -> Call:
    """Its own examples serve where none is given."""
    positional, keywords = program.example_inputs or ((), {})
    names, by_position = program.module_call_graph[0].signature.forward_arg_names, program.call_spec.in_spec.child(0)
    arguments = {**dict(zip(names, positional)), **keywords, **examples}
    if arguments.keys() != set(names):
        raise Invalid(f"the exported program takes {', '.join(names)}, but got {', '.join(examples) or 'nothing'}")
    return Call(program.module(), {name: arguments[name] for name in names}, by_position.num_children)


def call_of(callee: Any, examples: Mapping[str, Any]) -> Call:
    """If it has none of the examples' names, as `Sequential` may not, they are passed in order."""
    if isinstance(callee, torch.export.ExportedProgram):
        return _of_exported(callee, examples)
    try:
        parameters = inspect.signature(getattr(callee, "forward", callee)).parameters.values()
    except ValueError:  # A built-in function may have no signature.
        return Call(callee, examples, len(examples))
    is_named = any(p.kind == p.VAR_KEYWORD or (p.name in examples and p.kind != p.POSITIONAL_ONLY) for p in parameters)
    return Call(callee, examples, 0 if is_named else len(examples))
