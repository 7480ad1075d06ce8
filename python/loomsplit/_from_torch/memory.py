"""Where a program's values depend on how its inputs lie in memory. See journal/pytorch.md.

It is exported for contiguous tensors that share nothing. This finds the inputs for which that matters, in the graph
that still has views and writes, and errs towards more of them.
"""

import contextlib
import dataclasses
import functools
import itertools
import math
import operator
import os
import sys
from collections.abc import Iterator, Sequence
from typing import Any
from unittest.mock import patch

import torch
from torch._dynamo.variables import TensorVariable

from .._base.tensors import repeats_elements
from ..errors import Invalid
from .aliases import arguments_of, reads_what_it_writes, storages_of, strided_results, written_by
from .rules import op_of

_TORCH = os.path.dirname(torch.__file__) + os.sep
_QUESTIONS = {"data_ptr", "dim_order", "is_contiguous", "is_set_to", "storage_offset", "stride", "untyped_storage"}
_SEE_MEMORY = {"as_strided", "as_strided_copy", "as_strided_scatter", "resize", "resize_as", "set"}
# These copy, or don't, as the layout allows. So does any view that takes a `memory_format`.
_GIVE_NEW_TENSORS = {"contiguous", "flatten", "ravel", "reshape", "reshape_as"}
_MAY_COPY = _GIVE_NEW_TENSORS | {"conj_physical", "resolve_conj", "resolve_neg"}
_LAID_OUT_ANEW = {"bmm", "embedding", "mm"}
_FORMATS = torch.contiguous_format, torch.channels_last, torch.channels_last_3d
_CLONE = "a clone(memory_format=torch.contiguous_format)"
_REPEATED = f"PyTorch's export gets a write through expand(), or any view that repeats elements, wrong; use {_CLONE}"


def _show_question(name: str, tensor: Any) -> None:
    tensor.as_strided([0], [1], None if name in ("dim_order", "is_contiguous", "stride") else 0)


