"""A real iterator, container or divisor may raise in a later call, as its stand-in never does."""

import dis
import functools
import types
from typing import Any

from .homes import is_the_programs

_ERRORS = {*"ArithmeticError BaseException Empty Exception Full IndexError KeyError LookupError".split()}
_ERRORS |= {"StopIteration", "ZeroDivisionError"}


@functools.lru_cache(4096)
def _guarded_parts(code: types.CodeType) -> list[range]:
    """The offsets under any `try` or `with`, if the function names such an error or has a bare `except`."""
    bytecode: Any = dis.Bytecode(code)
    names = [step.opname for step in bytecode]
    may_catch = not _ERRORS.isdisjoint(code.co_names) or ("PUSH_EXC_INFO", "POP_TOP") in zip(names, names[1:])
    return [range(entry.start, entry.end) for entry in bytecode.exception_entries if may_catch]


def may_be_caught(frame: Any) -> bool:
    """By the program, whose frames end at the export's."""
    while frame and frame.f_globals.get("__name__") != f"{__package__}.exporting":
        if is_the_programs(frame) and any(frame.f_lasti in part for part in _guarded_parts(frame.f_code)):
            return True
        frame = frame.f_back
    return False
