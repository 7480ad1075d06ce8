"""The symbolic array, and how values become nodes of the graph."""

from __future__ import annotations

import dataclasses
import math
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, NoReturn, TypeAlias

import numpy as np
import numpy.typing as npt

import loomsplit as ls

from . import _numpy_calls
from ._arguments import Shape
from ._dtypes import CODES, DTYPES, PYTHON_SCALARS, DType, promote, supported
from ._tracing import Trace, current_trace
from .errors import Invalid, InvalidType

if TYPE_CHECKING:
    from ._sharding import Layout
    from ._updates import Indexer

ArrayLike: TypeAlias = "Array | npt.ArrayLike | Sequence[Any]"
Operand: TypeAlias = Any  # what `operand` gives: an Array, a NumPy array or a Python scalar


def _operator(function: str, reflected: bool = False) -> Callable[..., Array]:
    """Calls `ls.<function>`. Python's operators on Python scalars give Python scalars, so weak stays weak."""

    def method(self: Array, *others: ArrayLike) -> Array:
        result: Array = getattr(ls, function)(*others, self) if reflected else getattr(ls, function)(self, *others)
        return result.with_weakness(True) if self.weak and all(map(is_weak, others)) else result

    return method


def _method(function: str) -> Callable[..., Array]:
    def method(self: Array, *args: Any, **options: Any) -> Array:
        result: Array = getattr(ls, function)(self, *args, **options)
        return result

    method.__doc__ = f"As `ls.{function}`."
    return method


class Array:
    """A value in a graph that is being traced. It has a shape and a dtype, but no data.

    A `weak` array stands for a Python scalar, such as a loop's counter, and gives way to other dtypes as one does.
    """

    __slots__ = ("trace", "node", "dtype", "shape", "weak")
    layout: Layout | None = None  # how a sharded array is split

    def __init__(self, trace: Trace, node: int, dtype: DType, shape: Shape, weak: bool = False) -> None:
        self.trace, self.node, self.dtype, self.shape, self.weak = trace, node, dtype, shape, weak

    def with_weakness(self, weak: bool) -> Array:
        return self if weak == self.weak else Array(self.trace, self.node, self.dtype, self.shape, weak)

    def expect_trace(self, trace: Trace) -> None:
        if self.trace is not trace:
            raise Invalid(f"{self!r} belongs to another call of ls.trace")

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def T(self) -> Array:
        return ls.transpose(self)

    @property
    def mT(self) -> Array:
        return ls.swapaxes(self, -1, -2)

    @property
    def at(self) -> Indexer:
        """For `x.at[key].set(value)`, and likewise `add`, `subtract`, `multiply`, `min` and `max`."""
        from ._updates import Indexer  # It needs this module.

        return Indexer(self)

    def astype(self, dtype: npt.DTypeLike) -> Array:
        return convert(self.with_weakness(False), supported(dtype))

    def reshape(self, *shape: Any) -> Array:
        return ls.reshape(self, shape[0] if len(shape) == 1 else shape)

    def transpose(self, *axes: Any) -> Array:
        return ls.transpose(self, axes[0] if len(axes) == 1 else axes or None)

    sum, mean, max, min = _method("sum"), _method("mean"), _method("max"), _method("min")
    argmax, argmin, any, all = _method("argmax"), _method("argmin"), _method("any"), _method("all")
    cumsum, dot, clip, take = _method("cumsum"), _method("dot"), _method("clip"), _method("take")
    ravel, flatten, squeeze, argsort = _method("ravel"), _method("ravel"), _method("squeeze"), _method("argsort")
    prod, var, std, round = _method("prod"), _method("var"), _method("std"), _method("round")
    swapaxes, diagonal, copy = _method("swapaxes"), _method("diagonal"), _method("asarray")
    repeat, conj = _method("repeat"), _method("asarray")

    __neg__, __pos__ = _operator("negative"), _operator("asarray")
    __abs__, __invert__ = _operator("abs"), _operator("invert")
    __add__, __radd__ = _operator("add"), _operator("add", True)
    __sub__, __rsub__ = _operator("subtract"), _operator("subtract", True)
    __mul__, __rmul__ = _operator("multiply"), _operator("multiply", True)
    __truediv__, __rtruediv__ = _operator("divide"), _operator("divide", True)
    __floordiv__, __rfloordiv__ = _operator("floor_divide"), _operator("floor_divide", True)
    __mod__, __rmod__ = _operator("mod"), _operator("mod", True)
    __pow__, __rpow__ = _operator("power"), _operator("power", True)
    __matmul__, __rmatmul__ = _operator("matmul"), _operator("matmul", True)
    __and__, __rand__ = _operator("bitwise_and"), _operator("bitwise_and", True)
    __or__, __ror__ = _operator("bitwise_or"), _operator("bitwise_or", True)
    __xor__, __rxor__ = _operator("bitwise_xor"), _operator("bitwise_xor", True)
    __lshift__, __rlshift__ = _operator("left_shift"), _operator("left_shift", True)
    __rshift__, __rrshift__ = _operator("right_shift"), _operator("right_shift", True)
    __lt__, __le__ = _operator("less"), _operator("less_equal")
    __gt__, __ge__ = _operator("greater"), _operator("greater_equal")
    __eq__, __ne__ = _operator("equal"), _operator("not_equal")  # type: ignore[assignment]

    def __divmod__(self, other: ArrayLike) -> tuple[Array, Array]:
        return self // other, self % other

    def __rdivmod__(self, other: ArrayLike) -> tuple[Array, Array]:
        return self.__rfloordiv__(other), self.__rmod__(other)

    def __getitem__(self, key: Any) -> Array:
        return ls._indexing.index(self, key)

    def __setitem__(self, key: Any, value: Any) -> NoReturn:
        raise InvalidType("an array can't be changed in place; write x = x.at[key].set(value)")

    def __len__(self) -> int:
        if not self.shape:
            raise InvalidType("a scalar has no length")
        return self.shape[0]

    def __iter__(self) -> Iterator[Array]:
        return (self[i] for i in range(len(self)))

    def __bool__(self) -> NoReturn:
        raise InvalidType(
            f"{self!r} has no value while tracing, so Python can't branch on it; "
            "use ls.cond, ls.where or ls.while_loop, and & | ~ in place of and, or, not"
        )

    def __index__(self) -> NoReturn:
        raise InvalidType(f"{self!r} has no value while tracing, so it can't become a Python number")

    __int__ = __float__ = item = __index__

    def __format__(self, spec: str) -> str:
        if spec:
            raise InvalidType(f"{self!r} has no value while tracing; to see it during the run, use ls.log(name, value)")
        return repr(self)

    def __array__(self, *args: Any, **options: Any) -> npt.NDArray[Any]:
        # SciPy leaves `matrix @ x` to `x` only if NumPy makes one opaque object of it.
        if sys._getframe(1).f_globals.get("__name__", "").startswith("scipy.sparse._base"):
            return np.empty((), object)
        raise InvalidType(
            f"{self!r} has no value while tracing, so NumPy can't use it; "
            "call the function in ls, and index a NumPy array as ls.asarray(a)[i]"
        )

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *args: Any, **options: Any) -> Any:
        name = ufunc.__name__ if method == "__call__" else f"{ufunc.__name__}.{method}"
        return _numpy_calls.call("numpy", name, args, options)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        return _numpy_calls.call(function.__module__, function.__name__, args, options)

    def __repr__(self) -> str:
        return f"Array({type_name(self.dtype, self.shape)})"