class ShowingMemory(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Leaves a node for each use of memory that an export would drop."""

    def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if torch.compiler.is_dynamo_compiling():
            return function(*arguments, **(keywords or {}))
        if function == torch.Tensor.data.__set__:
            raise Invalid("PyTorch's export drops an assignment to .data; use copy_(), or a new variable")
        if function is torch.Tensor.contiguous:  # With an alias, later uses of the operand don't go to the result.
            function, arguments = torch.ops.aten.contiguous.default, (torch.ops.aten.alias(arguments[0]),)
        elif (name := getattr(function, "__name__", "")) in _QUESTIONS and arguments[0].layout == torch.strided:
            if not sys._getframe(1).f_code.co_filename.startswith(_TORCH):
                _show_question(name, arguments[0])
        return function(*arguments, **(keywords or {}))


@contextlib.contextmanager
def showing_questions_in_bodies(inputs: Sequence[Any]) -> Iterator[None]:
    """Dynamo answers those of a loop or branch by itself. Which tensor it was is lost, so all the inputs count."""
    asked, answer = set(), TensorVariable.call_method

    def noting(tensor: Any, tracer: Any, name: str, *arguments: Any, **keywords: Any) -> Any:
        if name in _QUESTIONS and not tracer.f_code.co_filename.startswith((_TORCH, os.path.dirname(__file__))):
            asked.add(name)
        return answer(tensor, tracer, name, *arguments, **keywords)

    with patch.object(TensorVariable, "call_method", noting):
        yield
    for name, tensor in itertools.product(sorted(asked), inputs):
        _show_question(name, tensor)


def skip_idle_dropout(module: Any) -> None:
    """It returns its operand itself, which a later write changes. PyTorch would export a copy."""
    for node in module.graph.find_nodes(op="call_function", target=torch.ops.aten.dropout.default):
        if not (node.args[1] and node.args[2]):
            node.replace_all_uses_with(node.args[0])
            node.args = node.args[0], 0.0, False
    module.recompile()


def sees_memory(node: Any) -> bool:
    return op_of(node) in _SEE_MEMORY


def _has(node: Any, name: str) -> bool:
    return any(each.name == name and value is not None for each, value in arguments_of(node))


def _reshapes_in_place(node: Any) -> bool:
    return torch.Tag.inplace_view in getattr(node.target, "tags", ()) and op_of(node) != "detach"


def _tensors(node: Any) -> list[Any]:
    return [x for x in strided_results(node) if all(type(number) is int for number in (*x.shape, *x.stride()))]


def _may_copy(node: Any) -> bool:
    """A graph under `autocast` or `enable_grad` may return any view."""
    is_wrapped = getattr(node.target, "__name__", "").startswith("wrap_with")
    return is_wrapped or op_of(node) in _MAY_COPY or (op_of(node) == "to" and _has(node, "memory_format"))


def _inner_nodes(node: Any) -> Iterator[Any]:
    for operand in (x for x in node.all_input_nodes if x.op == "get_attr"):
        if isinstance(inner := operator.attrgetter(operand.target)(node.graph.owning_module), torch.fx.GraphModule):
            yield from (x for module in inner.modules() for x in module.graph.nodes)


def _union(masks: Any) -> int:
    return functools.reduce(operator.or_, masks, 0)


@dataclasses.dataclass
class _Memory:
    """Of nodes that may share it."""

    last_use: float
    deciders: int = 0  # The inputs, as bits, whose layouts decide whether they do.
    doubt: str | None = None  # Why an export may get a write wrong.
    is_made_contiguous: bool = False  # Then two nodes may be one tensor in PyTorch, but aren't in the export.


def _is_contiguous(node: Any) -> bool:
    return all(x.is_contiguous() for x in _tensors(node))


def keep_strides_in_writes(module: Any) -> None:
    """Decomposing puts an operation's new result, with its own strides, in the place of the tensor that it wrote.

    A later `contiguous` or `reshape` would then decide otherwise whether to copy. Only `copy_` keeps the strides.
    """
    graph, aten = module.graph, torch.ops.aten
    for node in list(graph.nodes):
        if op_of(node) == "copy" or all(map(_is_contiguous, node.all_input_nodes)):
            continue
        for place, target in enumerate(dict.fromkeys(written_by(node))):
            parts = [x for x in node.users if x.target is operator.getitem and x.args[1] == place]
            results = [node] if isinstance(node.meta.get("val"), torch.Tensor) else parts
            if not any(x.ndim > 1 and x.numel() for x in _tensors(target)):
                continue
            with graph.inserting_before(node):
                draft = graph.call_function(aten.clone.default, (target,))
            node.replace_input_with(target, draft)
            with graph.inserting_after(node):
                written = graph.call_function(aten.copy_.default, (target, draft))
            written.meta = node.meta | {"val": target.meta["val"], "unbacked_bindings": None}
            draft.meta = written.meta | {"val": target.meta["val"].clone()}
            node.meta |= {"val": draft.meta["val"]} if results == [node] else {}
            for result in results:
                result.replace_all_uses_with(written)
    module.recompile()


def _has_known_layout(node: Any, is_view: bool, unknown: set[Any]) -> bool:
    """An export only guesses how a kernel lays its result out, unless its operands are contiguous, or all alike."""
    operands = node.all_input_nodes
    if op_of(node) == "contiguous" or (op_of(node) == "clone" and node.kwargs.get("memory_format") in _FORMATS):
        return True
    layouts = {(x.shape, x.stride()) for each in (node, *operands) for x in _tensors(each) if x.ndim}
    if is_view or _may_copy(node) or (torch.Tag.pointwise in getattr(node.target, "tags", ()) and len(layouts) == 1):
        return unknown.isdisjoint(operands[:1] if is_view and op_of(node) else operands)
    is_plain = unknown.isdisjoint(operands) and all(map(_is_contiguous, [node, *operands]))
    return is_plain or op_of(node) in _LAID_OUT_ANEW


def _unknown_layout(node: Any) -> str:
    return f"{node.target} depends on a layout that PyTorch's export only guesses; give it {_CLONE}"


def layouts_that_matter(graph: Any) -> tuple[set[str], bool]:
    """The placeholders whose strides may change a value, and whether their offsets may too.

    It refuses what an export may get wrong whatever the inputs.
    """
    inputs, order = graph.find_nodes(op="placeholder"), {node: i for i, node in enumerate(graph.nodes)}
    deciders = {node: 1 << i for i, node in enumerate(inputs)}  # Of each node's layout.
    memory: dict[Any, _Memory] = {}
    unknown: set[Any] = set()
    repeating: set[Any] = set()  # Views in which an element may have several places, and their views.
    matter, offsets = 0, False
    for node in graph.nodes:
        operands, inner = node.all_input_nodes, list(_inner_nodes(node))
        given = _union(deciders[x] for x in operands)
        deciders.setdefault(node, 0 if op_of(node) in _LAID_OUT_ANEW else given)
        viewed = [x for x in operands if storages_of(node) & storages_of(x)]
        if operands and not _has_known_layout(node, bool(viewed) or node.target is operator.getitem, unknown):
            unknown.add(node)
        if viewed and (repeating.intersection(viewed) or (op_of(node) and any(map(repeats_elements, _tensors(node))))):
            repeating.add(node)
        if _may_copy(node):  # It makes no difference if nothing else reads that memory again.
            sources = operands[:1] if op_of(node) else operands
            viewed = [x for x in sources if memory[x].last_use > order[node] or op_of(node) not in _GIVE_NEW_TENSORS]
        elif node.target is operator.getitem:
            viewed = operands
        memory[node] = own = memory[viewed[0]] if viewed else _Memory(math.inf if node.op != "call_function" else 0)
        own.last_use = max([own.last_use, *(order[user] for user in node.users)])
        for shared in (memory[x] for x in viewed):
            if _may_copy(node):
                shared.deciders |= given | _union(memory[x].deciders for x in viewed)
                shared.is_made_contiguous |= op_of(node) in ("contiguous", "to")
                if op_of(node) and operands[0] in unknown:
                    shared.doubt = _unknown_layout(node)
            elif op_of(node).lstrip("_").startswith("unsafe_"):
                shared.doubt = f"PyTorch's export loses a write through {node.target}; use the safe one"
        if _reshapes_in_place(node) and memory[operands[0]].is_made_contiguous:
            raise Invalid(f"{node.target} may also change the tensor that contiguous() had; use the form without '_'")
        for target in written_by(node):
            matter |= memory[target].deciders
            if doubt := _REPEATED if target in repeating else memory[target].doubt:
                raise Invalid(doubt)
            if reads_what_it_writes(node, target):
                raise Invalid(f"{node.target} writes to memory that it also reads; give it {_CLONE} of that operand")
        readers = [x for x in (node, *inner) if sees_memory(x)]
        if unknown.intersection(operands) and any(x.numel() for reader in readers for x in _tensors(reader)):
            raise Invalid(_unknown_layout(readers[0]))
        # Within a loop or branch, an export hides `contiguous()`. So any write there counts.
        if readers or any(map(written_by, inner)):
            matter |= given | _union(memory[x].deciders for x in operands)
        offsets |= any(_has(x, "storage_offset") or op_of(x) == "set" for x in readers)
    return {node.name for i, node in enumerate(inputs) if matter >> i & 1}, offsets
