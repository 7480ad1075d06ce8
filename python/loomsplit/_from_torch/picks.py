"""Gives static shapes to what a mask picks, as in `edges[:, edges[0] != edges[1]]`. See journal/picks.md.

All elements stay in their places, and the mask goes along. Whatever combines them leaves the dropped ones out.
"""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch.fx.experimental.symbolic_shapes import GuardOnDataDependentSymNode
from torch.fx.node import map_arg
from torch.utils import _pytree

from .aliases import arguments_of
from .rules import REFUSAL, Unsupported, name_of, op_of

aten = torch.ops.aten
_LOOPS_AND_BRANCHES = "cond", "map_impl", "scan", "while_loop"  # Their last argument lists what they capture.
_COPIES = {"_to_copy", "alias", "clone", "copy", "empty", "expand", "full", "full_like", "permute", "unsqueeze"}
_ENDS = None, 2**63 - 1
_DIVISIONS = {"div", "fmod", "remainder"}
_ALONG_AXES = {
    *"_log_softmax _softmax amax amin any argmax argmin cumsum flip max mean min prod select slice sort".split(),
    *"split_with_sizes squeeze sum topk var".split(),
}
_OF_ROWS = {"addmm": 1, "linear": 0, "matmul": 0, "mm": 0, "native_layer_norm": 0}  # The place of the rows.


class _Pick(NamedTuple):
    axis: int
    keep: Any  # A node: a vector that is true for the elements that are there.


def _example(node: Any) -> Any:
    return node.meta.get("val")


def _tensors(node: Any) -> list[Any]:
    return [x for x in _pytree.tree_leaves(_example(node)) if isinstance(x, torch.Tensor)]


def _open_axes(tensor: Any) -> list[int]:
    return [axis for axis, n in enumerate(tensor.shape) if type(n) is not int and n.node.maybe_as_int() is None]


def _size(tensor: Any, axis: int) -> Any:
    return tensor.shape[axis].node.expr


def _is_mask(node: Any) -> bool:
    return node is not None and _example(node).dtype == torch.bool


def _expect(is_supported: object) -> None:
    if not is_supported:
        raise Unsupported


