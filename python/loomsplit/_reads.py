"""What a function's code reads of the globals and objects around it."""

import dis
import inspect
import types
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

_ONLY_WRITE = {"add", "append", "clear", "extend", "insert", "update"}
_USE_ATTRIBUTES = "LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"


def _codes(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _codes(inner)


def _follow(value: Any, steps: Sequence[dis.Instruction], is_library: Callable[[str], bool]) -> Any:
    """The part that these steps take of it, as in `CONFIG.layers["slope"]`. A list that is only added to has none."""
    if len(steps) < 2 or (isinstance(value, types.ModuleType) and is_library(value.__name__)):
        return value
    try:
        if steps[0].opname in ("LOAD_ATTR", "LOAD_METHOD"):
            if isinstance(value, list | set | dict) and steps[0].argval in _ONLY_WRITE:
                return None
            part, steps = getattr(value, steps[0].argval), steps[1:]
            if inspect.isroutine(part) and getattr(part, "__self__", None) is value:
                return (value, part.__func__) if isinstance(value, type) and inspect.ismethod(part) else value
        elif (steps[0].opname, steps[1].opname) == ("LOAD_CONST", "BINARY_SUBSCR") and type(value) in (dict, list):
            part, steps = value[steps[0].argval], steps[2:]
        else:
            return value
    except Exception:  # The function may never get there.
        return value
    return _follow(part, steps, is_library)


def globals_read(code: types.CodeType, scope: Mapping[str, Any], is_library: Callable[[str], bool]) -> Iterator[Any]:
    for part in _codes(code):
        steps = [step for step in dis.get_instructions(part) if step.opname != "EXTENDED_ARG"]
        for i, step in enumerate(steps):
            if step.opname == "LOAD_GLOBAL" and step.argval in scope:
                yield _follow(scope[step.argval], steps[i + 1 :], is_library)


def _passes_on(code: types.CodeType, variable: str) -> bool:
    """Whether the code does more with it than to use its attributes, or to call it."""
    for part in _codes(code):
        steps = [step for step in dis.get_instructions(part) if step.opname != "EXTENDED_ARG"]
        for before, step, after in zip(steps, steps[1:], steps[2:]):
            if step.opname in ("LOAD_DEREF", "LOAD_FAST") and step.argval == variable:
                if after.opname not in _USE_ATTRIBUTES and before.opname != "PUSH_NULL":
                    return True
    return False


def attributes_read(code: types.CodeType, variable: str, instance: Any) -> Any:
    """Those that the code names, or the methods that it names do. It may call the instance without a name.

    If any of them passes the instance on, they come with the whole of it.
    """
    found: dict[str, Any] = {}
    pending, is_passed_on = [("__call__",), *(part.co_names for part in _codes(code))], _passes_on(code, variable)
    while pending:
        for name in pending.pop():
            if name not in found:
                member = inspect.getattr_static(instance, name, None)
                if isinstance(member, types.MemberDescriptorType):
                    member = getattr(instance, name, None)
                found[name] = member = member.fget if isinstance(member, property) else member
                if isinstance(member, types.FunctionType):
                    method = member.__code__
                    pending += [part.co_names for part in _codes(method)]
                    is_passed_on |= method.co_argcount > 0 and _passes_on(method, method.co_varnames[0])
    return (found, getattr(object, "__getstate__")(instance)) if is_passed_on else found
