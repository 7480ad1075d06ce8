"""A program must make the export's calls when it is given ordinary tensors. See journal/rehearsing.md.

The export notes each call that the program makes into PyTorch. The program is then called again with blanks, ordinary
tensors that hold no values, and each call is answered from the notes. Any other call shows that it could tell.
"""

import collections
import contextlib
import dataclasses
import functools
import gc
import math
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
import torch
from torch._higher_order_ops import utils as control_flow
from torch._subclasses.fake_tensor import FakeTensor, is_fake
from torch.utils import _pytree

from . import numpy_memory, python_numbers
from .holders import BLANK
from .made_up import MadeUp
from .python_numbers import pythons_functions
from .threads import is_exporter
from .weights import READERS, is_real

_SYMBOLS = torch.SymInt, torch.SymFloat, torch.SymBool
_PLAIN = int, float, complex, str, bytes, range, np.generic, torch.dtype, torch.device, torch.memory_format
_TRANSFORMS = "torch._functorch", "torch.autograd.forward_ad", "torch.nn.parameter"
_OURS = python_numbers.__name__, numpy_memory.__name__
_IN_BETWEEN = "torch.", f"{__package__}.memory"
_LOOP = "a loop or branch"


class Differs(BaseException):
    """The program mustn't catch it."""


class _Anything:
    def __eq__(self, _: object) -> bool:
        return True


@dataclasses.dataclass
class _Constant:
    tensor: Any

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, _Constant):
            return NotImplemented
        a, b = self.tensor, other.tensor
        return a is b or ((a.shape, a.dtype) == (b.shape, b.dtype) and bool(a.isclose(b, 0, 0, True).all()))


@dataclasses.dataclass
class _Computed(_Anything):
    """A number that the program has computed from those of `item()`. It equals the text of the rehearsal's."""

    expression: Any
    made_up: MadeUp

    def __eq__(self, other: object) -> bool:
        if type(other) is not str:
            return True
        try:
            ours = float(self.expression.xreplace(self.made_up.values))
            return math.isclose(ours, float(other), rel_tol=1e-6, abs_tol=1e-9)
        except Exception:  # SymPy raises many kinds, as when not all of it was made up.
            return True


@dataclasses.dataclass
class _Result:
    number: int | None  # None for a transform's.
    shape: list[int]
    dtype: Any
    device: Any


class _Entry(NamedTuple):
    function: Any
    arguments: Any
    result: Any


def blank(shape: Iterable[int], dtype: Any, device: Any) -> Any:
    tensor = torch.full((), math.nan if dtype.is_floating_point else 0, dtype=dtype, device=device).expand(tuple(shape))
    setattr(torch.func.debug_unwrap(tensor).untyped_storage(), BLANK, True)
    return tensor


def _home_of(frame: Any) -> str:
    return str(frame.f_globals.get("__name__"))


def _caller(frame: Any) -> str:
    """The home of the code behind a call. An export puts frames of its own between a module and its caller."""
    ends = *_TRANSFORMS, "torch.nn.modules"
    while (home := _home_of(frame)).startswith(_IN_BETWEEN) and not home.startswith(ends):
        frame = frame.f_back
    return home


def _has_tensors(result: Any) -> bool:
    return any(isinstance(x, torch.Tensor) for x in _pytree.tree_leaves(result))


def _is_no_question(name: str, keywords: Any) -> bool:
    """It reads values, or writes, perhaps to a real weight."""
    writes = name.startswith("__i") or name == "__set__" or (name.partition(".")[0][-1:] == "_" and name[:2] != "__")
    fills = keywords.get("out") is not None or keywords.get("inplace")
    return bool(writes or fills or name in (*READERS, "__setitem__", _LOOP))


