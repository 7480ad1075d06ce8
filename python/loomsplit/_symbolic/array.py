"""The symbolic array, and how values become nodes of the graph."""

from __future__ import annotations

import contextlib
import functools
import marshal
import math
import sys
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from typing import Any, Literal, NamedTuple, NoReturn, Protocol, TypeAlias, TypeVar

import numpy as np
import numpy.typing as npt

from .._base import scipy as _scipy
from .._base.arguments import Shape
from .._base.conversion import has_labels, refuse_numpy_matrix, to_numpy
from .._base.dtypes import (
    CODES, COMPLEX64, COMPUTED, DTYPES, FLOAT32, PYTHON_SCALARS, DType, NDArray, as_buffer, converted, is_half, kind_of,
    name_of, order_of, promote, promote_pair, real_dtype, supported,
)
from .._base.tracing import Check, Trace, current_trace
from ..errors import Invalid, InvalidType
from .in_place import Memory, expect_unchanged, record_write

ArrayLike: TypeAlias = "Array | npt.ArrayLike | Sequence[Any]"
Operand: TypeAlias = Any  # what `operand` gives: an Array, a NumPy array or a Python scalar
Made = TypeVar("Made")
Function = TypeVar("Function", bound=Callable[..., Any])
Spelling: TypeAlias = Literal["operator", "in place", "method", "numpy", "ls"]

ASKING_MEMBERS: set[object] = set()  # Array's members that go through `use`.
FUNCTIONS: dict[str, Callable[..., Any]] = {}  # What Array's methods call. `_dispatch` fills it.


def _call(function: str, *args: Any, **options: Any) -> Array:
    result: Array = FUNCTIONS[function](*args, **options)
    return result


def is_foreign(value: object) -> bool:
    """Whether it is or holds another library's object, or an array in the place of one. See `_stand_ins`."""
    if type(value) in _PLAIN_TYPES or type(value) is slice:
        return False
    if isinstance(value, (list, tuple)):
        return any(map(is_foreign, value))
    return isinstance(value, Array) or has_labels(value)


def use(spelling: Spelling, name: str, function: Callable[..., Made], /, *args: Any, **options: Any) -> Made:
    """Calls a function of plain arrays, unless an argument is foreign. Then its library's list decides."""
    if not any(map(is_foreign, (*args, *options.values()) if options else args)):
        return function(*args, **options)
    result: Made = FUNCTIONS["listed_use"](spelling, name, function, args, options)
    return result


def _operator(function: str, reflected: bool = False) -> Callable[..., Array]:
    """Calls `ls.<function>`. Python's operators on Python scalars give Python scalars, so weak stays weak."""

    def method(self: Array, *others: ArrayLike) -> Array:
        operands = others + (self,) if reflected else (self,) + others
        if type(self) is not Array or (others and type(others[0]) not in _PLAIN_TYPES):
            plain: Callable[..., Array] = FUNCTIONS[function]
            if any(map(_scipy.is_sparse, others)):
                plain = functools.partial(FUNCTIONS["sparse"], function)
            return use("operator", function, plain, *operands)
        result: Array = FUNCTIONS[function](*operands)
        return result.with_weakness(True) if self.weak and all(map(is_weak, others)) else result

    ASKING_MEMBERS.add(method)
    return method


def _augmented(function: str, symbol: str) -> Callable[..., Array]:
    """As in NumPy, an array keeps its dtype if that is of the result's kind, and a scalar is only replaced."""
    operator = _operator(function)

    def plain(self: Array, other: ArrayLike) -> Array:
        result = operator(self, other)
        if not self.is_scalar:
            result = result.astype(self.dtype if order_of(result.dtype) == order_of(self.dtype) else result.dtype)
            result.is_scalar = False
            record_write(self, symbol)
        return result

    def method(self: Array, other: ArrayLike) -> Array:
        return use("in place", function, plain, self, other)

    ASKING_MEMBERS.add(method)
    return method


def _method(function: str) -> Callable[..., Array]:
    def method(self: Array, *args: Any, **options: Any) -> Array:
        result: Array = use("method", function, FUNCTIONS[function], self, *args, **options)
        return result

    method.__doc__ = f"As `ls.{function}`."
    ASKING_MEMBERS.add(method)
    return method