def type_name(dtype: DType, shape: Shape) -> str:
    return f"{dtype}[{','.join(map(str, shape))}]"


def is_weak(value: Any) -> bool:
    return value.weak if type(value) is Array else type(value) in PYTHON_SCALARS


def _holds_arrays(value: Any) -> bool:
    return isinstance(value, Array) or (isinstance(value, list | tuple) and any(map(_holds_arrays, value)))


def operand(value: Any) -> Operand:
    """Keeps constants out of the graph until the dtype that they are needed in is known."""
    if isinstance(value, Array) or type(value) in PYTHON_SCALARS:
        return value
    if _holds_arrays(value):
        return ls.stack(value)
    if type(value).__module__.startswith("jax") and type(value).__name__.endswith("Tracer"):
        raise InvalidType("Loomsplit's operations can't take a value that JAX is tracing; to use them, call ls.trace")
    data = np.asarray(value)
    if data.dtype == object:
        if ls._sharding.is_sparse(value):
            raise InvalidType("a sparse matrix can only multiply an array, as in A @ x")
        if dataclasses.is_dataclass(value):
            raise InvalidType(f"{type(value).__name__} is a dataclass; keep arrays in a NamedTuple or a dict")
        raise InvalidType(f"expected an array or a number, but got {type(value).__name__}")
    return data.astype(supported(data.dtype), copy=False)


def dtype_of(value: Operand) -> DType:
    dtype: DType = PYTHON_SCALARS[type(value)] if type(value) in PYTHON_SCALARS else value.dtype
    return dtype


def shape_of(value: Operand) -> Shape:
    return getattr(value, "shape", ())


def common_dtype(values: Iterable[Operand]) -> DType:
    return promote([(dtype_of(value), is_weak(value)) for value in values])


def fits(number: int, dtype: DType) -> bool:
    return dtype.kind != "i" or -(limit := 1 << (8 * dtype.itemsize - 1)) <= number < limit


def convert(value: Operand, dtype: DType) -> Array:
    """The operand as a node of this dtype."""
    trace = current_trace()
    if not isinstance(value, Array):
        if type(value) is int and not fits(value, dtype):
            raise Invalid(f"the Python integer {value} is out of range for {dtype}")
        data = np.asarray(value, dtype, order="C")
        return Array(trace, trace.here().constant((CODES[dtype], data.shape), data), dtype, data.shape)
    if value.dtype == dtype:
        value.expect_trace(trace)
        return value.with_weakness(False)
    if value.weak and dtype.itemsize == 4:
        trace.narrowings += 1
    return apply("cast", [value], [CODES[dtype]])


def asarray(x: ArrayLike, dtype: npt.DTypeLike = None) -> Array:
    """`x` as a symbolic array. Python and NumPy values become constants."""
    if dtype is None:
        value = operand(x)
        return convert(value, dtype_of(value))
    return convert(operand(x) if _holds_arrays(x) else x, supported(dtype))


def promoted(values: Iterable[ArrayLike]) -> list[Array]:
    operands = [operand(value) for value in values]
    dtype = common_dtype(operands)
    return [convert(value, dtype) for value in operands]


def node_of(array: Array, trace: Trace) -> int:
    array.expect_trace(trace)
    return array.node


def apply(op: str, operands: Sequence[Array], attrs: Sequence[int] = ()) -> Array:
    """Adds one operation of src/graph/op.h, whose rule checks the operands and gives the result's type."""
    for array in operands:
        if array.layout is not None:
            return ls._sharding.expand(op, operands, attrs)
    trace = current_trace()
    node, (code, shape) = trace.here().op(op, [node_of(array, trace) for array in operands], attrs)
    return Array(trace, node, DTYPES[code], shape)
