"""What XLA makes of a product or quotient, where that changes more than the last bits of a result."""

from collections.abc import Callable
from typing import Any

import numpy as np

from .._base.dtypes import BFLOAT16, CODES, is_inexact
from .._dispatch import namespace as ls
from .._foreign.program import Op, Rule, Statement, Value
from .._symbolic.array import Array

# JAX compiles these functions of its own, and one bit of their results decides between two bins or pixels.
_DRAW_EDGES = {"_linspace", "_resize"}
_KEEP_MASKS = {"reshape", "squeeze", "transpose"}


def _masked(x: Array, mask: Array) -> Array:
    return ls.where(mask != 0, x, 0)


def _selects_in(dtype: Any) -> bool:
    return dtype in CODES and is_inexact(dtype) and dtype != BFLOAT16


class Rewrites:
    """For one block's statements, as XLA doesn't look across a loop's or branch's edge."""

    def __init__(self, statements: list[Statement]) -> None:
        self.statements = statements
        self._masks: set[Value] = set()  # Floats that were bools.
        self._scaled: dict[Value, tuple[Value, Any]] = {}  # Products, as an array and a constant factor.

    def note(self, equation: Any, inputs: list[Value], outputs: list[Value]) -> None:
        kind = equation.primitive.name
        is_new = kind == "convert_element_type" and equation.invars[0].aval.dtype == bool
        if is_new or (kind in _KEEP_MASKS and inputs[0] in self._masks):
            self._masks.add(outputs[0])

    def after_product(self, equation: Any, inputs: list[Value], product: Value, place: str) -> Value:
        """A `dot_general` that sums nothing is a plain product to XLA."""
        (summed, _), batches = equation.params["dimension_numbers"]
        result = equation.outvars[0].aval
        for mask, atom, axes in zip(inputs, equation.invars, batches):
            is_mask = atom.aval.dtype == bool or mask in self._masks
            if is_mask and not summed and atom.aval.ndim == result.ndim and _selects_in(result.dtype):
                order = {"axes": [*axes, *(axis for axis in range(result.ndim) if axis not in axes)]}
                self.statements.append(Op("mask", Rule(ls.transpose), [mask], [turned := Value()], place, order))
                self.statements.append(Op("mul", Rule(_masked), [product, turned], [product := Value()], place))
        return product

    def of(self, equation: Any, inputs: list[Value], function: str | None, place: str) -> Value | None:
        """The result of a `mul` or `div`, if it is rewritten. `function` is the innermost of JAX's around it."""

        def add(rule: Callable[..., Array], *operands: Value) -> Value:
            self.statements.append(Op("mul", Rule(rule), operands, [output := Value()], place))
            return output

        result, types = equation.outvars[0].aval, [atom.aval for atom in equation.invars]
        if not _selects_in(result.dtype) or any(x.dtype != result.dtype for x in types):
            return None
        is_product = equation.primitive.name == "mul"
        for side in (1, 0) if is_product else (1,):
            x, factor, shape = inputs[1 - side], inputs[side], types[side].shape
            if is_product and factor in self._masks and shape == result.shape:
                return add(_masked, x, factor)
            if function not in _DRAW_EDGES or np.prod(shape) != 1:
                continue
            array, scale = self._scaled.get(x, (x, one := np.ones((), result.dtype)))
            if factor.data is not None and not shape:
                scale = np.asarray(scale * (factor.data if is_product else one / factor.data))
                self._scaled[scaled := add(ls.multiply, array, Value(scale))] = array, scale
                return scaled
            if is_product and x in self._scaled:
                return add(ls.multiply, array, add(ls.multiply, factor, Value(scale)))
        return None
