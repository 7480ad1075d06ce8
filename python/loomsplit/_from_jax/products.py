"""`dot_general` as one `matmul`, arranged so that little is copied on the way in and out."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from .._array import Array


class _Factor(NamedTuple):
    array: Array
    batch: Sequence[int]
    inner: Sequence[int]

    @property
    def free(self) -> list[int]:
        return [axis for axis in range(self.array.ndim) if axis not in (*self.batch, *self.inner)]

    def extents(self, axes: Sequence[int]) -> list[int]:
        return [self.array.shape[axis] for axis in axes]

    def grouped(self, *groups: Sequence[int]) -> Array:
        """With the batch axes, and then one axis for each group."""
        sizes = self.extents(self.batch) + [math.prod(self.extents(group)) for group in groups]
        return self.array.transpose([*self.batch, *(axis for group in groups for axis in group)]).reshape(sizes)

    def copied(self, *order: int) -> int:
        """How many elements that order of axes moves."""
        long = [axis for axis in (*self.batch, *order) if self.array.shape[axis] > 1]
        return 0 if long == sorted(long) else self.array.size

    def stack_and_columns(self) -> tuple[list[int], list[int]]:
        """The free axes of a right factor. With some on each side of the inner ones, it is a stack of matrices."""
        before = sum(axis < min(self.inner, default=0) for axis in self.free)
        return (self.free[:before], self.free[before:]) if self.free[before:] else ([], self.free)


def _copied(left: _Factor, right: _Factor) -> int:
    stack, columns = right.stack_and_columns()
    return left.copied(*left.free, *left.inner) + right.copied(*stack, *right.inner, *columns)


def dot_general(a: Array, b: Array, numbers: Any) -> Array:
    (a_inner, b_inner), (a_batch, b_batch) = numbers
    if a.ndim == b.ndim == len(a_inner) and a.dtype != bool:
        return (a.transpose(list(a_inner)) * b.transpose(list(b_inner))).sum(dtype=a.dtype)
    first, second = _Factor(a, a_batch, a_inner), _Factor(b, b_batch, b_inner)
    result_size = math.prod(first.extents([*a_batch, *first.free]) + second.extents(second.free))
    swapped = _copied(second, first) + result_size < _copied(first, second)
    left, right = (second, first) if swapped else (first, second)

    stack, columns = right.stack_and_columns()
    if stack:
        product = left.grouped([], left.free, left.inner) @ right.grouped(stack, right.inner, columns)
    else:
        product = left.grouped(left.free, left.inner) @ right.grouped(right.inner, columns)
    shape = left.extents(left.batch) + right.extents(stack) + left.extents(left.free) + right.extents(columns)
    product = product.reshape(shape)
    rows = range(len(a_batch) + len(stack), product.ndim - len(columns))
    others = [axis for axis in range(len(a_batch), product.ndim) if axis not in rows]
    return product.transpose([*range(len(a_batch)), *([*others, *rows] if swapped else [*rows, *others])])
