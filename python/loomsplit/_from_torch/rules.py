"""The form of a rule for one of PyTorch's operations."""

from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import torch

from .._base.arguments import Shape
from .._base.dtypes import BOOL, FLOAT32, FLOAT64, INT64, DType, is_half
from .._base.tensors import dtype_of_tensors
from .._dispatch import namespace as ls
from .._foreign.program import Declared
from .._symbolic.array import Array
from ..errors import Invalid

Function = TypeVar("Function", bound=Callable[..., Any])

_NUMBERS = {bool: BOOL, torch.SymBool: BOOL, int: INT64, torch.SymInt: INT64, float: FLOAT64, torch.SymFloat: FLOAT64}
REFUSAL = "loomsplit_refusal"  # With this in its `meta`, a node is unsupported.


class Unsupported(Exception):
    """Its text is what to call the node in an error."""


class Result(NamedTuple):
    """What PyTorch says of a node's result. So its rules of promotion, and of shapes, aren't repeated here."""

    dtype: DType
    shape: Shape
    node: Any
    declared: Declared


def name_of(node: Any) -> str:
    """Also that of the user's call, if this is only a part of it."""
    name = str(getattr(node.target, "overloadpacket", node.target.__name__))
    call = node.meta.get("torch_fn", ("", ""))[1].partition(".")[2].partition(".")[0].strip("_")
    return name if call in name else f"{name} (in {call})"


def op_of(node: Any) -> str:
    """Its ATen operation's bare name, which is the same in place. Other nodes have none."""
    return str(getattr(node.target, "overloadpacket", "")).removeprefix("aten.").removesuffix("_")


def result_of(node: Any, example: Any) -> Result:
    if not isinstance(example, torch.Tensor):
        dtype = _NUMBERS.get(type(example))
        return Result(dtype or BOOL, (), node, Declared(dtype))
    if example.layout != torch.strided:
        raise Unsupported(f"{name_of(node)} on sparse tensors")
    sizes = [size.node.maybe_as_int() if isinstance(size, torch.SymInt) else size for size in example.shape]
    if None in sizes:
        raise Unsupported(f"{name_of(node)}, whose shape depends on the data")
    try:
        dtype = dtype_of_tensors(example.dtype)
    except Invalid:
        raise Unsupported(f"{name_of(node)} on {example.dtype}") from None
    return Result(dtype, tuple(sizes), node, Declared(dtype, tuple(sizes)))


class TorchRule(NamedTuple):
    """`apply` gets the first `Result`, and then the schema's arguments. It gives an array, or a list of them.

    `prepare` may first change the positional and the keyword arguments, in which tensors are still nodes.
    """

    apply: Callable[..., Any]
    prepare: Callable[[list[Any], dict[str, Any]], Any] = lambda *arguments: arguments


RULES: dict[str, TorchRule] = {}  # By "name.overload", or by the bare name for the usual overloads.


def rule(*names: str, **options: Any) -> Callable[[Function], Function]:
    def register(function: Function) -> Function:
        RULES.update(dict.fromkeys(names, TorchRule(function, **options)))
        return function

    return register


def cast(x: Any, dtype: DType) -> Array:
    """As in PyTorch, a Python integer wraps, and a real dtype drops the imaginary part."""
    if type(x) in (float, complex) and dtype.kind in "fc" and (type(x) is float or dtype.kind == "c"):
        return ls.asarray(x if abs(x) < 6e4 else ls.asarray(x), dtype)  # NumPy would warn of an overflow.
    array = ls.asarray(x)
    return array if array.dtype == dtype else (array if dtype.kind in "bc" else ls.real(array)).astype(dtype)


def common_dtype(out: Result) -> DType:
    """Of the two operands."""
    numbers = {torch.SymBool: False, torch.SymInt: 0, torch.SymFloat: 0.0}
    examples = [x.meta["val"] if isinstance(x, torch.fx.Node) else x for x in out.node.args]
    return dtype_of_tensors(torch.result_type(*(numbers.get(type(x), x) for x in examples)))


def computed_in(dtype: DType) -> DType:
    return FLOAT32 if is_half(dtype) else dtype


def expect_no_doubt(is_doubtful: Array) -> None:
    ls.check(~is_doubtful.any(), "an operand has NaN or an infinity, on which kernels disagree; replace those first")


def with_an_axis(x: Array) -> Array:
    """PyTorch lets a scalar have the axis 0."""
    return x if x.ndim else x[None]
