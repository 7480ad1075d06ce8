"""What a Krylov method is given, and what it gives back. `_restarts.py` runs its cycles."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

from .._base.dtypes import real_dtype
from .._operations.shapes import ones, zeros
from .._program.control import while_loop
from .._symbolic.array import Array
from ._operators import Map
from ._trail import Trail


class Progress(NamedTuple):
    iterations: Array
    squared_residual: Array  # As the method's recurrence has it.
    is_stuck: Array  # It has met a zero that it would divide by.
    trail: Trail


# Gives the next state, its squared residual, and whether it is stuck.
Step: TypeAlias = Callable[[Any, Trail], tuple[Any, Array, Array]]


class Cycle(NamedTuple):
    """A method's task: to solve `A @ x = r` from zero.

    `r` has length 1, and `A` and `M` are scaled to keep it near that, so that products of two vectors stay in range.
    """

    A: Map
    M: Map
    has_preconditioner: bool
    r: Array
    goal: Array
    iterations: Array  # Of earlier cycles.
    limit: Array
    setbacks: Array  # How many of the last cycles gained nothing.
    whole_weight: Array  # Of the trail that it retraces, or else infinite.
    name: str
    report: Callable[[Array], None]

    def iterate(self, step: Step, state: Any) -> tuple[Any, Progress]:
        def goes_on(both: tuple[Any, Progress]) -> Array:
            iterations, squared_residual, is_stuck, trail = both[1]
            is_lost = is_stuck | trail.has_passed(self.goal)
            return (squared_residual > self.goal * self.goal) & (iterations < self.limit) & ~is_lost

        def body(both: tuple[Any, Progress]) -> tuple[Any, Progress]:
            trail = both[1].trail
            state, squared_residual, is_stuck = step(both[0], trail)
            self.report(squared_residual)
            return state, Progress(both[1].iterations + 1, squared_residual, is_stuck, trail.after(squared_residual))

        start = Progress(self.iterations, ones((), real_dtype(self.r.dtype)), zeros((), bool), Trail.start())
        state, progress = while_loop(goes_on, body, (state, start), name=self.name)
        return state, progress

    def share(self, trail: Trail) -> Array:
        """Of the next step, for `x`. It is exactly 1 unless the cycle retraces a trail."""
        return (1 - trail.weight / self.whole_weight).astype(real_dtype(self.r.dtype))

    def zero(self) -> Array:
        return zeros((), real_dtype(self.r.dtype))

    def preconditioned(self, vector: Array) -> Array | None:
        """For a state, where without a preconditioner it would be a second copy."""
        return self.M(vector) if self.has_preconditioner else None


Method: TypeAlias = Callable[[Cycle], tuple[Array, Progress]]


class Stage(NamedTuple):
    """A method, and how its cycles are judged. Where one stalls, the solver's next takes over."""

    method: Method
    may_drift: bool = False  # It hands over once it has taken far more iterations than exact arithmetic would.
    may_stall: bool = False  # It hands over where it gains next to nothing.
    needs_linear_m: bool = False  # It hands over once a cycle's result isn't what its recurrence promised.
    may_stray: bool = False  # Its trail is retraced if it does.
    is_erratic: bool = False  # Its residual rises and falls, and it outlives breakdowns.
    lowers_error: bool = False  # Its last iterate is its best, even if the residual has risen.
    is_from_left: bool = False  # It lowers `M(r)`, and not `r`.
