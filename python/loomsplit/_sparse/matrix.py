"""The sparse matrix that a traced function works with."""

from __future__ import annotations

import copy
import functools
import math
import sys
from collections.abc import Callable, Sequence
from typing import Any, overload

import numpy as np
import numpy.typing as npt

from .._base.arguments import Ints, integer, integers, one_axis
from .._base.dtypes import BOOL, FLOAT64, INT32, INT64, DType, inexact, is_half, is_inexact, order_of, promote_pair
from .._base.scipy import (
    REPEATS_HAVE_NO_PLACE, as_csr, count_repeats, dividend, entry_places, is_array_class, is_scipy_sparse, is_sparse,
    listed_format, with_its_zeros,
)
from .._base.tracing import user_operator
from .._operations.effects import check
from .._operations.elementwise import (
    abs, add, conj, divide, equal, imag, invert, isfinite, less_equal, multiply, negative, not_equal, power, real,
    subtract, where,
)
from .._operations.indexing import segment_sum, spmv, spmv_transposed
from .._operations.reductions import accumulable, sort
from .._operations.shapes import arange, broadcast_to, ones, pad, zeros
from .._stand_ins.matrix_class import TwoAxes, expect_no_column
from .._stand_ins.stand_in import StandIn
from .._symbolic.array import (
    Array, ArrayLike, Operand, apply, asarray, is_weak, operand, shape_of, snapshot, use,
)
from .._symbolic.in_place import as_view, record_write
from ..errors import Invalid, InvalidType
from .entries import Entries, Gaps, Listing, RowTie, Tie, derived
from .origin import FORMATS, Origin, format_of_dia, multiplies_zeros, sorts_coo_by_columns
from .pattern import Pattern, rises, union
from .products import terms_of_product
from .protocols import Protocols, refuse
from .selection import indices_of, selected
from .zeros import Difference, Doubt, Zeros

_MEETS_A_GAP = (
    "an infinity or NaN meets a cell that has cancelled or been merged, which SciPy would drop; "
    "work the matrix out with SciPy, and pass that"
)
_REORDERED = (
    "the graph takes the entries of a matrix that SciPy would reorder, since it comes from one with unsorted or "
    "repeated entries; call sum_duplicates() on that one"
)
_SORTED_IN_PLACE = (
    "the graph takes the entries of a matrix that SciPy would reorder in place, in an earlier abs, power or astype; "
    "call sum_duplicates() on it first, or those on a copy()"
)
_BECAME_ZERO = "the graph takes the entries of a DIA matrix, but SciPy drops those that became zero; pass its tocsr()"
_CAST_OF_REPEATS = "SciPy's releases differ in whether astype adds up repeated entries first"
_REPEATS_OVERFLOW = "a block of bmat repeats an entry, and the dtype can't hold their sum"
_BY_ROWS = "SciPy would list this transpose by rows, as its format has no columns; use A.T.tocsr()"
_TRUNCATES = "SciPy would truncate the result for a LIL or DOK matrix of integers; call astype(float) or tocsr() first"
_EMPTIED = "the graph takes the entries of a LIL matrix times 0, but SciPy drops them; pass its tocsr()"
_NO_VECTOR = "SciPy keeps a BSR or DIA matrix's entries in blocks or diagonals; call its tocsr() before all else"
_MAY_REPEAT = "the COO matrix may repeat an entry, so they can't be counted or used one by one; call tocsr()"
_OF_BLOCKS = "the order in which SciPy lists the entries of bmat isn't known; give format='csr'"
_COLUMN_REPEATS = "the graph takes the entries of a matrix with a column twice, which SciPy lists in no fixed order"
_OF_ANOTHER_FORMAT = "the graph takes the entries of some rows or columns of a matrix that isn't CSR; index its tocsr()"


