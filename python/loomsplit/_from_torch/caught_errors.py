"""A stand-in answers a read with an error, which the program may catch."""

import contextlib
import sys
import types
from collections.abc import Iterator
from typing import Any

from .homes import is_the_programs
from .probes import has_unread_text


@contextlib.contextmanager
def noting_errors() -> Iterator[set[Any]]:
    """Gives the place and the kind of each one that passes through the program's code in this thread."""
    errors: set[Any] = set()

    def within(frame: types.FrameType, event: str, detail: Any) -> Any:
        if event == "exception":
            errors.add((frame.f_code, frame.f_lasti, detail[0], has_unread_text(detail[1].args)))
        return within

    def on_call(frame: types.FrameType, *_: Any) -> Any:
        return within if is_the_programs(frame) else None

    outer = sys.gettrace()
    sys.settrace(on_call)
    try:
        yield errors
    finally:
        sys.settrace(outer)
