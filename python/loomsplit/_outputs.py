"""How a function's result maps to a graph's outputs, and back.

Each leaf is an output that is named by its path. Unless the result is a plain dict of arrays, one more output holds its
structure, so that it reaches whoever gets the outputs. docs/contributors/graph-format.md describes it.
"""

import ast
import collections
import dataclasses
import functools
import json
import sys
import weakref
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from . import _core
from ._dtypes import NDArray
from ._inputs import is_list_of_numbers
from ._nest import build, child_name, children, is_record, map_leaves, plain_key
from ._pytrees import TreeData, restore_tree
from .errors import Invalid, InvalidType

STRUCTURE = _core.STRUCTURE_OUTPUT
_LONE_OUTPUT = "result"  # The name of a result that is no nest.


class _Complex(dict[str, Any]):
    """Stands for a complex array in a loop's state, which is carried as two."""

    def __init__(self) -> None:
        super().__init__(real=0, imag=0)


_CONTAINERS: dict[str, type] = {
    "complex": _Complex, "None": type(None), "list": list, "tuple": tuple, "OrderedDict": collections.OrderedDict,
    "dict": dict,
}

# A class that is defined in a function can't be found by its name.
_traced_classes: weakref.WeakValueDictionary[tuple[str, str, tuple[str, ...]], type] = weakref.WeakValueDictionary()


def _literal(key: Any, is_strict: bool) -> str:
    text = repr(plain_key(key))
    try:
        ast.literal_eval(text)
    except (ValueError, SyntaxError):
        if not is_strict:
            return repr(str(key))
        raise InvalidType(f"an output's key must be a string, a number or a tuple of those, but is {text}") from None
    return text


def describe_nest(whole: Any, is_leaf: Callable[[Any], bool], is_strict: bool = True) -> tuple[dict[str, Any], Any]:
    """Its leaves by name, and its structure. Unless it is strict, odd keys become text, and names unique."""
    outputs: dict[str, Any] = {}

    def describe(name: str, nest: Any) -> Any:
        items = None if is_leaf(nest) else children(nest)
        if items is None:
            while name in outputs or name == STRUCTURE:
                if is_strict:
                    raise Invalid(f"two outputs are named {name!r}")
                name += "_"
            outputs[name] = nest
            return name
        kind = type(nest)
        parts = [[_literal(key, is_strict), describe(child_name(name, key), x)] for key, x in items.items()]
        if isinstance(nest, TreeData):
            return {"kind": "dict", "items": parts, "pytree": nest.hash}
        if not is_record(kind):
            base = next((word for word, container in _CONTAINERS.items() if isinstance(nest, container)), "dict")
            return {"kind": base, "items": parts}
        _traced_classes[kind.__module__, kind.__qualname__, tuple(items)] = kind
        base = "namedtuple" if isinstance(nest, tuple) else "dataclass"
        return {"kind": base, "items": parts, "module": kind.__module__, "class": kind.__qualname__}

    return outputs, describe("", whole)


def describe_state(counted: bool, state: Any) -> str:
    """The structure of what a loop carries."""
    state = map_leaves(lambda _, leaf: _Complex() if leaf.dtype.kind == "c" else leaf, state)
    carried = {"counter": 0, "state": state} if counted else {"state": state}
    return json.dumps(describe_nest(carried, lambda _: False, is_strict=False)[1], separators=(",", ":"))


def flat_outputs(result: Any) -> dict[str, Any]:
    """The outputs by name."""
    if result is None:
        raise InvalidType("a traced function must return an array, a dict of outputs or another nest, not None")
    outputs, structure = describe_nest(result, lambda nest: nest is not result and is_list_of_numbers(nest))
    if isinstance(structure, str):
        outputs, structure = {_LONE_OUTPUT: result}, _LONE_OUTPUT
    if structure != {"kind": "dict", "items": [[repr(name), name] for name in outputs]}:
        text = json.dumps(structure, separators=(",", ":")).encode()
        outputs[STRUCTURE] = np.frombuffer(text + b" " * (-len(text) % 4), "<i4")
    return outputs


@functools.cache
def _stand_in(kind: str, module: str, name: str, fields: tuple[str, ...]) -> type:
    def reduce(record: Any) -> Any:
        return _unpickle_record, (kind, module, name, {field: getattr(record, field) for field in fields})

    make: Any = collections.namedtuple if kind == "namedtuple" else dataclasses.make_dataclass
    stand_in: type = make(name.rpartition(".")[2], fields)
    setattr(stand_in, "__reduce__", reduce)
    return stand_in


def _unpickle_record(kind: str, module: str, name: str, items: dict[str, Any]) -> Any:
    return build(_record_class(kind, module, name, tuple(items)), items)


def _record_class(kind: str, module: str, name: str, fields: tuple[str, ...]) -> type:
    """The class itself, if this process has it. A graph may come from anyone, so nothing is imported or called."""
    if traced := _traced_classes.get((module, name, fields)):
        return traced
    found: Any = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    if isinstance(found, type) and is_record(found):
        declared = getattr(found, "_fields", None) or tuple(field.name for field in dataclasses.fields(found))
        if declared == (fields if issubclass(found, tuple) else fields[: len(declared)]):
            return found
    return _stand_in(kind, module, name, fields)


def restore_nest(part: Any, leaves: Mapping[str, Any]) -> Any:
    """The inverse of `describe_nest`."""
    if isinstance(part, str):
        return leaves[part]
    items = {ast.literal_eval(key): restore_nest(item, leaves) for key, item in part["items"]}
    if part["kind"] == "complex":
        real, imag = items["real"], items["imag"]
        is_missing = real is None or imag is None
        return None if is_missing else np.stack([real, imag], -1).view(f"c{2 * real.itemsize}")[..., 0]
    if "pytree" in part:
        return restore_tree(part["pytree"], items)
    kind = _CONTAINERS.get(part["kind"]) or _record_class(part["kind"], part["module"], part["class"], tuple(items))
    return build(kind, items)


def nested_outputs(outputs: Mapping[str, NDArray]) -> Any:
    """What the traced function returned, with these arrays as its leaves."""
    if STRUCTURE not in outputs:
        return outputs
    try:
        return restore_nest(json.loads(outputs[STRUCTURE].tobytes()), outputs)
    except (ValueError, TypeError, KeyError, SyntaxError, AttributeError, RecursionError) as error:
        raise Invalid(f"the output {STRUCTURE} doesn't describe the others: {error!r}") from None