class Parts(NamedTuple):
    """The nodes of a complex array."""

    real: int
    imag: int | None  # One that was made from a real array needs none.


class Selection(Protocol):
    """`x.at[key]`. Each update gives a new array. Where an index is repeated, updates apply in the indices' order."""

    def get(self) -> Array: ...
    def set(self, value: ArrayLike) -> Array: ...
    def add(self, value: ArrayLike) -> Array: ...
    def subtract(self, value: ArrayLike) -> Array: ...
    def multiply(self, value: ArrayLike) -> Array: ...
    def min(self, value: ArrayLike) -> Array: ...
    def max(self, value: ArrayLike) -> Array: ...


class Selector(Protocol):
    def __getitem__(self, key: Any) -> Selection: ...


class Array(Memory):
    """A value in a graph that is being traced. It has a shape and a dtype, but no data.

    A `weak` array stands for a Python scalar, such as a loop's counter, and gives way to other dtypes as one does.
    """

    __slots__ = ("trace", "node", "dtype", "_shape", "weak")
    # Every `isinstance` that fails calls this, so code that runs for each array first asks `type(x) is Array`.
    __class__ = property(_scipy.class_unless_compared)  # type: ignore[assignment]
    __pandas_priority__ = 5000  # pandas then leaves `series * x` to this class.

    def __init__(self, trace: Trace, node: int | Parts, dtype: DType, shape: Shape, weak: bool = False) -> None:
        self.trace, self.node, self.dtype = trace, node, dtype
        self._shape, self.weak, self.is_scalar = shape, weak, not shape
        self.scope, self.viewed, self.writes = trace.scope, None, ()

    def copy(self) -> Array:
        self.expect_trace(current_trace())
        result = Array(self.trace, self.node, self.dtype, self._shape)
        return result if self.is_scalar else result.as_array()

    def as_array(self) -> Array:
        """Makes a new one, which has no axes, an array and no scalar."""
        self.is_scalar = False
        return self

    def unwrapped(self) -> Array:
        """The plain array, which a stand-in for another library's object wraps."""
        return self

    def __copy__(self) -> Array:
        return self.copy().with_weakness(self.weak)

    def __deepcopy__(self, memo: object) -> Array:
        return self.__copy__()

    def with_weakness(self, weak: bool) -> Array:
        return self if weak == self.weak else Array(self.trace, self.node, self.dtype, self.shape, weak)

    def expect_trace(self, trace: Trace) -> None:
        if self.trace is not trace:
            raise Invalid(f"{self!r} belongs to another call of ls.trace")
        if self.viewed is not None or self.writes:
            expect_unchanged(self)

    @property
    def shape(self) -> Shape:
        return self._shape

    @shape.setter
    def shape(self, shape: Shape) -> None:
        raise InvalidType("an array can't be changed in place; write x = x.reshape(shape)")

    @property
    def ndim(self) -> int:
        return len(self._shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def T(self) -> Array:
        return _call("transpose", self)

    @property
    def mT(self) -> Array:
        return _call("swapaxes", self, -1, -2)

    @property
    def real(self) -> Array:
        return _call("real", self)

    @property
    def imag(self) -> Array:
        return _call("imag", self)

    @property
    def at(self) -> Selector:
        """For `x.at[key].set(value)`, and likewise `add`, `subtract`, `multiply`, `min` and `max`."""
        selector: Selector = FUNCTIONS["at"](self)
        return selector

    def astype(self, dtype: npt.DTypeLike) -> Array:
        result = convert(self.with_weakness(False), supported(dtype)).copy()
        return result if self.is_scalar else result.as_array()

    def conj(self) -> Array:
        """Unlike `ls.conj`, it gives a real array itself."""
        return _call("conj", self) if self.dtype.kind == "c" or self.is_scalar else self

    def flatten(self) -> Array:
        return _call("ravel", self).copy()

    def reshape(self, *shape: Any) -> Array:
        return _call("reshape", self, shape[0] if len(shape) == 1 else shape)

    def transpose(self, *axes: Any) -> Array:
        return _call("transpose", self, axes[0] if len(axes) == 1 else axes or None)

    sum, mean, max, min = _method("sum"), _method("mean"), _method("max"), _method("min")
    argmax, argmin, any, all = _method("argmax"), _method("argmin"), _method("any"), _method("all")
    cumsum, dot, clip, take = _method("cumsum"), _method("dot"), _method("clip"), _method("take")
    ravel, squeeze, argsort = _method("ravel"), _method("squeeze"), _method("argsort")
    prod, var, std, round = _method("prod"), _method("var"), _method("std"), _method("round")
    swapaxes, diagonal = _method("swapaxes"), _method("diagonal")
    repeat, view, conjugate = _method("repeat"), _method("view"), conj

    __neg__ = _operator("negative")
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

    __iadd__, __isub__, __imul__ = _augmented("add", "+="), _augmented("subtract", "-="), _augmented("multiply", "*=")
    __itruediv__, __ifloordiv__ = _augmented("divide", "/="), _augmented("floor_divide", "//=")
    __imod__, __ipow__, __imatmul__ = _augmented("mod", "%="), _augmented("power", "**="), _augmented("matmul", "@=")
    __iand__, __ior__ = _augmented("bitwise_and", "&="), _augmented("bitwise_or", "|=")
    __ilshift__, __irshift__ = _augmented("left_shift", "<<="), _augmented("right_shift", ">>=")
    __ixor__ = _augmented("bitwise_xor", "^=")

    def __pos__(self) -> Array:
        return Array(self.trace, self.copy().node, self.dtype, self.shape, self.weak)

    def __divmod__(self, other: ArrayLike) -> tuple[Array, Array]:
        return self // other, self % other

    def __rdivmod__(self, other: ArrayLike) -> tuple[Array, Array]:
        return self.__rfloordiv__(other), self.__rmod__(other)

    def __getitem__(self, key: Any) -> Array:
        part: Array = use("method", "index", FUNCTIONS["index"], self, key)
        return part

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
        if (opaque := _scipy.opaque_operand(sys._getframe(1))) is not None:
            return opaque
        raise InvalidType(
            f"{self!r} has no value while tracing, so NumPy can't use it; "
            "call the function in ls, and index a NumPy array as ls.asarray(a)[i]"
        )

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *args: Any, **options: Any) -> Any:
        name = ufunc.__name__ if method == "__call__" else f"{ufunc.__name__}.{method}"
        return _call("numpy_call", "numpy", name, args, options)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        return _call("numpy_call", function.__module__, function.__name__, args, options)

    def __repr__(self) -> str:
        return f"Array({type_name(self.dtype, self.shape)})"


