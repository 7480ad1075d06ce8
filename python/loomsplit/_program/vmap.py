"""`ls.vmap`. The function is traced for one member of the batch, and those steps are traced again for all."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .._base.arguments import integer
from .._base.scipy import is_sparse
from .._composed.movement import moveaxis
from .._nests.nest import children, leaves, rebuild
from .._operations.elementwise import where
from .._operations.shapes import broadcast_to, zeros
from .._symbolic.array import Array, add_node, asarray
from ..errors import Invalid, InvalidType
from . import maps
from .batching import Call, batched, batched_last
from .control import cond
from .steps import Recording, Region, Replay, Step, arrays_at, nodes_of, real_parts

# The first of the integer operands that can make the operation fail. Zeros there can't.
_FIRST_RISKY = {"pow": 1, "ravel_index": 0, "take": 1, "take_along_axis": 1}


def _mark(region: Region, varying: set[int]) -> None:
    """Adds the values that differ between the members which get to compute them."""

    def follow(sources: Sequence[int], targets: Sequence[int]) -> bool:
        new = {target for source, target in zip(sources, targets) if source in varying} - varying
        varying.update(new)
        return bool(new)

    for step in region.steps:
        deciding = step.operands
        if step.op == "loop":
            (condition, body), params = step.regions, step.loop.params
            follow(step.operands, params)
            _mark(body, varying)
            while follow(body.results, params):
                _mark(body, varying)
            _mark(condition, varying)
            follow(params, step.values)
            deciding = condition.results
        for arm in step.regions if step.op == "branch" else ():
            _mark(arm, varying)
            follow(arm.results, step.values)
        if not varying.isdisjoint(deciding):
            varying.update(step.values)


class _Batch(Replay):
    """All members take every step that any needs. Those that don't need it can't fail or prolong it."""

    AXIS = 0

    def __init__(self, recording: Recording, size: int) -> None:
        super().__init__(lambda node: arrays_at([node])[0])
        self.size, self.varying = size, set(recording.params)
        self.active: Array | None = None
        _mark(recording.region, self.varying)

    def spread(self, node: int, array: Array) -> Array:
        if node in self.varying:
            return array
        if self.AXIS == 0:
            return broadcast_to(array, (self.size, *array.shape))
        return broadcast_to(array[..., None], (*array.shape, self.size))

    def _by_member(self, mask: Array, x: Array, otherwise: Any) -> Array:
        return where(mask.reshape(len(mask), *[1] * (x.ndim - 1)) if self.AXIS == 0 else mask, x, otherwise)

    def _fitted(self, nodes: Sequence[int], arrays: Sequence[Array], targets: Sequence[int]) -> list[Array]:
        return [self.spread(node, x) if to in self.varying else x for node, x, to in zip(nodes, arrays, targets)]

    def passed(self, region: Region, targets: Sequence[int]) -> list[Array]:
        return self._fitted(region.results, self.run(region), targets)

    @contextlib.contextmanager
    def _only(self, active: Array) -> Iterator[None]:
        outer, self.active = self.active, active
        yield
        self.active = outer

    def _among_active(self, mask: Array) -> Array:
        return mask if self.active is None else mask & self.active

    def operation(self, step: Step, operands: list[Array]) -> list[Array]:
        is_batched = [node in self.varying for node in step.operands]
        if self.active is not None and step.op == "check" and is_batched[0]:
            operands = [self._by_member(self.active, operands[0], True)]
        if step.op in ("check", "emit") or not any(is_batched):
            return super().operation(step, operands)
        for k in range(_FIRST_RISKY.get(step.op, len(operands)), len(operands)):
            if self.active is not None and is_batched[k] and operands[k].dtype.kind == "i":
                operands[k] = self._by_member(self.active, operands[k], 0)
        return [self._for_all(step, operands, is_batched)]

    def _for_all(self, step: Step, operands: Sequence[Array], is_batched: Sequence[bool]) -> Array:
        result = batched(Call(step.op, operands, is_batched, step.attrs, (self.size, *step.type.shape)))
        return self._one_by_one(step, operands, is_batched) if result is None else result

    def _one_by_one(self, step: Step, operands: Sequence[Array], is_batched: Sequence[bool]) -> Array:
        def of_member(own: dict[int, Array], is_active: Array | None) -> Any:
            def compute() -> Array:
                return add_node(step.op, [own.get(k, x) for k, x in enumerate(operands)], step.attrs)

            return compute() if is_active is None else cond(is_active, compute, lambda: zeros(*step.type))

        return asarray(maps.map(of_member, {k: x for k, x in enumerate(operands) if is_batched[k]}, self.active))

    def begin_loop(self, step: Step, initial: list[Array]) -> list[Array]:
        if '"orders":' in step.loop.structure:  # Those are for one matrix's entries.
            step = step._replace(loop=step.loop._replace(structure=""))
        return super().begin_loop(step, initial)

    def loop(self, step: Step, initial: list[Array]) -> list[Array]:
        (condition, body), params = step.regions, step.loop.params
        initial = self._fitted(step.operands, initial, params)
        if condition.results[0] not in self.varying:
            return super().loop(step, initial)
        # A value that is the same for all who go on, such as a counter, stays single. A copy notes where each stopped.
        single = [k for k, param in enumerate(params) if param not in self.varying]

        def carried(state: list[Array]) -> list[Array]:
            going = self._among_active(self.run(condition, params, state)[0])
            return [*state, *(self.spread(params[k], state[k]) for k in single), going]

        *old, going = self.begin_loop(step, carried(initial))
        self.trace.builder.begin_body(nodes_of([going.any()])[0])
        with self._only(going):
            self.values.update(zip(params, old))
            *new, still_going = carried(self.passed(body, params))
        kept = [x if k in single else self._by_member(going, x, old[k]) for k, x in enumerate(new)]
        results = arrays_at(self.builder_at(step).end_loop(nodes_of([*kept, still_going])))
        return [results[len(params) + single.index(k) if k in single else k] for k in range(len(params))]

    def branch(self, step: Step, predicate: list[Array]) -> list[Array]:
        if step.operands[0] not in self.varying:
            return super().branch(step, predicate)

        def taken(arm: Region, mask: Array) -> list[Array]:
            self.trace.builder.begin_branch(nodes_of([mask.any()])[0])
            with self._only(mask):
                results = list(map(self.spread, arm.results, self.run(arm)))
            self.trace.builder.begin_else(nodes_of(results))
            return arrays_at(self.builder_at(step).end_branch(nodes_of(zeros(x.shape, x.dtype) for x in results)))

        if_true = taken(step.regions[1], self._among_active(predicate[0]))
        if_false = taken(step.regions[0], self._among_active(~predicate[0]))
        return [self._by_member(predicate[0], *pair) for pair in zip(if_true, if_false)]


class _BatchOfColumns(_Batch):
    AXIS = -1

    def operation(self, step: Step, operands: list[Array]) -> list[Array]:
        if step.op == "emit" and step.operands[0] in self.varying:
            operands = [moveaxis(operands[0], -1, 0)]
        return super().operation(step, operands)

    def _for_all(self, step: Step, operands: Sequence[Array], is_batched: Sequence[bool]) -> Array:
        result = batched_last(Call(step.op, operands, is_batched, step.attrs, (*step.type.shape, self.size)))
        if result is not None:
            return result
        in_front = [moveaxis(x, -1, 0) if moves else x for x, moves in zip(operands, is_batched)]
        return moveaxis(super()._for_all(step, in_front, is_batched), 0, -1)


def _axes_of_leaves(axes: Any, nest: Any, what: str) -> list[int | None]:
    """`axes` is the top of the nest."""
    if axes is None or (given := children(axes)) is None:
        return [None if axes is None else integer(axes, what) for _ in leaves(nest, nest, what)]
    items = children(nest)
    if isinstance(axes, tuple | list) and isinstance(nest, tuple | list) and len(axes) == len(nest):
        given = dict(zip(items or (), axes))
    if items is None or given.keys() != items.keys():
        raise Invalid(f"{what} must be an integer, None, or a nest like the values', but has {axes!r}")
    return [axis for key, item in items.items() for axis in _axes_of_leaves(given[key], item, what)]


def _mapped(leaf: Any, axis: int) -> Array:
    if is_sparse(leaf):
        raise InvalidType("vmap can't map a sparse matrix; map its data, and use A.with_data(values) inside")
    return moveaxis(leaf, axis, 0)


def vmap(fn: Callable[..., Any], in_axes: Any = 0, out_axes: Any = 0) -> Callable[..., Any]:
    """As `jax.vmap`: `fn` for each index of the `in_axes` of its arguments, by operations on whole arrays.

    `None` stands for an argument that all share. Keyword arguments are mapped along their first axis.
    """

    @functools.wraps(fn, updated=())
    def mapped(*args: Any, **options: Any) -> Any:
        nest = args, options
        given = [leaf for _, leaf in leaves(nest, nest, "arguments")]
        axes = _axes_of_leaves((in_axes, 0), nest, "in_axes")
        arrays = [_mapped(leaf, axis) for leaf, axis in zip(given, axes) if axis is not None]
        size = maps.common_length("vmap", arrays)

        def of_member(rows: list[Array]) -> Any:
            own = iter(rows)
            args, options = rebuild(nest, [leaf if axis is None else next(own) for leaf, axis in zip(given, axes)])
            return fn(*args, **options)

        recording = Recording(of_member, arrays)
        batch, nodes = _Batch(recording, size), recording.region.results
        found = batch(recording.region, recording.params, recording.arrays)
        placed, wanted = [], recording.by_part(_axes_of_leaves(out_axes, recording.nest, "out_axes"))
        for node, x, axis in zip(nodes, found, wanted):
            if axis is None and node in batch.varying:
                raise Invalid("out_axes is None for a result that depends on a mapped argument")
            placed.append(x if axis is None else moveaxis(batch.spread(node, x), 0, axis))
        return recording.result(placed)

    return mapped


def map_columns(fn: Callable[[list[Array]], Any], arrays: Sequence[Array]) -> Any:
    """As `vmap` along the last axes. All values keep the batch there, so no sparse product transposes them."""
    recording = Recording(fn, [moveaxis(x, -1, 0) for x in arrays])
    batch = _BatchOfColumns(recording, arrays[0].shape[-1])
    found = batch(recording.region, recording.params, real_parts(arrays))
    return recording.result(map(batch.spread, recording.region.results, found))
