"""A sparse matrix's entries: the vector that holds them, and the order in which the user sees them."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from .._array import Array, Operand, asarray
from .._in_place import expect_unchanged
from .._tracing import current_scope, current_trace


class Entries:
    """A matrix shares them with its transpose, so that `*=` on one is noticed in the other."""

    def __init__(self, values: Operand) -> None:
        self.constant = values if isinstance(values, np.ndarray) else None
        self._values = values
        self._array: Array | None = None if self.constant is not None else values
        self._scope = current_scope()

    def array(self) -> Array:
        """A constant may serve several traces."""
        trace = current_trace()
        if self._array is None or (self.constant is not None and self._array.trace is not trace):
            self._array = asarray(self._values)
            self._array.scope = self._scope
        self._array.expect_trace(trace)
        return self._array

    @property
    def is_written(self) -> bool:
        return self._array is not None and bool(self._array.writes)

    def expect_unchanged(self) -> None:
        if self._array is not None:
            expect_unchanged(self._array)


class Listing(NamedTuple):
    """How SciPy lists the entries of a matrix that is stored in compressed rows here.

    Nothing is traced for it until the program asks for the entries as a vector, so products never pay for it.
    """

    format: str = "csr"
    places: Callable[[], Array | None] = lambda: None  # Of each listed entry among the stored. `None` keeps the order.
    repeats: int = 0  # How many entries have been added to others of their cell.
    refusal: str = ""  # Why SciPy's order can't be known.
    conditions: tuple[Callable[[], None], ...] = ()  # Each checks something without which SciPy would have another.

    def given(self, *conditions: Callable[[], None]) -> "Listing":
        return self._replace(conditions=tuple(dict.fromkeys(self.conditions + conditions)))


class Gaps(NamedTuple):
    """Entries that are stored since shapes are static, but that SciPy has dropped: they cancelled, or were merged."""

    mask: Callable[[], Array]
    is_exact: bool  # Otherwise the mask has some of SciPy's own entries as well.

    def changed(self, change: Callable[[Array], Array]) -> "Gaps":
        return Gaps(lambda: change(self.mask()), self.is_exact)
