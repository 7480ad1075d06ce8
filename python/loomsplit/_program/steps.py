"""Reading what has been traced, and tracing it again."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from .. import _core
from .._base.dtypes import DTYPES, ArrayType
from .._base.tracing import Trace, current_trace, device, user_place
from .._nests.nest import leaves, rebuild
from .._operations.shapes import zeros
from .._symbolic.array import Array, add_node, asarray, from_parts, node_of, parts


class Region(NamedTuple):
    steps: list[Step]
    results: list[int]


class Loop(NamedTuple):
    name: str
    window: int
    params: list[int]
    structure: str


class Step(NamedTuple):
    """A node of a graph. A loop or branch has its results as its `values`."""

    op: str
    operands: list[int]
    attrs: list[int]
    values: list[int]
    type: ArrayType
    device: int
    source: str
    text: str = ""  # A check's message, or a logged value's name.
    regions: tuple[Region, ...] = ()  # A condition and a body, or the arms for false and for true.
    loop: Loop = Loop("", 0, [], "")


def type_at(graph: _core.Graph, node: int) -> ArrayType:
    code, shape = graph.node(node)[3]
    return ArrayType(shape, DTYPES[code])


def read_region(graph: _core.Graph, region: int) -> Region:
    """Without its inputs, constants and params."""
    steps: list[Step] = []
    nodes, results = graph.region(region)
    for node in nodes:
        op, operands, attrs, (code, shape), pin, source = graph.node(node)
        step = Step(op, operands, attrs, [node], ArrayType(shape, DTYPES[code]), pin, source)
        if op == "result":
            steps[-1].values.append(node)
        elif op == "loop":
            name, window, params, condition, body, structure = graph.loop(attrs[0])
            regions = read_region(graph, condition), read_region(graph, body)
            steps.append(step._replace(values=[], regions=regions, loop=Loop(name, window, params, structure)))
        elif op == "branch":
            steps.append(step._replace(values=[], regions=tuple(read_region(graph, x) for x in graph.arms(attrs[0]))))
        elif op in ("check", "emit"):
            steps.append(step._replace(text=graph.string(attrs[0])))
        elif op not in ("input", "constant", "param"):
            steps.append(step)
    return Region(steps, results)


def nodes_of(arrays: Iterable[Array]) -> list[int]:
    return [node_of(array, current_trace()) for array in arrays]


def arrays_at(nodes: Iterable[int], trace: Trace | None = None) -> list[Array]:
    trace = trace or current_trace()
    types = [(node, type_at(trace.builder.graph(), node)) for node in nodes]
    return [Array(trace, node, dtype, shape) for node, (shape, dtype) in types]


def real_parts(arrays: Iterable[Array]) -> list[Array]:
    return [part for x in arrays for part in (parts(x) if x.dtype.kind == "c" else [x])]


def joined_parts(like: Iterable[Array], found: Iterator[Array]) -> list[Array]:
    return [from_parts(next(found), next(found)) if x.dtype.kind == "c" else next(found).copy() for x in like]


class Recording:
    """What a function does with one row of each of some arrays. None of it stays in the graph.

    Its steps may read any value that its caller could.
    """

    def __init__(self, function: Callable[[list[Array]], Any], arrays: Sequence[Array]) -> None:
        trace, self.arrays = current_trace(), real_parts(arrays)
        rows = nodes_of(zeros(x.shape[1:], x.dtype) for x in self.arrays)
        self.params = trace.here().begin_loop(rows, "recording", 1)
        try:
            with trace.inner_scope():
                self.nest = function(joined_parts(arrays, iter(arrays_at(self.params))))
                self._leaves = [asarray(leaf) for _, leaf in leaves(self.nest, self.nest, "result")]
                results = nodes_of(real_parts(self._leaves))
            graph = trace.builder.graph()
            self.region = Region(read_region(graph, graph.loop(graph.node(self.params[0])[2][0])[3]).steps, results)
        finally:
            trace.builder.abandon()

    def by_part(self, by_leaf: Iterable[Any]) -> list[Any]:
        """A complex leaf of the function's nest is two of the region's results."""
        return [item for leaf, item in zip(self._leaves, by_leaf) for _ in range(2 if leaf.dtype.kind == "c" else 1)]

    def result(self, found: Iterable[Array]) -> Any:
        """The function's nest, given an array for each of the region's results."""
        return rebuild(self.nest, joined_parts(self._leaves, iter(found)))


class Values(dict[int, Array]):
    """By their nodes in what is being read."""

    def __init__(self, from_outside: Callable[[int], Array]) -> None:
        self._from_outside = from_outside

    def __missing__(self, node: int) -> Array:
        return self.setdefault(node, self._from_outside(node))


class Replay:
    """Adds steps to the trace in progress, with their own lines and devices."""

    def __init__(self, from_outside: Callable[[int], Array]) -> None:
        self.trace, self.values = current_trace(), Values(from_outside)

    def __call__(self, region: Region, params: Iterable[int], arguments: Iterable[Array]) -> list[Array]:
        try:
            return self.run(region, params, arguments)
        finally:
            self.trace.here().set_source(user_place())

    def run(self, region: Region, params: Iterable[int] = (), arguments: Iterable[Array] = ()) -> list[Array]:
        self.values.update(zip(params, arguments))
        for step in region.steps:
            with device(step.device) if step.device >= 0 else contextlib.nullcontext():
                self.builder_at(step)
                add = {"loop": self.loop, "branch": self.branch}.get(step.op, self.operation)
                self.values.update(zip(step.values, add(step, [self.values[node] for node in step.operands])))
        return [self.values[node] for node in region.results]

    def builder_at(self, step: Step) -> _core.Builder:
        builder = self.trace.here()
        builder.set_source(step.source)
        return builder

    def operation(self, step: Step, operands: list[Array]) -> list[Array]:
        if step.op == "check":
            self.trace.check(nodes_of(operands)[0], step.text)
        elif step.op == "emit":
            builder = self.trace.builder
            (builder.save if len(step.attrs) > 1 else builder.emit)(step.text, nodes_of(operands)[0])
        else:
            return [add_node(step.op, operands, step.attrs)]
        return []

    def passed(self, region: Region, targets: Sequence[int]) -> list[Array]:
        """Runs a region whose results go to these values."""
        return self.run(region)

    def begin_loop(self, step: Step, initial: list[Array]) -> list[Array]:
        params = self.builder_at(step).begin_loop(nodes_of(initial), step.loop.name, step.loop.window)
        self.trace.builder.describe_state(step.loop.structure)
        return arrays_at(params)

    def loop(self, step: Step, initial: list[Array]) -> list[Array]:
        condition, body = step.regions
        predicate = self.run(condition, step.loop.params, self.begin_loop(step, initial))
        self.trace.builder.begin_body(nodes_of(predicate)[0])
        following = nodes_of(self.passed(body, step.loop.params))
        return arrays_at(self.builder_at(step).end_loop(following))

    def branch(self, step: Step, predicate: list[Array]) -> list[Array]:
        self.trace.builder.begin_branch(nodes_of(predicate)[0])
        self.trace.builder.begin_else(nodes_of(self.passed(step.regions[1], step.values)))
        if_false = nodes_of(self.passed(step.regions[0], step.values))
        return arrays_at(self.builder_at(step).end_branch(if_false))
