"""A SciPy matrix that is an argument of `ls.trace`."""

import functools
from collections.abc import Callable
from typing import Any

from .._array import Array
from .._dtypes import INT64, ArrayType
from .._inputs import blamed_on_input, type_of
from .._scipy import ORDER_SUFFIX, as_csr, count_repeats, csr_inputs, listed_format
from .entries import Listing
from .matrix import SparseMatrix
from .pattern import Pattern


class SparseArgument:
    """Its inputs are in compressed rows, whatever its format. One more gives the caller's order, if that is needed."""

    def __init__(self, name: str, example: Any, new_input: Callable[[str, ArrayType], Array]) -> None:
        with blamed_on_input(name):
            csr = as_csr(example)
            format, repeats = listed_format(example), count_repeats(example, csr)
        parts = csr_inputs(name, csr, {})
        indptr, indices, data = (new_input(part, type_of(array)) for part, array in parts.items())
        self.indices_name, self.order_matters = f"{name}_indices", False

        @functools.cache
        def places() -> Array | None:
            self.order_matters = True
            return None if format == "csr" else new_input(name + ORDER_SUFFIX, ArrayType(data.shape, INT64))

        pattern = Pattern(indptr, indices, csr.shape)
        pattern.like(lambda: Pattern(csr.indptr, csr.indices, csr.shape).example_cells())
        self.matrix = SparseMatrix(pattern, data, Listing(format, places, repeats))