_PLAIN_TYPES = {Array, *PYTHON_SCALARS}


def type_name(dtype: DType, shape: Shape) -> str:
    return f"{name_of(dtype)}[{','.join(map(str, shape))}]"


def is_weak(value: Any) -> bool:
    return value.weak if type(value) is Array else type(value) in PYTHON_SCALARS


def _holds_arrays(value: Any) -> bool:
    return isinstance(value, Array) or (isinstance(value, list | tuple) and any(map(_holds_arrays, value)))


def operand(value: Any) -> Operand:
    """Keeps constants out of the graph until the dtype that they are needed in is known."""
    if type(value) in _PLAIN_TYPES:
        return value
    if isinstance(value, Array):
        return value.unwrapped()
    if _holds_arrays(value):
        return _call("stack", value)
    data = _constant(value)
    return data.astype(supported(data.dtype), copy=False)


def _constant(value: Any) -> NDArray:
    if type(value).__module__.startswith("jax") and type(value).__name__.endswith("Tracer"):
        raise InvalidType("Loomsplit's operations can't take a value that JAX is tracing; to use them, call ls.trace")
    if _scipy.is_sparse(value):
        raise InvalidType("a sparse matrix is no array; use A @ x, A.data or A.toarray()")
    refuse_numpy_matrix(value)
    return to_numpy(value)


def dtype_of(value: Operand) -> DType:
    dtype: DType = PYTHON_SCALARS[type(value)] if type(value) in PYTHON_SCALARS else value.dtype
    return dtype


def shape_of(value: Operand) -> Shape:
    return getattr(value, "shape", ())


def common_dtype(values: Iterable[Operand]) -> DType:
    return promote([(dtype_of(value), is_weak(value)) for value in values])


