"""How a cycle that goes astray gets back to its best `x`, though its iterations keep only scalars for that.

The mean of the iterates, each weighted by 1 over its squared residual, has about the least residual that they allow
(Zhou and Walker's smoothing). Once the weights' total is known, the cycle is run again. It repeats itself bit for bit,
but adds to `x` only the share of each step that the later iterates have in that mean. See journal/hard-systems.md.
"""

from __future__ import annotations

from typing import NamedTuple

from .._base.dtypes import FLOAT64, INT64
from .._operations.elementwise import where
from .._operations.shapes import ones, zeros
from .._symbolic.array import Array

FAR = 1e4  # A sound solve's residual seldom rises by so much.


class Trail(NamedTuple):
    """A cycle's iterates, up to the first that strays."""

    weight: Array  # 1 over the squared residual that their mean promises.
    steps: Array
    has_strayed: Array

    @staticmethod
    def start() -> Trail:
        return Trail(ones((), FLOAT64), zeros((), INT64), zeros((), bool))

    def after(self, squared_residual: Array) -> Trail:
        squared = squared_residual.astype(FLOAT64)
        strays = self.has_strayed | ~(squared * self.weight < FAR * FAR)
        return Trail(where(strays, self.weight, self.weight + 1 / squared), self.steps + ~strays, strays)

    def has_passed(self, goal: Array) -> Array:
        """Whether the goal lies behind, as where a singular system is nearly consistent."""
        return self.has_strayed & (self.weight * (goal * goal) >= 1)
