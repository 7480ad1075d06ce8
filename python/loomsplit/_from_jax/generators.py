"""A call that is made only to be compared shouldn't use up the user's random numbers."""

import contextlib
import functools
import gc
import random
import threading
from collections.abc import Callable
from typing import Any

import numpy as np


def _unspawn(seeds: Any, state: dict[str, Any]) -> None:
    if seeds.n_children_spawned != state["n_children_spawned"]:  # It can't be assigned.
        seeds.__init__(**state)


def _setter(value: Any) -> Callable[[], None]:
    if type(value) is np.random.SeedSequence:
        return functools.partial(_unspawn, value, value.state)
    if type(value) is random.Random:
        return functools.partial(value.setstate, value.getstate())
    if type(value) is np.random.RandomState:  # It keeps a spare normal number besides.
        return functools.partial(value.set_state, value.get_state(legacy=False))
    return functools.partial(setattr, value, "state", value.state)


_KINDS = random.Random, np.random.RandomState, np.random.SeedSequence, *(
    getattr(np.random, name) for name in ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")
)


def saved_generators() -> Callable[[], None]:
    """Gives a function that puts Python's and NumPy's back. The user's code may reach any of them.

    It does nothing beside another thread, which might then draw the same numbers twice.
    """
    kinds, setters = set(map(id, _KINDS)), []
    for value in gc.get_objects() if threading.active_count() == 1 else ():
        if id(type(value)) in kinds:
            with contextlib.suppress(Exception):  # A traceback may hold one whose constructor failed.
                setters.append(_setter(value))

    def put_back() -> None:
        for setter in setters if threading.active_count() == 1 else ():
            setter()

    return put_back