def fits(number: int, dtype: DType) -> bool:
    if dtype.kind == "u":
        return 0 <= number < 1 << 8 * dtype.itemsize
    return dtype.kind != "i" or -(limit := 1 << (8 * dtype.itemsize - 1)) <= number < limit


def _expect_fit(number: int, dtype: DType) -> None:
    if not fits(number, dtype):
        raise Invalid(f"the Python integer {number} is out of range for {dtype}")


def _new_constant(trace: Trace, data: NDArray, dtype: DType) -> Array:
    if dtype.kind == "c":
        real, imag = (np.asarray(part, order="C") for part in (data.real, data.imag))
        is_real = not imag.reshape(-1).view(np.uint8).any()
        part = real_dtype(dtype)
        return from_parts(_new_constant(trace, real, part), None if is_real else _new_constant(trace, imag, part))
    return Array(trace, trace.builder.constant((CODES[dtype], data.shape), as_buffer(data)), dtype, data.shape)


def _new_scalar(trace: Trace, value: complex, dtype: DType) -> Array:
    """A program repeats a few numbers, and NumPy is slow to convert them."""
    key = marshal.dumps(value), dtype  # Equality wouldn't tell zeros or NaNs by their signs.
    if (node := trace.scalars.get(key)) is None:
        if type(value) is int:
            _expect_fit(value, dtype)
        node = trace.scalars[key] = _new_constant(trace, converted(value, dtype), dtype).node
    trace.here()  # A graph's file lists this line too.
    return Array(trace, node, dtype, ())


def convert(value: Operand, dtype: DType) -> Array:
    """The operand as a node of this dtype."""
    trace = current_trace()
    if isinstance(value, Array) and value.dtype == dtype:
        value.expect_trace(trace)
        return value.with_weakness(False)
    is_complex = dtype_of(value).kind == "c"
    if is_complex and dtype.kind not in "bc":
        raise InvalidType(f"{name_of(dtype)} can't hold complex numbers; take x.real, x.imag or abs(x)")
    if type(value) in PYTHON_SCALARS:
        return _new_scalar(trace, value, dtype)
    if not isinstance(value, Array):
        return _new_constant(trace, converted(value, dtype), dtype)
    if value.weak and dtype not in PYTHON_SCALARS.values():
        trace.narrowings += 1
    if dtype.kind == "c":
        real, imag = parts(value) if is_complex else (value, None)
        part = real_dtype(dtype)
        return from_parts(convert(real, part), None if is_known_real(value) else convert(imag, part))
    result = _call("not_equal", value, 0) if is_complex else add_node("cast", [value], [CODES[dtype]])
    if value.weak and value.dtype.kind == "i" and dtype.kind in "iu":
        message = f"a counter or Python integer is out of range for {dtype}; widen the array, or wrap it with astype"
        trace.check(node_of(_call("equal", result, value), trace), message)
    return result


def asarray(x: ArrayLike, dtype: npt.DTypeLike = None) -> Array:
    """Unlike `ls.asarray`, it leaves a scalar one."""
    if dtype is None:
        value = operand(x)
        return convert(value, dtype_of(value))
    if type(x) in PYTHON_SCALARS or _holds_arrays(x):
        return convert(operand(x), supported(dtype))
    data, wanted = _constant(x), supported(dtype)
    if kind_of(data.dtype) not in "biufc":
        raise InvalidType(f"the dtype {data.dtype} can't be converted to {wanted}")
    if isinstance(x, list | tuple) and data.dtype.kind in "iu" and data.size:
        for extreme in (data.min(), data.max()):
            _expect_fit(int(extreme), wanted)
    return convert(data, wanted)


def array(x: ArrayLike, dtype: npt.DTypeLike = None) -> Array:
    """As `asarray`, but always a copy."""
    return asarray(x, dtype).copy().as_array()


def snapshot(value: Any) -> Operand:
    """As `operand`, for a value that is kept while the user's code goes on."""
    kept = operand(value)
    return kept.copy() if isinstance(kept, np.ndarray) else kept


def promoted(values: Iterable[ArrayLike]) -> list[Array]:
    operands = list(map(operand, values))
    dtype = common_dtype(operands)
    return [convert(value, dtype) for value in operands]


