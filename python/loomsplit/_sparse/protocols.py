"""What Python and NumPy may ask of a sparse matrix. Their defaults would treat it as one opaque object."""

import functools
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

import numpy as np

from .._base.scipy import Sparse, class_unless_compared, is_array_class, is_sparse, opaque_operand
from .._symbolic.array import FUNCTIONS, operand, shape_of, use
from ..errors import Invalid, InvalidType

_ATTRIBUTES = {"imag": "imag", "ndim": "ndim", "real": "real", "shape": "shape", "size": "nnz", "transpose": "T"}
_OF_TYPE_AND_SHAPE = {
    "can_cast", "common_type", "iscomplexobj", "isrealobj", "result_type", "tril_indices_from", "triu_indices_from",
}
_OPERATORS = {"add", "divide", "matmul", "multiply", "subtract"}  # NumPy's arrays and scalars call these ufuncs.


def refuse(what: str) -> NoReturn:
    raise InvalidType(f"{what} can't take a sparse matrix; use A.data or A.toarray()")


def _refused(what: str) -> Callable[..., Any]:
    return lambda *_, **__: refuse(what)


def _comparison(symbol: str) -> Callable[[Any, Any], Any]:
    """Code that tells options apart may compare with `None` or a string."""
    return lambda _, other: NotImplemented if other is None or isinstance(other, str) else refuse(symbol)


def _operator(name: str, operands: Sequence[Any]) -> Any:
    return use("operator", name, functools.partial(FUNCTIONS["sparse"], name), *operands)


def _is_array(matrix: Any) -> bool:
    return bool(matrix._is_array_class) if isinstance(matrix, Protocols) else is_array_class(matrix)


def _stand_in(value: Any) -> Any:
    return np.broadcast_to(np.zeros((), value.dtype), value.shape) if is_sparse(value) else value


class Protocols(Sparse):
    _is_array_class: bool
    __class__ = property(class_unless_compared)  # type: ignore[assignment]
    __hash__ = object.__hash__
    __eq__, __ne__ = _comparison("=="), _comparison("!=")
    __lt__ = __le__ = __gt__ = __ge__ = _refused("a comparison")
    __and__ = __rand__ = __or__ = __ror__ = __xor__ = __rxor__ = __invert__ = _refused("a bitwise operator")
    __lshift__ = __rlshift__ = __rshift__ = __rrshift__ = _refused("a shift")
    __floordiv__ = __rfloordiv__ = __mod__ = __rmod__ = __divmod__ = __rdivmod__ = _refused("// or %")
    __rtruediv__, __pos__, __round__ = _refused("a divisor"), _refused("unary +"), _refused("round")
    __pow__ = __rpow__ = _refused("**, unlike A.power(p),")
    __setitem__ = __delitem__ = _refused("an assignment to a subscript")
    __len__, __reversed__ = _refused("len"), _refused("reversed")
    __bool__, __contains__ = _refused("a test of truth"), _refused("the operator in")
    __int__ = __float__ = __complex__ = __index__ = __trunc__ = _refused("a Python number")

    def __array__(self, *args: Any, **options: Any) -> Any:
        opaque = opaque_operand(sys._getframe(1))
        if opaque is None and sys._getframe(1).f_code.co_name in ("bmat", "_block"):
            raise InvalidType("SciPy can't join traced matrices; call ls.sparse.bmat")
        return refuse("NumPy") if opaque is None else opaque

    def __iter__(self) -> NoReturn:
        """Not a `TypeError`, which NumPy would replace with its own."""
        raise Invalid("a sparse matrix has no rows to iterate over; use A.data or A.toarray()")

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *args: Any, **options: Any) -> Any:
        if method != "__call__" or options or ufunc.__name__ not in _OPERATORS:
            refuse(f"numpy.{ufunc.__name__}")
        return _operator(ufunc.__name__, args)

    def __array_function__(self, function: Any, types: Any, args: Sequence[Any], options: Mapping[str, Any]) -> Any:
        name = function.__name__ if function.__module__.partition(".lib")[0] == "numpy" else ""
        if name in _ATTRIBUTES and len(args) == 1 and not options:
            return getattr(self, _ATTRIBUTES[name])
        is_size_of_axis = name == "size" and options.get("axis", args[1] if len(args) > 1 else None) is not None
        if is_size_of_axis or (name in _OF_TYPE_AND_SHAPE and not options):
            return function(*map(_stand_in, args), **options)
        if name == "dot" and len(args) == 2 and not options:
            if all(map(is_sparse, args)) and any(map(_is_array, args)):
                raise InvalidType("numpy.dot of sparse arrays is no matrix product; use A @ B or A.multiply(B)")
            is_scaling = any(not is_sparse(x) and not shape_of(operand(x)) for x in args)
            return _operator("multiply" if is_scaling else "matmul", args)
        refuse(f"{function.__module__}.{function.__name__}")
