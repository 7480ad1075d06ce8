"""The exceptions that Loomsplit raises. `except LoomsplitError` catches them all."""


class LoomsplitError(Exception):
    """The base of all the others. Raised itself, it reports a bug in Loomsplit."""


class Invalid(LoomsplitError, ValueError):
    """A program, graph file or input is wrong. Trying again won't help."""


class InvalidType(Invalid, TypeError):
    """A value is of the wrong kind, or a symbolic array is used where Python needs its value."""


class InvalidIndex(Invalid, IndexError):
    """An index or axis that is known while tracing is out of range."""


class RunFailed(LoomsplitError):
    """The run ended without a result. The message gives the cause."""


class Refused(LoomsplitError):
    """The cluster didn't accept the request. The message gives the reason."""


class Unavailable(LoomsplitError):
    """The cluster didn't answer. The outcome is unknown, and trying again may succeed."""


class NotFound(LoomsplitError):
    """There is no such run or array, or it belongs to someone else."""


class Denied(LoomsplitError):
    """The token is missing or wrong."""
