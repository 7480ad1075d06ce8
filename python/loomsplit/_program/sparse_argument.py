"""A SciPy matrix that is an argument of `ls.trace`."""

import functools
from collections.abc import Callable
from typing import Any

from .._base.dtypes import INT64, ArrayType
from .._base.scipy import ORDER_SUFFIX, as_csr, count_repeats, csr_inputs, listed_format
from .._nests.inputs import blamed_on_input, type_of
from .._operations.elementwise import equal
from .._sparse.entries import Listing
from .._sparse.matrix import SparseMatrix
from .._sparse.origin import Origin, note_name
from .._sparse.pattern import Pattern
from .._symbolic.array import Array, hoisted


class SparseArgument:
    """Its inputs are in compressed rows, whatever its format. One more gives the caller's order, if that is needed."""

    def __init__(self, name: str, example: Any, new_input: Callable[[str, ArrayType], Array]) -> None:
        with blamed_on_input(name):
            csr = as_csr(example)
            format, repeats = listed_format(example), count_repeats(example, csr)
        self._name, self._origin, self._order_matters = name, Origin(example, csr, name), False
        # A later DIA matrix with this one's `nnz` may have numbers in place of its zeros.
        if spares := self._origin.nnz - csr.nnz - repeats:
            self._origin.notes["spares"] = 0
        parts = csr_inputs(name, csr, {}, spares)
        indptr, indices, data = (new_input(part, type_of(array)) for part, array in parts.items())

        @functools.cache
        def places() -> Array | None:
            self._order_matters = True
            return None if format == "csr" else new_input(name + ORDER_SUFFIX, ArrayType(data.shape, INT64))

        def has_all_zeros() -> Array:
            self._origin.notes["marks"] = 0
            return hoisted(lambda: equal(indptr[-1], len(given)) | equal(given[-1], 0), indptr, given)

        given = data.copy()
        self._origin.has_all_zeros = has_all_zeros if spares else None
        pattern = Pattern(indptr, indices, csr.shape, has_spares=spares > 0)
        pattern.like(lambda: Pattern(csr.indptr, csr.indices, csr.shape).example_cells())
        data.trace.memo["arrays", pattern.key()] = csr.indptr, csr.indices
        self.matrix = SparseMatrix(pattern, data, Listing.of(self._origin, format, places, repeats)).of_class(example)

    def descriptions(self) -> list[tuple[str, int, bool]]:
        """For the graph's list of sparse arguments, once the program is traced."""
        if "zeros" in self._origin.traits and not self._origin.drops_zeros:
            self._origin.notes["with_zeros"] = 0  # An infinity times those gives NaN.
        notes = [(note_name(self._name, note), number, False) for note, number in sorted(self._origin.notes.items())]
        return [(f"{self._name}_indices", self.matrix.shape[1], self._order_matters), *notes]
