"""What XLA makes of a product or quotient with a constant, where its last bit decides a result."""

from typing import Any

import numpy as np

from .._dispatch import namespace as ls
from .._foreign.program import Op, Rule, Statement, Value
from .masks import is_rewritten

# JAX compiles these functions of its own, and one bit of their results decides between two bins or pixels.
_DRAW_EDGES = {"_linspace", "_resize"}


class Rewrites:
    """For one block's statements, as XLA doesn't look across a loop's or branch's edge."""

    def __init__(self, statements: list[Statement]) -> None:
        self.statements = statements
        self._scaled: dict[Value, tuple[Value, Any]] = {}  # Products, as an array and a constant factor.

    def of(self, equation: Any, inputs: list[Value], function: str | None, place: str) -> Value | None:
        """The result of a `mul` or `div`, if it is rewritten. `function` is the innermost of JAX's around it."""

        def product(*operands: Value) -> Value:
            self.statements.append(Op("mul", Rule(ls.multiply), operands, [output := Value()], place))
            return output

        result, types = equation.outvars[0].aval, [atom.aval for atom in equation.invars]
        if function not in _DRAW_EDGES or not is_rewritten(result.dtype) or any(x.dtype != result.dtype for x in types):
            return None
        is_product = equation.primitive.name == "mul"
        for side in (1, 0) if is_product else (1,):
            x, factor, shape = inputs[1 - side], inputs[side], types[side].shape
            if np.prod(shape) != 1:
                continue
            array, scale = self._scaled.get(x, (x, one := np.ones((), result.dtype)))
            if factor.data is not None and not shape:
                scale = np.asarray(scale * (factor.data if is_product else one / factor.data))
                self._scaled[scaled := product(array, Value(scale))] = array, scale
                return scaled
            if is_product and x in self._scaled:
                return product(array, product(factor, Value(scale)))
        return None
