"""Whose code a value comes from: the user's, a library's, or PyTorch's and Python's own."""

import inspect
import sys
import types
from typing import Any

LIBRARIES = {"logging", "loomsplit", "numpy", "sympy", "torch"}  # Their own variables hold nothing of a model's.
_NOT_THE_PROGRAMS = LIBRARIES | sys.stdlib_module_names | {"mpmath", "tqdm"}


def home_of(value: Any) -> str:
    home = value.__module__ if inspect.isfunction(value) or isinstance(value, type) else type(value).__module__
    return str(home).partition(".")[0]


def home_of_frame(frame: types.FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def is_the_programs(frame: types.FrameType) -> bool:
    return home_of_frame(frame) not in _NOT_THE_PROGRAMS


def users_classes(kind: type) -> list[type]:
    homes = ((base, home_of(base)) for base in kind.__mro__)
    return [base for base, home in homes if home not in LIBRARIES and home not in sys.stdlib_module_names]


def slots_of(kind: type) -> dict[str, Any]:
    if issubclass(kind, types.FunctionType):
        return {"defaults": vars(kind)["__defaults__"]}
    members = (item for base in users_classes(kind) if "__slots__" in vars(base) for item in vars(base).items())
    return {name: slot for name, slot in members if inspect.ismemberdescriptor(slot)}


def is_a_librarys_code(value: Any) -> bool:
    if not issubclass(type(value), type | types.FunctionType):
        return False
    home = sys.modules.get(str(value.__module__))
    return "-packages" in str(getattr(home, "__file__", "")) or home_of(value) in sys.stdlib_module_names


def is_users_module(value: Any) -> bool:
    if not issubclass(type(value), types.ModuleType) or "-packages" in str(vars(value).get("__file__")):
        return False
    return (home := value.__name__.partition(".")[0]) not in LIBRARIES and home not in sys.stdlib_module_names
