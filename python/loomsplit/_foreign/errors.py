"""Gives what a framework raises as Loomsplit's errors."""

import contextlib
from collections.abc import Iterator

from ..errors import Invalid, InvalidIndex, InvalidType, LoomsplitError

_KINDS = {TypeError: InvalidType, IndexError: InvalidIndex}


@contextlib.contextmanager
def as_invalid(what: str, *kinds: type[Exception]) -> Iterator[None]:
    """The original stays as the cause, and `except TypeError` and its like still catch the new one."""
    try:
        yield
    except LoomsplitError:
        raise
    except kinds as error:
        kind = next((own for builtin, own in _KINDS.items() if isinstance(error, builtin)), Invalid)
        raise kind(f"{what}: {type(error).__name__}: {error}") from error
