"""A sparse matrix's entries: the vector that holds them, and the order in which the user sees them."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from .._base.tracing import current_scope, current_trace
from .._symbolic.array import Array, Operand, asarray, hoisted
from .._symbolic.in_place import expect_unchanged
from .origin import Origin, format_of_dia

# Expects what SciPy's count of the entries goes by, and if it is given `True`, what their order does.
Tie: TypeAlias = Callable[[bool], None]


def derived(function: Callable[..., Array], *operands: Operand) -> Array:
    """It is computed when its operands change, and not in the loops that only use it."""
    return hoisted(lambda: function(*operands), *(x for x in operands if isinstance(x, Array)))


@dataclass(frozen=True)
class RowTie:
    """A tie on the order within the rows of what SciPy has as a CSR matrix. Its `tocsr` leaves those alone."""

    tie: Tie

    def __call__(self, in_order: bool) -> None:
        self.tie(in_order)


class Entries:
    """A matrix shares them with its transpose, so that `*=` on one is noticed in the other."""

    def __init__(self, values: Operand) -> None:
        self.constant = values if isinstance(values, np.ndarray) else None
        self._values = values
        self._array: Array | None = None if self.constant is not None else values
        self._scope = current_scope()
        self.ties: tuple[Tie, ...] = ()  # For where SciPy has since sorted and merged them in place.
        self.doubts: list[Callable[[], None]] = []  # Each use excludes the formats in which SciPy has changed them.

    def array(self) -> Array:
        """A constant may serve several traces."""
        trace = current_trace()
        if self._array is None or (self.constant is not None and self._array.trace is not trace):
            self._array = asarray(self._values)
            self._array.scope = self._scope
        self._array.expect_trace(trace)
        for exclude in self.doubts:
            exclude()
        return self._array

    def shared_if(self, origin: Origin, format: str, other: "Entries") -> None:
        """In that format, SciPy would change both where the program changes one."""
        self.doubts.append(lambda: origin.exclude(*[format] * other.is_written))
        other.doubts.append(lambda: origin.exclude(*[format] * self.is_written))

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
    ties: tuple[Tie, ...] = ()  # Unlike the conditions, they no longer matter once the entries are put in a new order.
    kind: str = ""  # SciPy's format, unless that is CSR or CSC.
    origin: Origin | None = None  # For as long as the matrix has the format of one that the program was given.
    is_merged: bool = False  # SciPy has added up the origin's repeats.
    truncators: tuple[tuple[Origin, str], ...] = ()  # If one has its format, so has this, and keeps its dtype.
    may_be_emptied: bool = False  # It is a LIL matrix times a number, which may be 0.

    @staticmethod
    def of(origin: Origin, format: str, places: Callable[[], Array | None], repeats: int) -> "Listing":
        kind = "" if origin.format in ("csr", "csc") else origin.format
        truncators = (origin, "lil"), (origin, "dok")
        return Listing(format, places, repeats, kind=kind, origin=origin, truncators=truncators)

    def only_as_dok(self) -> "Listing":
        """After an operation that compresses a LIL matrix."""
        return self._replace(truncators=tuple(pair for pair in self.truncators if pair[1] == "dok"))

    def truncators_of_sum(self, other: "Listing") -> tuple[tuple[Origin, str], ...]:
        """A DOK matrix plus another is one, and in some of SciPy's releases plus any matrix."""
        first, second = self.only_as_dok().truncators, other.only_as_dok().truncators
        if not first or format_of_dia(lambda A: A.todok() + A.tocsr()) == "dok":
            return first
        return second if not second or any(origin.format == "dok" for origin, _ in first) else first

    def times(self, factor: Operand) -> "Listing":
        """Times 0, a LIL matrix has no entries, nor has a DIA matrix's `tocsr`. The traced format gets a check."""
        if not isinstance(factor, Array) and factor != 0:
            return self
        others = [format for format in ("lil", "dia") if format != self.kind]
        listing = self if self.origin is None else self.given(lambda: self.exclude(*others))
        return listing._replace(may_be_emptied=self.kind == "lil")

    def tied(self, *ties: Tie) -> "Listing":
        return self._replace(ties=tuple(dict.fromkeys(self.ties + ties)))

    def keeping(self, aspect: Callable[[str], object]) -> "Listing":
        """Its order holds only for the formats that are like the origin's in that."""

        def tie(in_order: bool) -> None:
            if in_order and self.origin is not None:
                self.origin.keep(aspect)

        return self if self.origin is None else self.tied(tie)

    def ties_without(self, *traits: str) -> tuple[Tie, ...]:
        """For an order that isn't known if the origin has one of them."""
        why = "the order in which SciPy lists this result of a BSR, DIA or DOK matrix isn't known; start from A.tocsr()"
        return () if self.origin is None else (lambda in_order: self.exclude(*traits * in_order, why=why),)

    def exclude(self, *traits: str, **why: str) -> None:
        if self.origin is not None:
            self.origin.exclude(*traits, **why)

    def drop_zeros(self) -> None:
        if self.origin is not None:
            self.origin.drops_zeros = True

    def given(self, *conditions: Callable[[], None]) -> "Listing":
        return self._replace(conditions=tuple(dict.fromkeys(self.conditions + conditions)))


class Gaps(NamedTuple):
    """Entries that are stored since shapes are static, but that SciPy has dropped: they cancelled, or were merged."""

    mask: Callable[[], Array]
    is_exact: bool  # Otherwise the mask has some of SciPy's own entries as well.

    def changed(self, change: Callable[[Array], Array]) -> "Gaps":
        return Gaps(lambda: change(self.mask()), self.is_exact)