class Script(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self._calls: list[_Entry] = []
        # Such as for a shape, by the number of calls before them. The program may ask others.
        self._questions: dict[int, list[_Entry]] = collections.defaultdict(list)
        # Those of transforms, such as `vmap`, which make other calls in an export. Each answers once.
        self._transforms: dict[int, list[_Entry]] = collections.defaultdict(list)
        self._unanswered: dict[int, list[_Entry]] = {}
        self._literals: dict[int, tuple[Any, _Constant]] = {}  # By the id of the fake that was made from each.
        self._tensors: list[Any] = []
        self._numbers: dict[int, int] = {}  # Places among those, by id.
        self._made_up = MadeUp()
        self._next: int | None = None  # None while it records.
        self._is_inside = False

    def _described(self, x: Any, within: tuple[int, ...] = ()) -> Any:
        kind = type(x)
        if issubclass(kind, torch.Tensor):
            if id(x) in self._numbers:
                return self._numbers[id(x)]
            if id(x) in self._literals:
                return self._literals[id(x)][1]
            return _Anything() if is_fake(x) or torch.func.debug_unwrap(x) is not x else _Constant(x)
        if kind in _SYMBOLS and self._next is None and not x.node.shape_env.replacements:  # Ours keep no equalities.
            return _Computed(x.node.expr, self._made_up)
        if kind in _SYMBOLS or id(x) in within:
            return _Anything()
        if x is None or issubclass(kind, _PLAIN):
            return repr(x)
        if issubclass(kind, np.ndarray):
            return x.dtype, x.shape, x.tobytes()
        return [self._described(part, (*within, id(x))) for part in _parts_of(x)]

    def _noted(self, x: Any, is_numbered: bool = True) -> Any:
        if not isinstance(x, torch.Tensor) or (is_real(x) and id(x) not in self._numbers):
            return x
        shape = [n if type(n) is int else 0 for n in x.shape]
        return _Result(self._number(x) if is_numbered else None, shape, x.dtype, x.device)

    def _number(self, tensor: Any) -> int:
        if id(tensor) not in self._numbers:
            self._numbers[id(tensor)] = len(self._tensors)
            self._tensors.append(tensor)
        return self._numbers[id(tensor)]

    def _answer(self, noted: Any) -> Any:
        if type(noted) in _SYMBOLS:
            return self._made_up.like(noted)
        if not isinstance(noted, _Result):
            return noted
        if noted.number is None:
            return blank(noted.shape, noted.dtype, noted.device)
        if noted.number == len(self._tensors):
            self._number(blank(noted.shape, noted.dtype, noted.device))
        return self._tensors[noted.number]

    def _record(self, function: Any, described: Any, run: Callable[[], Any], given: Any) -> Any:
        result = run()
        # A write returns its operand. If that came about unseen, as a new `Parameter` does, it stays unknown.
        is_unknown = id(result) not in self._numbers and any(result is x for x in given)
        with torch._C.DisableTorchFunction():
            entry = _Entry(function, described, _mapped(lambda x: self._noted(x, not is_unknown), result))
        is_call = _has_tensors(result) or getattr(function, "__name__", "") in (*READERS, "__setitem__")
        if is_call:
            self._calls.append(entry)
        elif not any(isinstance(x, _Anything) for x in described[0]):  # Such a tensor answers for itself.
            self._questions[len(self._calls)].append(entry)
        return result

    def _for_a_transform(self, function: Any, described: Any, run: Callable[[], Any]) -> Any:
        if self._next is None:
            if _has_tensors(result := run()):
                with torch._C.DisableTorchFunction():
                    noted = _mapped(functools.partial(self._noted, is_numbered=False), result)
                self._transforms[len(self._calls)].append(_Entry(function, described, noted))
            return result
        with torch._C.DisableTorchFunction():
            for place, entry in enumerate(entries := self._unanswered.get(self._next, [])):
                if entry[:2] == (function, described):
                    return _mapped(self._answer, entries.pop(place).result)
        return run()

    def _replay(self, at: int, function: Any, described: Any, run: Callable[[], Any], keywords: Any) -> Any:
        with torch._C.DisableTorchFunction():
            for entry in *self._calls[at:at + 1], *self._questions[at]:
                if entry.function == function and entry.arguments == described:
                    self._next = at + (at < len(self._calls) and entry is self._calls[at])
                    if function is torch._C._set_grad_enabled:
                        run()
                    return _mapped(self._answer, entry.result)
        name = getattr(function, "__name__", function)
        if _is_no_question(name, keywords) or _has_tensors(result := run()):
            raise Differs(name)
        return result

    def _call(self, function: Any, run: Callable[[], Any], arguments: Any, keywords: Any, caller: str = "") -> Any:
        self._is_inside = True
        try:
            with torch._C.DisableTorchFunction():
                described = self._described((arguments, keywords))
            if caller.startswith(_TRANSFORMS):
                return self._for_a_transform(function, described, run)
            if self._next is None:
                return self._record(function, described, run, (*arguments, *keywords.values()))
            return self._replay(self._next, function, described, run, keywords)
        finally:
            self._is_inside = False

    def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if torch.compiler.is_dynamo_compiling():
            return function(*arguments, **(keywords or {}))
        run = functools.partial(function, *arguments, **(keywords or {}))
        is_text = getattr(function, "__name__", "") in ("__format__", "__repr__")
        if self._is_inside or is_text:
            return run()
        if (caller := _caller(sys._getframe(1))) not in _OURS:
            return self._call(function, run, arguments, keywords or {}, caller)
        result = run()
        if function is torch.ops.aten.lift_fresh_copy.default:
            self._literals[id(result)] = result, _Constant(arguments[0])
        return result

    def follow(self, call: Callable[[], Any], given: Iterable[Any], leaves: Callable[[Any], Iterable[Any]]) -> Any:
        """`given` are the inputs and weights. `leaves` gives those of the result, with their names."""

        def loop_or_branch(function: Any, arguments: Any, keywords: Any = None) -> Any:
            run = functools.partial(usual, function, arguments, keywords)
            return run() if self._is_inside or not is_exporter() else self._call(_LOOP, run, arguments, keywords or {})

        def tolist(fake: Any) -> Any:
            """A fake's own passes the modes by."""
            run = functools.partial(fakes_tolist, fake)
            return run() if self._is_inside else self._call(torch.Tensor.tolist, run, (fake,), {})

        usual, fakes_tolist = control_flow._hop_compile_and_call, FakeTensor.tolist
        try:
            for tensor in given:
                self._number(tensor)
            with patch.object(control_flow, "_hop_compile_and_call", loop_or_branch):
                with patch.object(FakeTensor, "tolist", tolist), self:
                    result = call()
            with torch._C.DisableTorchFunction():
                end = _Entry("return", self._described(list(leaves(result))), None)
                if self._next is None:
                    self._calls.append(end)
                elif self._calls[self._next:] != [end]:
                    raise Differs("return")
            return result
        finally:
            self._tensors, self._numbers, self._literals = [], {}, {}

    @contextlib.contextmanager
    def rehearsing(self, scale: float) -> Iterator[None]:
        """Code that asks PyTorch whether it is exporting wants the export's path. Nothing may check a blank's value."""
        self._next, self._unanswered = 0, {at: list(entries) for at, entries in self._transforms.items()}
        self._made_up.start(scale)
        with (
            patch.multiple(torch.compiler, _is_compiling_flag=True, _is_exporting_flag=True),
            patch.object(python_numbers, "_traced_power", lambda *_: 1.0),
            patch.object(torch, "_check_with", lambda *_: None),
            pythons_functions(),
        ):
            yield


def _mapped(function: Callable[[Any], Any], result: Any) -> Any:
    return _pytree.tree_map(function, result, is_leaf=lambda x: isinstance(x, torch.Size))


def _parts_of(x: Any) -> Iterable[Any]:
    """A loop's body is known by its code, and by what it closes over."""
    if isinstance(x, list | tuple):
        return x
    if isinstance(x, dict):
        return list(dict.items(x))
    if isinstance(x, slice):
        return x.start, x.stop, x.step
    if isinstance(x, functools.partial):
        return x.func, x.args, x.keywords
    if isinstance(x, types.MethodType):
        return x.__func__, x.__self__
    if isinstance(x, types.FunctionType):
        return id(x.__code__), x.__defaults__, x.__kwdefaults__, gc.get_referents(*(x.__closure__ or ()))
    if isinstance(x, type | types.BuiltinFunctionType):
        return (x.__name__,)
    return type(x).__name__, *(x.parameters() if isinstance(x, torch.nn.Module) else ())