class SparseMatrix(Protocols):
    """A pattern and its entries, with the names of SciPy's matrices. It never changes.

    See docs/researchers/sharding.md.

    It comes from `ls.csr_matrix`, or from a SciPy matrix that is an argument of `ls.trace` or meets a traced value.
    """

    ndim = 2

    def __init__(self, pattern: Pattern, data: Operand, listing: Listing = Listing()) -> None:
        self._pattern, self._entries, self._own_listing = pattern, Entries(data), listing
        self._by_columns = False  # It is the transpose of what the pattern says.
        self._is_hinted = False
        self._is_array_class = False
        self._gaps: Gaps | None = None
        self._zeros = Zeros() if listing.origin is None else Zeros.of(listing.origin)
        self.dtype: DType = data.dtype

    @property
    def shape(self) -> tuple[int, int]:
        return self._pattern.shape[::-1] if self._by_columns else self._pattern.shape

    @property
    def nnz(self) -> int:
        origin = self._listing.origin
        if origin is not None and (origin.format == "dia" or not self._listing.is_merged):
            self._expect_scipys_cells(in_order=False)
            self._listing.exclude(*["repeats"] * self._listing.is_merged)
            return origin.count()
        self._listing.exclude("zeros")
        return self._count(in_order=False)

    @property
    def data(self) -> Array:
        self._listing.exclude("bsr", "dia", why=_NO_VECTOR)
        self._listing.exclude(*["lil", "dok"] * self._by_columns, why=_BY_ROWS)
        return as_view(self._listed(self.stored), self.stored)

    @data.setter
    def data(self, values: ArrayLike) -> None:
        raise InvalidType("a sparse matrix can't be changed in place; write A = A.with_data(values)")

    @property
    def stored(self) -> Array:
        """The entries as products read them, which is what loops carry."""
        return self._entries.array()

    @property
    def pattern(self) -> Pattern:
        self._listing.drop_zeros()
        return self._pattern

    @property
    def stored_count(self) -> int:
        return self._pattern.nnz

    @property
    def is_stored_by_columns(self) -> bool:
        return self._by_columns

    @property
    def is_written(self) -> bool:
        return self._entries.is_written

    @property
    def indptr(self) -> Array:
        pattern = self._pattern.transposed()[0] if self._compressed_format() == "csc" else self._pattern
        self._expect_scipys_cells()
        return asarray(pattern.indptr).copy()

    @property
    def indices(self) -> Array:
        indices = asarray(self._pattern.indices)
        if self._compressed_format() == "csr":
            return self._listed(indices).copy()
        return derived(Array.astype, self._listed(self._pattern.rows()), indices.dtype)

    @property
    def row(self) -> Array:
        """The row of each entry."""
        return self._listed(self._rows()).copy()

    @property
    def col(self) -> Array:
        return self.T.row

    @property
    def T(self) -> SparseMatrix:
        """As in SciPy, it has the same `data`, `indices` and `indptr`, which now go by columns."""
        return self._with(_by_columns=not self._by_columns)

    def transpose(self) -> SparseMatrix:
        return self.T

    def conj(self) -> SparseMatrix:
        return self._mapped(conj)

    conjugate = conj

    @property
    def real(self) -> SparseMatrix:
        return self._mapped(real)._with_new_zeros()

    @property
    def imag(self) -> SparseMatrix:
        return self._mapped(imag)._with_new_zeros()

    def with_data(self, values: ArrayLike) -> SparseMatrix:
        """The same pattern with other entries, in the order of `data`."""
        data, places = snapshot(values), self._places()
        if shape_of(data) != (count := self._count(),):
            raise Invalid(f"{self!r} needs values of shape ({count},), but got {shape_of(data)}")
        if places is not None:
            data = derived(lambda x, at: zeros(self.stored_count, x.dtype).at[at].set(x), asarray(data), places)
        elif spares := self.stored_count - count:
            data = derived(lambda x: pad(x, (0, spares)), asarray(data))
        return self.with_stored(data)._with_new_zeros()

    def with_stored(self, values: Operand) -> SparseMatrix:
        return self._with(_entries=Entries(values), dtype=values.dtype, _gaps=None)

    def with_traced(self, values: Array) -> SparseMatrix:
        """For a matrix that SciPy has laid out with placeholders, none of which is zero."""
        return self.with_stored(values)._with_new_zeros()

    def without_its_zeros(self) -> SparseMatrix:
        return self._with_gaps_at_zeros(is_exact=True)

    def of_repeats(self) -> SparseMatrix:
        """As the COO matrix whose repeats have been added up to these entries."""

        def is_uncounted(_: bool) -> None:
            raise Invalid(_MAY_REPEAT)

        zeros = Zeros(doubts=(Doubt(Difference.MORE_REPEATS),), is_coo=True)
        return self._with(_listing=Listing("coo", kind="coo").tied(is_uncounted), _zeros=zeros)

    def of_blocks(self, blocks: Sequence[SparseMatrix], by_rows: Sequence[SparseMatrix]) -> SparseMatrix:
        """As the COO matrix that SciPy makes of them. It has all their doubts."""
        listing = Listing("coo", kind="coo", refusal=_OF_BLOCKS)
        for block, rows in zip(blocks, by_rows):
            listing = listing.given(functools.partial(rows._expect_scipys_cells, False), rows._expect_canonical)
            listing = listing.tied(block._expect_unrepeated)
            if self.dtype.kind in "biu" and self.dtype.itemsize < 4:  # SciPy may add up its repeats in that dtype.
                narrow = rows._mapped(Array.astype, self.dtype)
                narrow._expect_same_sums(narrow._mapped(Array.astype, INT64), _REPEATS_OVERFLOW)
        doubts = dict.fromkeys(doubt for part in (*blocks, *by_rows) for doubt in part._zeros.doubts)
        matrix = self._with(
            _listing=listing, _zeros=Zeros(doubts=tuple(doubts), is_coo=True),
            _is_array_class=any(x._is_array_class for x in blocks), _is_hinted=any(x._is_hinted for x in blocks),
        )
        return matrix._with_gaps_at_zeros(is_exact=False) if any(x._gaps for x in blocks) else matrix

    def passed_on(self, values: Array) -> SparseMatrix:
        """As a loop or a branch gives it. Those carry only the entries, so any zero may be a gap."""
        matrix = self.with_stored(values)
        return matrix if self._gaps is None else matrix._with_gaps_at_zeros(is_exact=False)

    def either(self, other: SparseMatrix) -> SparseMatrix:
        """Has the doubts of both, for a loop or a branch that may give the one or the other."""
        listing = self._listing.given(*other._listing.conditions).tied(*other._listing.ties)
        if (listing.origin, listing.is_merged) != (other._listing.origin, other._listing.is_merged):
            listing = listing.tied(self._expect_plain, other._expect_plain)._replace(origin=None)
        if other._listing.refusal or (other._listing.format, other._sorter()) != (listing.format, self._sorter()):
            mixed = "a loop or branch gives this matrix in two formats, whose entries have two orders; use tocsr()"
            listing = listing._replace(refusal=other._listing.refusal or mixed)
        listing = listing._replace(
            truncators=tuple(dict.fromkeys(listing.truncators + other._listing.truncators)),
            may_be_emptied=listing.may_be_emptied or other._listing.may_be_emptied,
        )
        return self._with(_listing=listing, _gaps=self._gaps or other._gaps, _zeros=self._zeros.either(other._zeros))

    @property
    def doubts(self) -> tuple[object, ...]:
        """What is traced for this matrix, and not for a plain one."""
        listing = self._listing
        doubts = listing.conditions, listing.ties, listing.refusal, listing.may_be_emptied
        return self._gaps is not None, *map(bool, doubts), self._zeros.summary

    def copy(self) -> SparseMatrix:
        return self._with(_entries=Entries(self.stored.copy()))

    def astype(self, dtype: npt.DTypeLike) -> SparseMatrix:
        converted = self._mapped(Array.astype, dtype)
        if converted.dtype == self.dtype:
            return converted
        self._expect_cast_of_sums(converted)
        by_cell = self._mapped_by_cell(Array.astype, dtype) if converted.dtype == BOOL else converted
        return self._sorted_by(by_cell)._with(_zeros=self._zeros.changed().merged())

    def tocsr(self) -> SparseMatrix:
        """Stored by rows. For a transpose that costs a sort before the loops, and makes each product quicker."""
        return self._by_rows()._with(_zeros=self._zeros.compressed())

    def _by_rows(self) -> SparseMatrix:
        listing, own = self._new_listing(), self._listing
        if own.format == ("csc" if self._by_columns else "csr"):
            listing = listing.tied(*(tie for tie in own.ties if isinstance(tie, RowTie)))
        if not self._by_columns:
            is_csr = own.format == "csr" and not own.kind
            return (self if is_csr else self._copied_unless("csr"))._with(_listing=listing)
        if own.format == "csc":  # SciPy keeps its order.
            listing = listing.given(self._expect_canonical)
        listing = listing.tied(*map(RowTie, own.ties_without("dia", *["unsorted"] * (own.format != "csc"))))
        pattern, order = self._pattern.transposed()
        values = derived(Array.take, self.stored, order)
        entries = Entries(as_view(values, self.stored) if own.format == "csc" else values)
        if own.format != "csc" and own.origin is not None:
            self._entries.shared_if(own.origin, "csc", entries)
        gaps = self._gaps and self._gaps.changed(lambda mask: derived(Array.take, mask, order))
        return self._with(_pattern=pattern, _entries=entries, _listing=listing, _by_columns=False, _gaps=gaps)

    def toarray(self) -> Array:
        def scatter(data: Array, rows: Array, columns: Array) -> Array:
            return zeros(self.shape, self.dtype).at[rows, columns].add(data)

        return derived(scatter, self._values(), self._rows(), self.T._rows())

    def diagonal(self, k: int = 0) -> Array:
        k = integer(k, "the number of a diagonal")
        if self._by_columns:
            return self.T.diagonal(-k)
        if self._pattern.is_constant and self._entries.constant is not None:
            self._entries.expect_unchanged()
            return self._to_scipy().diagonal(k)  # type: ignore[no-any-return]

        def add_up(indptr: Array, indices: Array, data: Array) -> Array:
            if indptr.dtype != indices.dtype:
                indptr, indices = indptr.astype(INT64), indices.astype(INT64)
            operands = [indptr, indices, data.astype(INT64) if data.dtype == BOOL else data]
            sums = apply("sparse_diagonal", operands, [k, self.shape[1]]).astype(self.dtype)
            return sums[max(-k, 0):max(self.shape[1] - k, 0)]

        return derived(add_up, *self._pattern.sound_arrays(), self.stored).copy()

    def sum(self, axis: int | None = None) -> Array:
        """Along an axis it gives a vector, as SciPy's sparse arrays do."""
        if axis is None:
            return self._values().sum()
        lines = self if one_axis(axis, 2) else self.T
        if lines is not self:
            self._zeros.expect_finite_ends(self._pattern, self.stored)
        count = lines.shape[0]
        sums = derived(lambda x, rows: segment_sum(accumulable(x, None), rows, count), self._values(), lines._rows())
        return self._as_matrix(sums, is_column=lines is self)

    def multiply(self, other: ArrayLike) -> SparseMatrix:
        """Entry by entry, by an array that broadcasts to the matrix's shape."""
        factor = operand(other)
        if not shape_of(factor):
            return self._times_scalar(factor, by_multiply=True)
        expect_no_column(other)
        broadcast_to(factor, self.shape)

        def scale(data: Array, rows: Array, columns: Array, factor: Array) -> Array:
            height, width = (1, *factor.shape)[-2:]
            if height == width == 1:
                return data * factor.ravel()
            return data * factor.ravel().take(rows if width == 1 else columns + rows * width if height > 1 else columns)

        stays_dia = bool(self._zeros.formats) and format_of_dia(lambda A: A.multiply(np.ones(A.shape))) == "dia"
        matrix = self._with(_zeros=self._zeros.compressed().either(self._zeros.compressed(*["dia"] * stays_dia)))
        matrix._expect_scipys_zeros(factor)
        product = matrix._mapped_linearly(scale, self._rows(), self.T._rows(), asarray(factor).copy())
        product = product._with(_zeros=product._zeros.changed()._replace(is_coo=True))
        # SciPy gives a COO matrix, which its `tocsr` sorts.
        listing = self._listing.keeping(self._compression_of).given(self._expect_canonical)
        listing = listing.tied(*listing.ties_without("bsr", *["dia"] * self._by_columns))
        if listing.origin is not None and stays_dia:
            listing = listing.tied(self._expect_no_dia).given(*product._new_listing().conditions)
        if self._listing.kind:
            listing = product._sorted(by_columns=False)._listing.given(*listing.conditions).tied(*listing.ties)
        return product._with(_listing=listing.given(*self._new_listing().conditions)._replace(kind="coo", origin=None))

    def power(self, exponent: ArrayLike) -> SparseMatrix:
        """Of each entry."""
        p = _scalar(exponent)
        if not isinstance(p, Array) and p <= 0:
            self._listing.exclude("zeros")
        if (isinstance(p, Array) or p < 0) and power(zeros((), self.dtype), p).dtype.kind == "i":
            # The power is traced before the open branches, where it mustn't fail.
            check(asarray(p) >= 0, "integers can't have a negative power")
            p = p * (p > 0)
        if isinstance(p, Array) or p <= 0:
            # SciPy drops the entries that cancel in a sum, so whether it would give an infinity can't be known.
            zeros_held = derived(Array.any, self._mapped_by_cell(equal, 0)._values())
            check(~zeros_held | (p > 0), "a sparse matrix that stores a zero needs a positive power")
            self._compressed()._expect_scipys_zeros(where(p > 0, 0.0, math.inf))
        result = self._sorted_by(self._mapped_by_cell(power, p))._compressed()
        is_partial = isinstance(p, Array) or p != np.abs(np.round(p))
        return result._with(_zeros=result._zeros.either(Zeros(has_other_ends=bool(is_partial and self._zeros.formats))))

    def __getitem__(self, key: Any) -> SparseMatrix:
        if self._by_columns:
            rows, columns = indices_of(key, self.shape)
            return self.T._selected(columns, rows).T
        return self._selected(*indices_of(key, self.shape))

    def __mul__(self, scalar: ArrayLike) -> SparseMatrix:
        return self._times_scalar(_scalar(scalar), by_multiply=self._is_array_class)

    def __truediv__(self, scalar: ArrayLike) -> SparseMatrix:
        matrix = self if self.dtype == FLOAT64 else self._with(_zeros=self._zeros.merged())
        quotient = matrix._scaled(divide, _scalar(scalar))
        self._expect_no_truncation(quotient, "lil", "dok")
        return quotient if self.dtype == FLOAT64 else self._sorted_by(quotient)  # SciPy calls `astype` first.

    def __imul__(self, scalar: ArrayLike) -> SparseMatrix:
        product = self._scaled(multiply, _scalar(scalar))
        self._expect_no_truncation(product, "lil", "dok")
        return self._replaced_by(product._with(_listing=product._listing.times(_scalar(scalar))), "*=")

    def __itruediv__(self, scalar: ArrayLike) -> SparseMatrix:
        return self._replaced_by(self / scalar, "/=")

    def __neg__(self) -> SparseMatrix:
        return self._mapped(negative)._with(_listing=self._listing.only_as_dok())

    def __abs__(self) -> SparseMatrix:
        return self._sorted_by(self._mapped_by_cell(abs))._compressed()

    def __add__(self, other: Any) -> Any:
        return _combined(add, self, other)

    def __sub__(self, other: Any) -> Any:
        return _combined(subtract, self, other)

    def __iadd__(self, other: Any) -> Any:
        return self._updated(self + other, "+=")

    def __isub__(self, other: Any) -> Any:
        return self._updated(self - other, "-=")

    def __radd__(self, other: Any) -> Any:
        return _combined(add, other, self)

    def __rsub__(self, other: Any) -> Any:
        return _combined(subtract, other, self)

    @overload
    def __matmul__(self, x: SparseMatrix) -> SparseMatrix: ...  # type: ignore[misc]
    @overload
    def __matmul__(self, x: ArrayLike) -> Array: ...

    def __matmul__(self, x: Any) -> Any:
        return use("operator", "matmul", sparse_product, self, x)

    def __rmatmul__(self, x: Any) -> Any:
        return use("operator", "matmul", sparse_product, x, self)

    __rmul__, dot = __mul__, __matmul__

    def __repr__(self) -> str:
        return f"SparseMatrix({self.dtype}[{self.shape[0]},{self.shape[1]}], {self.stored_count} entries)"

    def hinted(self) -> SparseMatrix:
        """Its products carry a hint on their rows."""
        return self._with(_is_hinted=True)

    def as_stored(self) -> SparseMatrix:
        """For a solver, whose products have no value of SciPy's to match."""
        return self._with(_zeros=Zeros())

    def of_class(self, example: Any) -> SparseMatrix:
        """One of SciPy's array classes, if the example is."""
        return self._with(_is_array_class=is_array_class(example))

    def has_pattern_of(self, other: SparseMatrix) -> bool:
        return self._by_columns == other._by_columns and self._pattern.key() == other._pattern.key()

    def as_argument(self, declare: Callable[[Any], SparseMatrix]) -> SparseMatrix:
        """For an example that was made outside a trace. `declare` makes inputs of a SciPy matrix."""
        example, format = self._to_scipy(), "coo" if self._listing.format == "coo" else self._compression()
        matrix = declare(example.asformat(format))._with(_is_array_class=self._is_array_class)
        return matrix.hinted() if self._is_hinted else matrix

    def as_inputs(self, with_order: bool) -> tuple[Array, Array, Array, Array | None]:
        """For a graph that is called: `indptr`, `indices`, the entries by rows, and the places of those of `data`."""
        if with_order and self._by_columns:
            raise Invalid("the graph takes a matrix's entries in their order, so give it A.T.tocsr() for A.T")
        rows = self.tocsr()
        indptr, indices = rows.pattern.sound_arrays()
        data, count = rows.stored, rows.pattern.count()
        if count < len(data):
            indices, data = (derived(lambda x: asarray(x[:count]).copy(), x) for x in (indices, data))
        return indptr, indices, data, self._places() if with_order else None

    def _to_scipy(self) -> Any:
        arrays = self._entries.constant, self._pattern.indices, self._pattern.indptr
        matrix = sys.modules["scipy.sparse"].csr_matrix(arrays, self._pattern.shape)
        return matrix.T if self._by_columns else matrix

    @property
    def _listing(self) -> Listing:
        return self._own_listing.tied(*self._entries.ties)

    def _with(self, _listing: Listing | None = None, **members: Any) -> SparseMatrix:
        changed = copy.copy(self)
        vars(changed).update(members, _own_listing=self._listing if _listing is None else _listing)
        return changed

    def _selected(self, rows: Operand | None, columns: Operand | None) -> SparseMatrix:
        whole, own = self.tocsr(), self._listing
        pattern, values, gaps = whole.pattern, whole.stored, whole._gaps
        for axis, index in enumerate((rows, columns)):
            if index is not None:
                pattern, places = selected(pattern, index, axis)
                values = derived(Array.take, values, places)
                gaps = gaps and gaps.changed(functools.partial(_taken, pattern, places))

        taken = None if columns is None else snapshot(columns)

        def expect_known_order() -> None:
            if own.format != "csr" or own.kind:
                raise Invalid(_OF_ANOTHER_FORMAT)
            own.exclude(*FORMATS[1:])
            self._with(_gaps=None)._expect_scipys_cells()
            if taken is not None and (width := self.shape[1]):
                check(derived(lambda at: rises(sort(at % width)), asarray(taken).astype(INT64)), _COLUMN_REPEATS)

        zeros = Zeros(doubts=tuple(dict.fromkeys(self._zeros.doubts + whole._zeros.doubts)))
        matrix = whole.with_stored(values.copy())
        return matrix._with(_pattern=pattern, _listing=Listing().given(expect_known_order), _gaps=gaps, _zeros=zeros)

    def _expect_unrepeated(self, _: bool) -> None:
        self._listing.exclude("repeats")
        self._expect_scipys_cells(in_order=False)

    def _copied_unless(self, format: str) -> SparseMatrix:
        """SciPy makes no copy of a run's matrix that has this format."""
        copied = self.copy()
        if self._listing.origin is not None:
            self._entries.shared_if(self._listing.origin, format, copied._entries)
        return copied

    def _as_matrix(self, result: Array, is_column: bool = False) -> Array:
        return result if self._is_array_class else StandIn(result.copy(), (TwoAxes(is_column),))

    def _values(self) -> Array:
        """In the stored order, as are `_rows`. Spares are zero."""
        return derived(self._pattern.without_spares, self.stored)

    def _rows(self) -> Array:
        return self._pattern.columns() if self._by_columns else self._pattern.rows()

    def _places(self) -> Array | None:
        if self._listing.repeats:
            raise Invalid(REPEATS_HAVE_NO_PLACE)
        if self._listing.refusal:
            raise Invalid(self._listing.refusal)
        self._listing.exclude("filled")
        places = self._listing.places()
        return places if places is None else self._first_of(places)

    def _new_listing(self) -> Listing:
        """For the entries in a new order. SciPy drops a DIA matrix's zeros on the way."""
        own = self._listing
        own.drop_zeros()
        listing = Listing().given(*own.conditions, *[] if own.origin is None else [own.origin.exclude_filled])
        if own.may_be_emptied:
            return listing.given(self.copy()._expect_not_emptied)
        if own.kind != "dia":
            return listing
        pattern, stored = self._pattern, self.stored.copy()

        def expect_no_zeros() -> None:
            check(derived(lambda x: invert(pattern.without_spares(equal(x, 0)).any()), stored), _BECAME_ZERO)

        return listing.given(expect_no_zeros)

    def _expect_not_emptied(self) -> None:
        if self._listing.may_be_emptied and self.stored_count:
            check(derived(Array.any, self.stored), _EMPTIED)

    def _expect_scipys_cells(self, in_order: bool = True) -> None:
        self._listing.drop_zeros()
        self._expect_not_emptied()
        for expect in self._listing.conditions:
            expect()
        for tie in self._listing.ties:
            tie(in_order)
        if self._gaps is not None:
            none_cancel = derived(lambda gaps: invert(gaps.any()), self._gaps.mask())
            check(none_cancel, "the graph takes the entries of a sum of matrices, but some of them are zero")

    def _expect_canonical(self, otherwise: str = _REORDERED) -> None:
        """A COO matrix is once SciPy has compressed it, but a run's matrix may have another format."""
        if self._pattern.is_merged:
            return
        if self._listing.format == "csc":
            return check(self._is_listed_by(columns=not self._by_columns), otherwise)
        self._listing.exclude("unsorted")
        check(self._pattern.is_canonical(), otherwise)

    def _is_listed_by(self, columns: bool) -> Array:
        """Whether the entries go by columns, or else by rows, and no cell has two."""
        lines, others = (self.T, self) if columns else (self, self.T)
        places, width = self._listing.places(), lines.shape[1]

        def in_order(line: Array, other: Array, *places: Array) -> Array:
            cells = self._pattern.without_spares(line * width + other, math.prod(self.shape) + arange(len(line)))
            return rises(cells.take(*places) if places else cells)

        return derived(in_order, lines._rows(), others._rows(), *[] if places is None else [places])

    def _expect_plain(self, in_order: bool) -> None:
        """What a loop or a branch needs of an origin that only one of its matrices has."""
        self._listing.exclude("repeats", "zeros")
        if in_order and self._listing.origin is not None:
            self._listing.origin.keep(lambda format: format)

    def _tidied(self) -> SparseMatrix:
        """SciPy has called `sum_duplicates` on it."""
        listing = self._listing.given(self._expect_canonical).keeping("coo".__eq__)._replace(is_merged=True)
        unknown = "SciPy's releases differ in how abs, power and a new dtype order a COO matrix; call tocsr() first"
        return self._with(_listing=listing._replace(repeats=0, refusal=unknown) if listing.kind == "coo" else listing)

    def _compressed(self) -> SparseMatrix:
        """SciPy has made it of a LIL or DOK matrix's `tocsr`, or has added up its repeats."""
        listing = self._listing._replace(truncators=())
        return self._with(_listing=listing, _zeros=self._zeros.compressed("bsr", "coo", "dia"))

    def _sorted_by(self, result: SparseMatrix) -> SparseMatrix:
        """Gives the `result` of an operation for which SciPy calls `sum_duplicates` on this matrix itself."""
        self._entries.ties += (self._expect_unmoved,)
        return result._tidied()

    def _expect_unmoved(self, in_order: bool) -> None:
        listing = self._listing
        listing.exclude("repeats", why="SciPy would have merged the entries in place, in an abs, power or astype")
        if not in_order:
            if (firsts := self._pattern.firsts()) is not None:
                check(derived(invert, self._merged(firsts)), _SORTED_IN_PLACE)
            return
        if listing.origin is not None:
            listing.origin.keep("coo".__eq__)
        if listing.kind == "coo":
            check(self._is_listed_by(columns=sorts_coo_by_columns()), _SORTED_IN_PLACE)
        else:
            self._expect_canonical(_SORTED_IN_PLACE)

    def _expect_cast_of_sums(self, converted: SparseMatrix) -> None:
        """Where more than rounding depends on whether a cell's entries are added before or after the cast."""
        truncates = converted.dtype == BOOL or (is_inexact(self.dtype) and not is_inexact(converted.dtype))
        if truncates and not self._listing.is_merged:
            trait = "cancelling" if converted.dtype == BOOL else "repeats"
            self._listing.exclude(trait, why=_CAST_OF_REPEATS)
        if truncates or self.dtype.kind in "biu" and self.dtype.itemsize < 4:
            self._expect_same_sums(converted, _CAST_OF_REPEATS)

    def _expect_same_sums(self, converted: SparseMatrix, otherwise: str) -> None:
        if self._pattern.firsts() is not None:
            before, after = self._mapped_by_cell(Array.astype, converted.dtype), converted._mapped_by_cell(asarray)
            check(derived(equal, before._values(), after._values()), f"{otherwise}; call sum_duplicates()")

    def _with_gaps_at_zeros(self, is_exact: bool) -> SparseMatrix:
        """A cell with several entries may have cancelled though none is zero."""
        pattern, stored = self._pattern, self.stored.copy()

        def mask(data: Array, is_canonical: Array) -> Array:
            return pattern.without_spares(equal(data, 0) | ~is_canonical)

        gaps = Gaps(lambda: derived(mask, stored, pattern.is_canonical()), is_exact and pattern.is_merged)
        return self._with(_gaps=gaps)

    def _count(self, in_order: bool = True) -> int:
        self._expect_scipys_cells(in_order)
        return self._pattern.count()

    def _first_of(self, stored: Array) -> Array:
        if (count := self._count()) < len(stored):
            stored = derived(lambda x: asarray(x[:count]).copy(), stored)
        return stored

    def _listed(self, stored: Array) -> Array:
        """An element for each entry, in SciPy's order."""
        return self._first_of(stored) if (places := self._places()) is None else derived(Array.take, stored, places)

    def _compression(self) -> str:
        """The format of SciPy's sum of this matrix and another."""
        return self._compression_of(self._listing.kind or self._listing.format)

    def _compression_of(self, format: str) -> str:
        """If it came in that format."""
        return "csc" if format == ("csr" if self._by_columns else "csc") else "csr"

    def _sorter(self) -> str:
        """The format that decides how SciPy sorts it."""
        return "coo" if self._listing.kind == "coo" else self._compression()

    def _ties_of_sum(self, other: SparseMatrix) -> tuple[Tie, ...]:
        """SciPy's sum takes its format from its first term, unless that is a DIA or DOK matrix."""
        if self._listing.origin is None:
            return self._own_listing.ties
        listing = Listing(origin=self._listing.origin).keeping(self._compression_of)
        gives_csr = self._listing.kind == "dia" and format_of_dia(lambda A: A + A.tocsc()) == "csr"
        no_dia = other._expect_no_dia if gives_csr else self._expect_no_dia
        return *listing.ties, *listing.ties_without("dok"), no_dia, lambda _: listing.exclude("bsr", why=_NO_VECTOR)

    def _expect_no_dia(self, _: bool) -> None:
        """For a result that SciPy would keep in diagonals, with their zeros."""
        self._listing.exclude("dia", why=_NO_VECTOR)

    def _compressed_format(self) -> str:
        """Of the listing, for those who ask for `indptr` or `indices`."""
        if self._listing.format == "coo":
            raise InvalidType("a COO matrix has no indptr and indices; use A.row and A.col, or A.tocsr()")
        self._listing.exclude("blocks")
        if self._listing.format == ("csr" if self._by_columns else "csc"):
            self._listing.exclude("bsr", "dia", "lil", "dok", why=_BY_ROWS)
        self._listing.exclude("csr" if self._listing.format == "csc" else "csc")
        if self._listing.format == "csc":
            is_sorted = derived(_ascends, self._listed(self._pattern.columns()))
            check(is_sorted, "the graph takes a CSC matrix's indptr and indices, but the matrix has another format")
        return self._listing.format

    def _sorted(self, by_columns: bool) -> SparseMatrix:
        """Listed by rows or by columns."""
        crosswise = Listing("csc", lambda: self._pattern.transposed()[1])
        listing = Listing() if by_columns == self._by_columns else crosswise
        return self._with(_listing=listing.given(*self._listing.conditions))

    def _replaced_by(self, result: SparseMatrix, symbol: str) -> SparseMatrix:
        """As for an array, only the name is bound anew, and any later use of these entries is refused."""
        record_write(self.stored, symbol)
        return result.astype(self.dtype) if order_of(result.dtype) == order_of(self.dtype) else result

    def _updated(self, total: Any, symbol: str) -> Any:
        """Of SciPy's formats, only LIL adds in place."""
        if self._listing.kind == "lil":
            record_write(self.stored, symbol)
        elif self._listing.origin is not None:
            self._entries.doubts.append(functools.partial(self._listing.origin.exclude, "lil"))
        self._expect_no_truncation(total, "lil")
        return total

    def _expect_no_truncation(self, result: SparseMatrix | Array, *formats: str) -> None:
        """In these formats SciPy would store the result in this matrix's dtype."""
        if is_inexact(self.dtype) or order_of(result.dtype) == order_of(self.dtype):
            return
        for origin, format in self._listing.truncators:
            origin.exclude(*{format}.intersection(formats), why=_TRUNCATES)

    def _mapped(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        return self.with_stored(derived(function, self.stored, *others))._with(_gaps=self._gaps)

    def _promoted(self, other: DType) -> SparseMatrix:
        dtype = promote_pair(self.dtype, other)
        return self if dtype == self.dtype else self._mapped(Array.astype, dtype)

    def _with_new_zeros(self) -> SparseMatrix:
        return self._with(_zeros=self._zeros.changed())

    def _scaled(self, function: Callable[..., Array], scalar: Operand) -> SparseMatrix:
        if not isinstance(scalar, Array) and 0 < np.abs(complex(scalar)) < math.inf:
            return self._mapped_linearly(function, scalar)
        self._expect_scipys_zeros(scalar if function is multiply else divide(1, scalar))
        self._expect_scipys_zeros(self.stored, self._zeros.times_zero())
        return self._mapped_linearly(function, scalar)._with_new_zeros()

    def _mapped_linearly(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        """The factor comes last. SciPy drops what cancels in a sum, so that stays zero even times an infinity."""
        matrix = self if is_weak(others[-1]) else self._promoted(others[-1].dtype)
        scaled = matrix._mapped(function, *others)
        if self._gaps is None or not is_inexact(scaled.dtype):
            return scaled
        if self._gaps.is_exact:
            return scaled._mapped(lambda data, gaps: where(gaps, 0, data), self._gaps.mask())
        check(derived(lambda x, gaps: where(gaps, isfinite(x), True), scaled.stored, self._gaps.mask()), _MEETS_A_GAP)
        return scaled

    def _times_scalar(self, factor: Operand, by_multiply: bool) -> SparseMatrix:
        """In some of SciPy's releases `multiply`, which is the `*` of the array classes, goes through `tocsr`."""
        own = self._listing
        if not (by_multiply and (own.origin or own.kind) and format_of_dia(lambda A: A.multiply(2)) == "csr"):
            product = self._scaled(multiply, factor)
            return product._with(_listing=product._listing.times(factor))
        product = self._with(_zeros=self._zeros.compressed("bsr"))._scaled(multiply, factor)._compressed()
        ties = Listing(origin=own.origin).keeping("csc".__eq__ if own.format == "csc" else self._compression_of).ties
        conditions = self._new_listing().conditions
        if own.kind in ("", "bsr"):
            return product._with(_listing=product._listing.given(*conditions).tied(*ties))
        listing = product._sorted(by_columns=False)._listing.given(*conditions).tied(*ties, *own.ties_without("bsr"))
        if self._by_columns:
            listing = listing.given(self._expect_canonical).tied(*map(RowTie, own.ties_without("dia")))
        return product._with(_listing=listing)

    def _mapped_by_cell(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        """For a function that isn't linear: it gets the sum of a cell's entries, in the place of the first."""
        if (firsts := self._pattern.firsts()) is None:
            return self._mapped(function, *others)

        def of_sums(data: Array, firsts: Array, *others: Operand) -> Array:
            sums = zeros(len(data), data.dtype).at[firsts].add(data)
            return where(equal(firsts, arange(len(data))), function(sums, *others), False)

        merged = self._merged(firsts)
        gaps = Gaps(lambda: merged, is_exact=True)
        if self._gaps is not None:
            gaps = self._gaps.changed(lambda mask: derived(Array.__or__, merged, mask))
        return self._mapped(of_sums, firsts, *others)._with(_gaps=gaps)

    def _merged(self, firsts: Array) -> Array:
        """For each entry, whether an earlier one has its cell."""
        return derived(lambda firsts: self._pattern.without_spares(not_equal(firsts, arange(len(firsts)))), firsts)

    def _expect_scipys_zeros(self, factor: Operand, cells: Zeros | None = None) -> None:
        (cells or self._zeros).expect_no_difference(factor, self._pattern, self.stored)

    def _times(self, x: Array) -> Array:
        """Each row's products are added in their stored order, whichever of these ways is taken."""
        if self.dtype == x.dtype == BOOL:
            return self._times(x.astype(INT64)).astype(BOOL)
        data = self._promoted(x.dtype).stored
        if self._gaps is not None and is_inexact(x.dtype):
            check(isfinite(x) | self._columns_without(self._gaps).reshape(len(x), *[1] * (x.ndim - 1)), _MEETS_A_GAP)
        x = x.astype(data.dtype)
        if not self._by_columns:
            product = spmv(self._pattern.indptr, self._pattern.indices, data, x)
        else:
            product = spmv_transposed(self._pattern.indptr, self._pattern.indices, data, x, self.shape[0])
        return apply("shard", [product], [0]) if self._is_hinted else product

    def _columns_without(self, gaps: Gaps) -> Array:
        """By a product, which is divided among the workers as the matrix is."""

        def uncounted(mask: Array, indptr: Array, indices: Array) -> Array:
            marks, (height, width) = mask.astype(INT32), self._pattern.shape
            if self._by_columns:
                return equal(spmv(indptr, indices, marks, ones(width, INT32)), 0)
            return equal(spmv_transposed(indptr, indices, marks, ones(height, INT32), width), 0)

        return derived(uncounted, gaps.mask(), *self._pattern.sound_arrays())


def _taken(pattern: Pattern, places: Array, mask: Array) -> Array:
    return derived(lambda mask, places: pattern.without_spares(mask.take(places)), mask, places)


def _ascends(numbers: Array) -> Array:
    return less_equal(numbers[:-1], numbers[1:]).all()


def _scalar(value: ArrayLike) -> Operand:
    if is_sparse(value) or shape_of(operand(value)):
        raise InvalidType("a sparse matrix takes only a scalar here; write A @ x, or A.multiply(x) entry by entry")
    return operand(value)


def _of_csr(csr: Any, listing: Listing = Listing()) -> SparseMatrix:
    return SparseMatrix(Pattern.of_constants(csr.indptr, csr.indices, csr.shape), csr.data.copy(), listing)


def as_matrix(source: Any) -> SparseMatrix:
    """Unlike `csr_matrix`, it keeps the order of the entries."""
    if isinstance(source, SparseMatrix):
        return source
    csr, format = as_csr(source), listed_format(source)
    repeats = count_repeats(source, csr)
    places = None if format == "csr" or repeats else entry_places(source)
    listing = Listing.of(Origin(source, csr), format, lambda: None if places is None else asarray(places), repeats)
    return _of_csr(csr, listing).of_class(source)


def csr_matrix(source: Any, shape: Ints | None = None) -> SparseMatrix:
    """A sparse matrix by rows, or with a `shape`, the matrix of `(data, indices, indptr)`, which may be computed."""
    if isinstance(source, SparseMatrix):
        return source.tocsr()
    if is_scipy_sparse(source):
        return _of_csr(as_csr(source)).of_class(source)
    if not isinstance(source, tuple) or len(source) != 3 or shape is None:
        raise InvalidType("ls.csr_matrix needs a sparse matrix, or (data, indices, indptr) and a shape")
    sizes, (data, indices, indptr) = integers(shape, "a size"), map(asarray, source)
    if len(sizes) != 2 or min(sizes) < 0 or indptr.shape != (sizes[0] + 1,) or indices.ndim != 1:
        raise Invalid(f"the indices {indices!r} and the indptr {indptr!r} don't make a matrix of shape {sizes}")
    if indices.dtype.kind not in "iu" or indptr.dtype.kind not in "iu":
        raise InvalidType(f"the indices {indices!r} and the indptr {indptr!r} must be integers")
    indptr, indices = (x if x.dtype in (INT32, INT64) else derived(Array.astype, x, INT64) for x in (indptr, indices))
    return SparseMatrix(Pattern.of_user(indptr, indices, (sizes[0], sizes[1])), data).with_data(data)


def _product_of_matrices(a: SparseMatrix, b: SparseMatrix) -> SparseMatrix:
    if a.shape[1] != b.shape[0]:
        raise Invalid(f"matmul can't multiply {a!r} by {b!r}")
    by_columns, (a, b) = a._compression() == "csc", (a._promoted(b.dtype).tocsr(), b._promoted(a.dtype).tocsr())
    for one, other in ((a, b), (b, a)):
        one._expect_scipys_zeros(other.stored)
        if one._gaps is not None and is_inexact(other.dtype):
            has_gaps = derived(Array.any, one._gaps.mask())
            check(isfinite(other._values()) | ~has_gaps, _MEETS_A_GAP)
    pattern, *terms = terms_of_product(a.pattern, b.pattern)

    def add_up(x: Array, y: Array, first: Array, second: Array, places: Array, is_used: Array) -> Array:
        return zeros(pattern.nnz, x.dtype).at[places].add(where(is_used, x.take(first) * y.take(second), False))

    product = SparseMatrix(pattern, derived(add_up, a.stored, b.stored, *terms))
    product = product._with(_is_array_class=a._is_array_class, _is_hinted=a._is_hinted)
    return product._with_gaps_at_zeros(is_exact=True)._sorted(by_columns)


def sparse_product(a: Any, b: Any) -> Any:
    if is_sparse(a) and is_sparse(b):
        return _product_of_matrices(as_matrix(a), as_matrix(b))
    matrix, factor = (a, operand(b)) if is_sparse(a) else (b, np.transpose(operand(a)))
    x = asarray(factor)
    if is_scipy_sparse(matrix):
        dtype = promote_pair(matrix.dtype, inexact(x.dtype) if is_half(x.dtype) else x.dtype)
        keeps_zeros = matrix.format == "dia" and multiplies_zeros("dia", x.shape)
        csr = with_its_zeros(matrix, dtype) if keeps_zeros else as_csr(matrix, dtype)
        cells = Zeros.of(Origin(matrix, csr))
        matrix = (_of_csr(csr) if is_sparse(a) else _of_csr(csr.T.tocsr()).T)._with(_zeros=cells)
    matrix = matrix if is_sparse(a) else matrix.T
    if x.ndim not in (1, 2) or matrix.shape[1] != x.shape[0]:
        raise Invalid(f"matmul can't multiply a sparse matrix of shape {matrix.shape} by {x!r}")
    matrix._expect_scipys_zeros(factor, matrix._zeros.in_product(x.shape))
    product: Array = matrix._times(x)
    return product if is_sparse(a) else product.T


def _combined(function: Callable[[Any, Any], Array], a: Any, b: Any) -> SparseMatrix | Array:
    if not (is_sparse(a) and is_sparse(b)):
        matrix, other = (as_matrix(a), b) if is_sparse(a) else (as_matrix(b), a)
        if type(other) is int and other == 0:  # As Python's `sum` starts.
            return -matrix if function is subtract and is_sparse(b) else matrix.copy()
        if shape_of(operand(other)) != matrix.shape:
            raise InvalidType("broadcasting would fill a sparse matrix; add a sparse one, or use A.toarray()")
        dense = function(matrix.toarray(), b) if is_sparse(a) else function(a, matrix.toarray())
        return matrix._as_matrix(dense)
    a, b = as_matrix(a), as_matrix(b)
    if a.shape != b.shape:
        raise Invalid(f"{a!r} and {b!r} must have the same shape")
    for term in (a, b):
        term._listing.drop_zeros()
    by_columns, (a, b) = a._compression() == "csc", (a._promoted(b.dtype), b._promoted(a.dtype))
    # SciPy lists the sum in the order of its cells only if both terms are listed so.
    listing = a._listing.given(*b._listing.conditions, a._expect_canonical, b._expect_canonical)
    ties, truncators = a._ties_of_sum(b), a._listing.truncators_of_sum(b._listing) if function is add else ()
    for term in (a, b):
        if term._listing.origin is not None and (by_columns or term._by_columns):
            listing = listing.given(functools.partial(term._expect_no_dia, True))  # Its lines may come unsorted.
    cells = a._zeros.plus(b._zeros)
    if a._by_columns != b._by_columns:
        a, b = a.tocsr(), b.tocsr()
    pattern, *places = union(a._pattern, b._pattern)

    def spread(data: Array, at: Array) -> Array:
        return zeros(pattern.nnz, data.dtype).at[at].add(data)

    parts = [x.stored if at is None else derived(spread, x.stored, at) for x, at in zip((a, b), places)]
    total: SparseMatrix = a.with_stored(derived(function, *parts))
    total = total._with(_pattern=pattern, _is_hinted=a._is_hinted or b._is_hinted, _listing=listing, _zeros=cells)
    total = total._with_gaps_at_zeros(is_exact=True)._sorted(by_columns)
    return total._with(_listing=total._listing.tied(*ties)._replace(truncators=truncators))


def sparse_operator(function: str, a: Any, b: Any) -> Any:
    """An operator between a traced array and a sparse matrix, by the name of its function."""
    if function == "matmul":
        return sparse_product(a, b)
    if is_scipy_sparse(a) and (symbol := user_operator()) in ("*=", "/="):
        raise InvalidType(f"{symbol} can't change SciPy's own matrix by a traced value; write A = A {symbol[0]} c")
    if function in ("add", "subtract"):
        return _combined(add if function == "add" else subtract, a, b)
    if function == "multiply":
        matrix, scalar = (a, b) if is_sparse(a) else (b, a)
        return as_matrix(matrix).__mul__(scalar)
    if function == "divide" and is_sparse(a):
        return as_matrix(dividend(a)).__truediv__(b)
    refuse(function)
