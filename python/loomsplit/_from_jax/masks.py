"""Products with floats that were bools. XLA makes selections of some, so that NaN times such a 0 is 0.

Which ones depends on all its other rewrites. The plain cases follow it, and the others fail a run where it matters.
"""

import contextlib
import enum
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import BFLOAT16, CODES, is_inexact
from .._dispatch import namespace as ls
from .._foreign.doubts import doubted
from .._foreign.program import Doubt, Op, Rule, Statement, Value
from .._symbolic.array import Array

_REARRANGING = {"broadcast_in_dim", "reshape", "squeeze", "transpose"}
_OF_MASK = Doubt(
    lambda product, mask: ls.isnan(product) & (mask == 0),
    "met NaN or an infinity under a mask, which JAX may or may not turn into 0; use jnp.where",
)


class _Use(enum.Enum):
    SELECTS = enum.auto()
    MULTIPLIES = enum.auto()
    EITHER = enum.auto()


class _Mask(NamedTuple):
    use: _Use
    dtype: Any  # That the bools were cast to.
    block: list[Statement]
    is_moved: bool = False  # XLA sees through that if the other factor is rearranged alike.


def _masked(x: Array, mask: Array) -> Array:
    return ls.where(mask != 0, x, 0)


def is_rewritten(dtype: Any) -> bool:
    return dtype in CODES and is_inexact(dtype) and dtype != BFLOAT16


def _does_nothing(equation: Any, inputs: list[Value]) -> bool:
    if (kind := equation.primitive.name) == "convert_element_type":
        return bool(equation.invars[0].aval.dtype == equation.outvars[0].aval.dtype)
    return kind == "mul" and any(np.array_equal(x.data, 1) for x in inputs)


class Masks:
    """For a whole program."""

    def __init__(self) -> None:
        self.passed: set[Value] = set()  # To a function, loop or branch, which XLA may or may not inline in time.
        self._masks: dict[Value, _Mask] = {}
        self._constants: set[Value] = set()  # Those that are computed, which XLA may or may not do beforehand.
        self._counted: set[Value] = set()  # Those of them that come from `iota` and scalars, which it leaves.
        self._spread: set[Value] = set()  # It may compute these before they are broadcast.
        self._moves: dict[Value, object] = {}  # How each was rearranged, or None if that was more than once.
        self._scanned: set[Value] = set()

    def _is_constant(self, value: Value) -> bool:
        return (value.data is not None or value in self._constants) and value not in self._scanned

    def _cast(self, bools: Value, dtype: Any, block: list[Statement]) -> _Mask:
        if self._is_constant(bools) and bools not in self._counted:
            return _Mask(_Use.EITHER if bools.data is None or bools in self.passed else _Use.MULTIPLIES, dtype, block)
        return _Mask(_Use.EITHER if bools in self._spread else _Use.SELECTS, dtype, block)

    @contextlib.contextmanager
    def in_scan(self, operands: list[Value]) -> Iterator[None]:
        """Within it, XLA doesn't know which of them are constants."""
        outer, self._scanned = self._scanned, self._scanned.union(operands)
        yield
        self._scanned = outer

    def behind_barrier(self, value: Value, block: list[Statement], place: str) -> Value:
        if value in self._masks or getattr(value.data, "dtype", None) == bool:
            block.append(Op("barrier", Rule(lambda x: x), [value], [value := Value()], place))
        return value

    def note(self, equation: Any, inputs: list[Value], outputs: list[Value], block: list[Statement]) -> None:
        kind, varying = equation.primitive.name, {x for x in inputs if not self._is_constant(x)}
        arrays = {x for x, atom in zip(inputs, equation.invars) if getattr(atom.aval, "shape", ())}
        spreads = kind == "broadcast_in_dim" and equation.outvars[0].aval.size > equation.invars[0].aval.size
        if not varying:
            self._constants.update(outputs)
            self._counted.update(outputs if kind == "iota" or (arrays and arrays <= self._counted) else ())
        if spreads or (arrays and arrays <= self._spread) or (kind in ("and", "or") and set(inputs) - arrays - varying):
            self._spread.update(outputs)
        if kind in _REARRANGING:
            move = kind, equation.invars[0].aval.shape, equation.params
            self._moves[outputs[0]] = None if inputs[0] in self._moves else move
        if kind == "convert_element_type" and equation.invars[0].aval.dtype == bool:
            if (cast := self._cast(inputs[0], equation.outvars[0].aval.dtype, block)).use is not _Use.MULTIPLIES:
                self._masks[outputs[0]] = cast
            return
        for side, x in enumerate(inputs):  # With only constants beside a mask, XLA may find that nothing is done to it.
            if (mask := self._masks.get(x)) and varying <= {x} and outputs and (kind, side) != ("sub", 1):
                if spreads:
                    mask = mask._replace(use=_Use.MULTIPLIES)
                elif kind in _REARRANGING:
                    mask = mask._replace(is_moved=True)
                elif not _does_nothing(equation, inputs):
                    mask = mask._replace(use=_Use.EITHER)
                self._masks.update(dict.fromkeys(outputs, mask))

    def after_scatter(
        self, equation: Any, inputs: list[Value], products: list[Value], block: list[Statement], place: str
    ) -> list[Value]:
        """XLA may make a `mul` of one that multiplies the whole array."""
        result = equation.outvars[0].aval
        if is_rewritten(result.dtype) and equation.invars[2].aval.size == result.size:
            for factor in filter(self._masks.__contains__, inputs[::2]):
                block.append(Op("mask", Rule(lambda x: x.reshape(result.shape)), [factor], [mask := Value()], place))
                products = doubted(Op("mul", None, [mask], products, place), _OF_MASK, block)
        return products

    def after(self, equation: Any, inputs: list[Value], product: Value, block: list[Statement], place: str) -> Value:
        """For a `mul`, and a `dot_general`, which is one to XLA if it sums nothing."""
        (summed, _), batches = equation.params.get("dimension_numbers", [((), ())] * 2)
        result, is_dot = equation.outvars[0].aval, equation.primitive.name != "mul"
        if summed or not is_rewritten(result.dtype):
            return product
        plain = product
        for factor, other, atom, axes in zip(inputs, inputs[::-1], equation.invars, batches):
            mask = self._cast(factor, result.dtype, block) if atom.aval.dtype == bool else self._masks.get(factor)
            is_whole = atom.aval.ndim == result.ndim if is_dot else atom.aval.size == result.size
            if not mask or mask.dtype != result.dtype:
                continue
            if (mask.use is _Use.MULTIPLIES or not is_whole) and (is_dot or other not in self._spread):
                continue
            if is_dot:
                order = {"axes": [*axes, *(axis for axis in range(result.ndim) if axis not in axes)]}
                block.append(Op("mask", Rule(ls.transpose), [factor], [factor := Value()], place, order))
            is_aligned = not mask.is_moved or ((move := self._moves.get(factor)) and move == self._moves.get(other))
            if mask.use is _Use.SELECTS and is_whole and is_aligned and mask.block is block:
                kept = product if is_dot or product is not plain else other  # A complex 1 would spoil an infinity.
                block.append(Op("mul", Rule(_masked), [kept, factor], [product := Value()], place))
            else:
                (product,) = doubted(Op("mul", None, [factor], [product], place), _OF_MASK, block)
        return product