def parts(z: Array) -> tuple[Array, Array]:
    """Of a complex array."""
    assert isinstance(z.node, Parts)
    z.expect_trace(current_trace())
    real = Array(z.trace, z.node.real, real_dtype(z.dtype), z.shape)
    if z.node.imag is None:
        return real, _call("zeros_like", real)
    return real, Array(z.trace, z.node.imag, real.dtype, z.shape)


def from_parts(real: Array, imag: Array | None) -> Array:
    """They are `float32` or `float64` alike, and broadcast."""
    trace = current_trace()
    if imag is not None and imag.shape != real.shape:
        real, imag = (_call("broadcast_to", x, np.broadcast_shapes(real.shape, imag.shape)) for x in (real, imag))
    nodes = Parts(node_of(real, trace), None if imag is None else node_of(imag, trace))
    return Array(trace, nodes, promote_pair(real.dtype, COMPLEX64), real.shape)


def is_known_real(z: Array) -> bool:
    return not isinstance(z.node, Parts) or z.node.imag is None


def node_of(array: Array, trace: Trace) -> int:
    """For a complex array it adds a node that joins the parts."""
    array.expect_trace(trace)
    return array.node if isinstance(array.node, int) else node_of(add_node("complex", parts(array)), trace)


def from_node(node: int, dtype: DType, shape: Shape) -> Array:
    """The inverse of `node_of`."""
    whole = Array(current_trace(), node, dtype, shape)
    return from_parts(add_node("real", [whole]), add_node("imag", [whole])) if dtype.kind == "c" else whole


def add_node(op: str, operands: Sequence[Array], attrs: Sequence[int] = ()) -> Array:
    """Adds one operation of src/graph/op.h, whose rule checks the operands and gives the result's type."""
    trace, nodes = current_trace(), []
    for array in operands:  # A comprehension would cost one more call.
        nodes.append(node_of(array, trace))
    node, (code, shape) = trace.builder.op(op, nodes, attrs)
    return Array(trace, node, DTYPES[code], shape)


def apply(op: str, operands: Sequence[Array], attrs: Sequence[int] = ()) -> Array:
    """As `add_node`, but for any dtype."""
    for array in operands:
        if array.dtype not in COMPUTED:
            return _call("spell_out", op, operands, attrs)
    return add_node(op, operands, attrs)


def rounded_once(operands: int = 1) -> Callable[[Function], Function]:
    """For a function of several steps: if its first `operands` are halves, it works in `float32` and rounds last."""

    def decorate(function: Any) -> Any:
        @functools.wraps(function)
        def wrapper(*args: Any, **options: Any) -> Any:
            values = [operand(x) for x in args[:operands]]
            if not is_half(dtype := common_dtype(values)):
                return function(*values, *args[operands:], **options)
            result = function(*(convert(x, dtype).astype(FLOAT32) for x in values), *args[operands:], **options)
            return result.astype(dtype) if result.dtype == FLOAT32 else result

        return wrapper

    return decorate


def hoisted(make: Callable[[], Made], *operands: Array, key: Hashable = None) -> Made:
    """Traces `make`, which reads only `operands`, before the open loops and branches that those lie outside of.

    The compiler can't do that for an operation that may fail, such as one with indices. Its checks stay here, so that
    they fail only a run that gets here. With a `key`, later calls share what the first one has traced.
    """
    trace = current_trace()
    for array in operands:
        array.expect_trace(trace)
    nodes = [node for x in operands for node in (x.node if isinstance(x.node, Parts) else [x.node]) if node is not None]
    depth = max(map(trace.builder.depth_of, nodes))
    shared = trace.memo.setdefault((hoisted, depth), {})
    traced: tuple[Made, list[Check]] = shared.get(key) or trace.outside_without_checks(depth, make)
    if key is not None:
        shared[key] = traced
    trace.check_once(traced[1])
    return traced[0]


@contextlib.contextmanager
def hoisting_apart() -> Iterator[None]:
    """For a loop's condition. The body has the same params, but can't see what is worked out from them here."""
    trace = current_trace()
    outer = trace.memo.pop(place := (hoisted, trace.builder.depth()), {})
    try:
        yield
    finally:
        trace.memo[place] = outer