class _Padding:
    """Of one graph."""

    def __init__(self, module: Any) -> None:
        self.module, self.graph = module, module.graph
        self.picks: dict[Any, _Pick] = {}
        self.sizes: dict[Any, Any] = {}  # The export's size of each of those nodes' open axis.
        self.made: dict[Any, Any] = {}  # So masks that are joined again in the same way give the same node.
        self.firsts: dict[Any, Any] = {}  # For a node, or its operation and operands, the first such.
        self.node: Any = None

    def emit(self, target: Any, *arguments: Any, **keywords: Any) -> Any:
        key = target, repr((arguments, keywords))
        if key not in self.made:
            def blank(node: Any) -> Any:
                return torch.empty([*map(int, _example(node).shape)], dtype=_example(node).dtype, device="meta")

            with self.graph.inserting_before(self.node):
                self.made[key] = made = self.graph.call_function(target, arguments, keywords)
            with torch.device("meta"):
                example = target(*map_arg(arguments, blank), **keywords)
            made.meta = {"val": example, "stack_trace": self.node.meta.get("stack_trace")}
        return self.made[key]

    def note_first_like(self, node: Any) -> None:
        """A program may compute a mask twice, as in `x[~mask] * y[~mask]`."""
        key = node.target, repr(map_arg((node.args, node.kwargs), self.firsts.get))
        self.firsts[node] = self.firsts.setdefault(key, node) if node.op == "call_function" else node

    def shape(self, node: Any) -> list[int]:
        return [*map(int, _example(node).shape)]

    def settle(self, node: Any, keep: Any) -> None:
        """Its open axis is as long as `keep` from now on."""
        def padded(tensor: Any) -> Any:
            shape = [self.shape(keep)[0] if place == axis else int(n) for place, n in enumerate(tensor.shape)]
            return torch.empty(shape, dtype=tensor.dtype, device="meta")

        axis = self.open_axis(node)
        self.picks[node], self.sizes[node] = _Pick(axis, keep), _size(_tensors(node)[0], axis)
        node.meta["val"] = _pytree.tree_map_only(torch.Tensor, padded, _example(node))

    def open_axis(self, node: Any) -> int:
        axes = [_open_axes(x) for x in _tensors(node)]
        _expect(axes and len(axes[0]) == 1 and all(x == axes[0] for x in axes))
        return axes[0][0]

    def become(self, other: Any) -> None:
        self.node.target, self.node.args, self.node.kwargs = aten.alias.default, (other,), {}

    def changed(self, node: Any, change: Callable[[Any, _Pick], Any]) -> Any:
        """An expanded vector of indices stays one, which is far cheaper than an index for each element."""
        if op_of(node) == "expand" and node.args[0] in self.picks:
            made = self.emit(aten.expand.default, self.changed(node.args[0], change), self.shape(node))
        else:
            made = change(node, self.picks[node])
        self.picks[made] = self.picks[node]
        return made

    def filled(self, node: Any, value: Any) -> Any:
        def fill(x: Any, pick: _Pick) -> Any:
            mask = self.emit(aten.view.default, pick.keep, [-1] + [1] * (len(self.shape(x)) - pick.axis - 1))
            filler = self.emit(aten.full.default, [], value, dtype=_example(x).dtype)
            return self.emit(aten.where.self, mask, x, filler)

        return self.changed(node, fill) if node in self.picks else node

    def count(self, keep: Any) -> Any:
        return self.emit(aten.sum.dim_IntList, keep, [0])

    def common_keep(self, nodes: Sequence[Any]) -> Any:
        keeps = {self.picks[x].keep for x in nodes if x in self.picks}
        _expect(len(keeps) == 1)
        return keeps.pop()

    def flat(self, node: Any, axis: int, count: int) -> Any:
        shape = self.shape(node)
        merged = [*shape[:axis], math.prod(shape[axis:axis + count]), *shape[axis + count:]]
        return node if count == 1 else self.emit(aten.view.default, node, merged)

    def only_index(self, indices: Sequence[Any]) -> tuple[int, Any]:
        given = [(axis, x) for axis, x in enumerate(indices) if x is not None]
        _expect(len(given) == 1)
        return given[0]

    def narrowed(self, x: Any, axis: int, mask: Any) -> Any:
        """The mask picks among what an earlier one has picked."""
        _expect(len(self.shape(mask)) == 1 and self.picks.get(x) == (axis, self.common_keep([mask])))
        return self.emit(aten.logical_and.default, self.picks[x].keep, mask)

    def pick(self, x: Any, axis: int, mask: Any) -> None:
        count = len(self.shape(mask))
        keep = self.narrowed(x, axis, mask) if x in self.picks or mask in self.picks else self.flat(mask, 0, count)
        self.become(self.flat(x, axis, count))
        self.settle(self.node, keep)

    def read(self, x: Any, index: Any, axis: int) -> None:
        if index not in self.picks:
            _expect(self.picks[x].axis != axis % len(self.shape(x)) and op_of(self.node) != "gather")
        else:
            _expect(x not in self.picks)
            self.node.replace_input_with(index, self.filled(index, 0))
        self.settle(self.node, self.common_keep([x, index]))

    def write(self, x: Any, axis: int, index: Any, new: Any, adds: bool) -> None:
        """A dropped element adds nothing, or else goes to a spare row."""
        node, size = self.node, self.shape(x)[axis := axis % len(self.shape(x))]
        _expect(x not in self.picks and index in self.picks and size and len({x, index, new}) == 3)
        self.common_keep([index, new])
        if op_of(node) != "index_put":
            _expect(self.picks[index].axis == axis and (type(new) is not type(x) or self.picks.get(new)))
            _expect(new not in self.picks or self.picks[new].axis == axis)
        else:
            place = len(self.shape(new)) - len(self.shape(x)) + axis  # Of that axis among those of `new`.
            _expect(len(self.shape(index)) == 1)
            _expect(self.picks[new].axis == place if new in self.picks else place < 0 or self.shape(new)[place] == 1)
        if adds and new in self.picks:
            node.replace_input_with(index, self.filled(index, 0))
            node.replace_input_with(new, self.filled(new, -0.0 if _example(new).is_floating_point() else 0))
            return

        def checked(each: Any, _: _Pick) -> Any:
            rows = self.emit(aten.arange.start_step, 0, size, 1)
            if op_of(node) == "index_put":
                return self.emit(aten.index.Tensor, rows, [each])
            found = self.emit(aten.index_select.default, rows, 0, self.emit(aten.view.default, each, [-1]))
            return self.emit(aten.view.default, found, self.shape(each))

        widths = [0, 0] * (len(self.shape(x)) - axis - 1) + [0, 1]
        others = {x: self.emit(aten.constant_pad_nd.default, x, widths, 0)}
        others[index] = self.filled(self.changed(self.filled(index, 0), checked), size)
        written = self.emit(node.target, *map_arg(node.args, lambda each: others.get(each, each)), **node.kwargs)
        self.become(self.emit(aten.slice.Tensor, written, axis, 0, size))

    def put_back(self, x: Any, axis: int, mask: Any, new: Any) -> None:
        """As in `y[mask] = f(x[mask])`."""
        count, shape = len(self.shape(mask)), self.shape(x)
        keep, rest = self.flat(mask, 0, count), len(shape) - axis - count
        if x in self.picks or mask in self.picks:
            keep = self.narrowed(x, axis, mask)
        rank = len(self.shape(new))
        _expect(self.picks[new] == (rank - rest - 1, keep) if new in self.picks else not rank)
        lined_up = self.emit(aten.view.default, keep, [-1] + [1] * rest)
        chosen = self.emit(aten.where.self, lined_up, new, self.flat(x, axis, count))
        self.become(self.emit(aten.view.default, chosen, shape))
        if x in self.picks:
            self.settle(self.node, self.picks[x].keep)

    def join(self, parts: Sequence[Any], axis: int = 0) -> None:
        if axis % _example(self.node).ndim != self.open_axis(self.node):
            _expect(all(x in self.picks for x in parts))
            return self.settle(self.node, self.common_keep(parts))
        _expect(all(len(self.shape(x)) == _example(self.node).ndim for x in parts))
        wholes = (self.emit(aten.full.default, [self.shape(x)[axis]], True, dtype=torch.bool) for x in parts)
        keeps = [self.picks[x].keep if x in self.picks else whole for x, whole in zip(parts, wholes)]
        self.settle(self.node, self.emit(aten.cat.default, keeps))

    def reduce(self, x: Any) -> None:
        node, name, dtype = self.node, op_of(self.node), _example(x).dtype
        _expect(name in ("amax", "amin", "any", "max", "mean", "min", "sum") and len(_tensors(node)) == 1)
        count, neutral = self.count(self.picks[x].keep), 0.0
        if name.endswith(("max", "min")):
            _expect(dtype != torch.bool)
            self.emit(aten._assert_async.msg, count, f"{name}() of no elements")
            neutral = -math.inf if name.endswith("max") else math.inf
            if not dtype.is_floating_point:
                neutral = torch.iinfo(dtype).min if neutral < 0 else torch.iinfo(dtype).max
        node.replace_input_with(x, self.filled(x, neutral))
        if name == "mean":  # In doubles, since halves can't hold the count.
            _expect(dtype.is_floating_point and (length := self.shape(self.picks[x].keep)[0]))
            wide = self.emit(node.target, *node.args, dtype=torch.float64)
            share = self.emit(aten.div.Tensor, self.emit(aten._to_copy.default, count, dtype=torch.float64), length)
            self.become(self.emit(aten.div.Tensor, wide, share))

    def along_axes(self, x: Any) -> None:
        node, (axis, keep) = self.node, self.picks[x]
        given = {each.name: each.default_value for each in node.target._schema.arguments}
        given |= {each.name: value for each, value in arguments_of(node)}
        named = _pytree.tree_leaves([given.get("dim"), given.get("dims")])
        axes = [n % len(self.shape(x)) for n in named if n is not None]
        is_whole = op_of(node) == "slice" and not given["start"] and given["step"] == 1 and given["end"] in _ENDS
        if not is_whole and (axis in axes or not axes):
            return self.reduce(x)
        self.settle(node, keep)

    def reshape(self, x: Any) -> None:
        axis, new = self.open_axis(self.node), _example(self.node)
        before = math.prod(self.shape(x)[:self.picks[x].axis])
        _expect(_size(new, axis) == self.sizes[x] and math.prod(map(int, new.shape[:axis])) == before)
        self.settle(self.node, self.picks[x].keep)

    def each_by_itself(self, operands: Sequence[Any]) -> None:
        node, axis = self.node, self.open_axis(self.node)
        size, from_end = _size(_tensors(node)[0], axis), _tensors(node)[0].ndim - axis
        for x in (x for x in operands if x not in self.picks):
            _expect(len(self.shape(x)) < from_end or self.shape(x)[-from_end] == 1)
        if not any(x in self.picks for x in operands):  # Such as `ones(n)`, which fits any mask of that size.
            alike = [x for x, other in self.sizes.items() if other == size]
            return self.settle(node, self.common_keep(alike[-1:]))
        keep = self.common_keep(operands)
        if op_of(node) in _DIVISIONS and node.args[1] in self.picks:  # A dropped zero mustn't fail the run.
            node.update_arg(1, self.filled(node.args[1], 1))
        self.settle(node, keep)

    def enter(self) -> None:
        """A loop or branch may capture what is picked, but not carry or return it."""
        *others, captured = self.node.args
        inner = [x for x in _pytree.tree_leaves(others) if isinstance(x, torch.fx.Node)]
        _expect(self.picks.keys().isdisjoint(inner) and not any(map(_open_axes, _tensors(self.node))))
        keeps = list(dict.fromkeys(self.picks[x].keep for x in captured if x in self.picks))
        self.node.update_arg(len(others), type(captured)([*captured, *keeps]))
        bodies = (operator.attrgetter(x.target)(self.module) for x in inner if x.op == "get_attr")
        for body in (_Padding(x) for x in bodies if isinstance(x, torch.fx.GraphModule)):
            places = body.graph.find_nodes(op="placeholder")
            passed: dict[Any, Any] = {}
            for keep in reversed(keeps):
                with body.graph.inserting_after(places[-1]):
                    passed[keep] = body.graph.placeholder(f"keep_{len(passed)}")
                passed[keep].meta["val"] = _example(keep)
            for x, place in zip(reversed(captured), reversed(places)):
                if x in self.picks:
                    body.settle(place, passed[self.picks[x].keep])
            body.pad()

    def convert(self, operands: Sequence[Any]) -> None:
        node, name, arguments = self.node, op_of(self.node), self.node.args
        if node.target is operator.getitem:
            self.picks[node] = self.picks[arguments[0]]
            self.sizes[node], node.meta["val"] = self.sizes[arguments[0]], _example(arguments[0])[arguments[1]]
        elif name == "sym_size":
            _expect(self.picks[arguments[0]].axis == arguments[1] % len(self.shape(arguments[0])))
            node.target, node.args = aten._local_scalar_dense.default, (self.count(self.picks[arguments[0]].keep),)
        elif name in ("index", "index_put"):
            x, (axis, index) = arguments[0], self.only_index(arguments[1])
            index = self.firsts[index] if _is_mask(index) else index
            _expect(_is_mask(index) or _example(index).dtype.itemsize > 1)
            adds = name == "index_put" and any(arguments[3:])
            if name == "index":
                self.pick(x, axis, index) if _is_mask(index) else self.read(x, index, axis)
            elif _is_mask(index):
                _expect(not adds)
                self.put_back(x, axis, index, arguments[2])
            else:
                self.write(x, axis, index, arguments[2], adds)
        elif name in ("gather", "index_select", "embedding"):
            x, axis, index = (arguments[0], 0, arguments[1]) if name == "embedding" else arguments[:3]
            _expect(name != "gather" or self.picks.get(index, (None,))[0] == axis % len(self.shape(x)))
            self.read(x, index, axis)
        elif name in ("scatter", "scatter_add", "scatter_reduce"):
            x, axis, index, new = arguments[:4]
            self.write(x, axis, index, new, name == "scatter_add")
        elif name == "cat":
            self.join(*arguments)
        elif name == "view" and node.target is not aten.view.dtype:
            self.reshape(arguments[0])
        elif name in _ALONG_AXES and operands == [arguments[0]]:
            self.along_axes(arguments[0])
        elif name in _OF_ROWS:
            rows = arguments[_OF_ROWS[name]]
            inner = len(arguments[1]) if name == "native_layer_norm" else 1
            _expect([x for x in arguments if isinstance(x, torch.fx.Node) and x in self.picks] == [rows])
            _expect(self.picks[rows].axis < len(self.shape(rows)) - inner)
            _expect(inner > 1 or all(len(self.shape(x)) <= 2 for x in operands if x is not rows))
            _expect(name != "addmm" or len(self.shape(arguments[0])) < 2)
            self.settle(node, self.picks[rows].keep)
        else:
            _expect(name in _COPIES or torch.Tag.pointwise in getattr(node.target, "tags", ()))
            self.each_by_itself(operands)

    def pad(self) -> None:
        refused: set[Any] = set()
        for self.node in list(self.graph.nodes):
            node, operands = self.node, [x for x in self.node.all_input_nodes if _tensors(x)]
            self.note_first_like(node)
            is_picked = any(x in self.picks for x in operands)
            try:
                _expect(not any(x in refused and any(map(_open_axes, _tensors(x))) for x in operands))
                if node.op == "output":
                    for x in (x for x in operands if x in self.picks):
                        node.replace_input_with(x, result := self.emit(aten.alias.default, x))
                        result.meta[REFUSAL] = "a result or stored tensor whose shape depends on the data"
                elif str(node.target) in _LOOPS_AND_BRANCHES:
                    self.enter()
                elif node.op == "placeholder":
                    refused |= {node} - self.picks.keys()
                elif op_of(node) != "_assert_tensor_metadata" and (is_picked or any(map(_open_axes, _tensors(node)))):
                    self.convert(operands)
                    _expect(not any(map(_open_axes, _tensors(node))))
            except (Unsupported, GuardOnDataDependentSymNode):
                refused.add(node)
                if node.op == "call_function":
                    node.meta[REFUSAL] = f"{name_of(node)} of a tensor whose shape depends on the data"


def pad_picks(module: Any) -> None:
    if any(_open_axes(x) for inner in module.modules() for node in inner.graph.nodes for x in _tensors(node)):
        _Padding(module).pad()
