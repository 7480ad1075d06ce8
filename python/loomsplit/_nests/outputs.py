"""How a function's result maps to a graph's outputs, and back.

Each leaf is an output that is named by its path. Unless the result is a plain dict of arrays, one more output holds its
structure, so that it reaches whoever gets the outputs. docs/contributors/graph-format.md describes it.
"""

import ast
import collections
import contextlib
import dataclasses
import functools
import hashlib
import json
import re
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from .. import _core
from .._base.dtypes import NDArray
from .._base.tracing import Classes
from ..errors import Invalid, InvalidType
from .inputs import is_list_of_numbers
from .likeness import find_by_name, likeness
from .nest import STANDS_IN, build, child_name, children, is_model_output, is_record, map_leaves, plain_key
from .pytrees import TreeData, restore_tree

STRUCTURE = _core.STRUCTURE_OUTPUT
_FINGERPRINT = re.compile(rb'"fingerprint":"[0-9a-f]{32}')
_HEADER_BYTES = 32  # Of a graph file. It ends in a hash of the rest.
_LONE_OUTPUT = "result"  # The name of a result that is no nest.


class _Complex(dict[str, Any]):
    """Stands for a complex array in a loop's state, which is carried as two."""

    def __init__(self) -> None:
        super().__init__(real=0, imag=0)


_CONTAINERS: dict[str, type] = {
    "complex": _Complex, "None": type(None), "list": list, "tuple": tuple, "OrderedDict": collections.OrderedDict,
    "dict": dict,
}

# A record's module, name and fields, and its fingerprint if the name doesn't lead to it, as when a function defines it.
_ClassKey = tuple[str, str, tuple[str, ...], str | None]

_traced_classes: weakref.WeakValueDictionary[_ClassKey, type] = weakref.WeakValueDictionary()


def _literal(key: Any, is_strict: bool) -> str:
    text = repr(plain_key(key))
    if type(key) is int:
        return text
    try:
        ast.literal_eval(text)
    except (ValueError, SyntaxError):
        if not is_strict:
            return repr(str(key))
        raise InvalidType(f"an output's key must be a string, a number or a tuple of those, but is {text}") from None
    return text


def _describe_class(kind: type, fields: tuple[str, ...], classes: Classes) -> dict[str, str]:
    module, name = kind.__module__, kind.__qualname__
    mark = None if find_by_name(module, name) is kind else likeness(kind)
    while mark and classes.get((module, name, fields, mark), kind) is not kind:
        mark += "+"  # Another class of this graph has that likeness.
    classes[module, name, fields, mark] = _traced_classes[module, name, fields, mark] = kind
    return {"module": module, "class": name} | ({"fingerprint": mark} if mark else {})


def describe_nest(
    whole: Any, classes: Classes, is_leaf: Callable[[Any], bool], is_strict: bool = True
) -> tuple[dict[str, Any], Any]:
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
            classes[nest.hash] = nest.statics
            return {"kind": "dict", "items": parts, "pytree": 0, "fingerprint": nest.hash}
        if not is_record(kind):
            base = next((word for word, container in _CONTAINERS.items() if isinstance(nest, container)), "dict")
            return {"kind": base, "items": parts}
        base = "namedtuple" if isinstance(nest, tuple) else "dataclass"
        return {"kind": base, "items": parts, **_describe_class(kind, tuple(items), classes)}

    return outputs, describe("", whole)


def describe_state(counted: bool, state: Any, classes: Classes, orders: Mapping[int, Any], patterns: int) -> str:
    """The structure of what a loop carries. That many arrays of sparse patterns follow the state, for the `orders`."""
    state = map_leaves(lambda _, leaf: _Complex() if leaf.dtype.kind == "c" else leaf, state)
    carried = {"counter": 0, "state": state} if counted else {"state": state}
    extra = {"patterns": [0] * patterns} if orders else {}
    structure = describe_nest(carried | extra, classes, lambda _: False, is_strict=False)[1]
    return json.dumps(structure | ({"orders": orders} if orders else {}), separators=(",", ":"))


def notes_in(structure: bytes | None) -> tuple[dict[str, dict[str, Any]], dict[str, Any] | None]:
    """Those on the arguments' classes by path, and JAX's settings if the graph was imported."""
    with _read_as_structure():
        if not isinstance(notes := json.loads(structure or "{}"), dict):
            return {}, None
        if "arguments" in notes:  # An import of release 0.3.0.
            return {name: {"fingerprint": mark} for name, mark in notes["arguments"].items() if mark != "weak"}, {}
        settings = dict(notes["jax"]) if "jax" in notes else None
        return {name: dict(note) for name, note in notes.get("records", {}).items()}, settings


def note_in(structure: bytes | None, key: str) -> dict[str, Any]:
    with _read_as_structure():
        return dict(notes.get(key, {})) if isinstance(notes := json.loads(structure or "{}"), dict) else {}


def flat_outputs(
    result: Any, classes: Classes, records: Mapping[str, Any], other_names: Mapping[str, str | None] | None = None,
    memory: Mapping[str, Any] | None = None, fixed: Mapping[str, str] | None = None, **notes: Any,
) -> dict[str, Any]:
    """The outputs by name. `records` describes the arguments' classes, and the other notes go only with that."""
    if result is None:
        raise InvalidType("a traced function must return an array, a dict of outputs or another nest, not None")
    outputs, structure = describe_nest(result, classes, lambda nest: nest is not result and is_list_of_numbers(nest))
    if isinstance(structure, str):
        outputs, structure = {_LONE_OUTPUT: result}, _LONE_OUTPUT
    notes = (notes | {"records": records} if records else {}) | ({"other_names": other_names} if other_names else {})
    notes |= ({"memory": memory} if memory else {}) | ({"fixed": fixed} if fixed else {})
    if notes:
        structure = {"kind": "array", "output": structure} if isinstance(structure, str) else structure
        structure.update(notes)
    if structure != {"kind": "dict", "items": [[repr(name), name] for name in outputs]}:
        text = json.dumps(structure, separators=(",", ":")).encode()
        classes[STRUCTURE] = outputs[STRUCTURE] = np.frombuffer(text + b" " * (-len(text) % 4), "<i4")
    return outputs


def identity_without_fingerprints(file: bytes) -> str | None:
    """For a graph file that has some. They change nothing that a run computes, so a retry may have others."""
    parts = _FINGERPRINT.split(file[_HEADER_BYTES:]) if _FINGERPRINT.search(file) else []
    return hashlib.sha256(b"".join(parts)).hexdigest() if parts else None


@functools.cache
def _stand_in(kind: str, key: _ClassKey) -> type:
    module, name, fields, mark = key

    def reduce(record: Any) -> Any:
        return _unpickle_record, (kind, module, name, {field: getattr(record, field) for field in fields}, mark)

    make: Any = collections.namedtuple if kind == "namedtuple" else dataclasses.make_dataclass
    stand_in: type = make(name.rpartition(".")[2], fields)
    setattr(stand_in, "__reduce__", reduce)
    setattr(stand_in, STANDS_IN, True)
    return stand_in


def _unpickle_record(kind: str, module: str, name: str, items: dict[str, Any], mark: str | None = None) -> Any:
    return build(_record_class(kind, (module, name, tuple(items), mark)), items)


def _record_class(kind: str, key: _ClassKey) -> type:
    """The class itself, if this process has it. A graph may come from anyone, so nothing is imported or called."""
    if traced := _traced_classes.get(key):
        return traced
    module, name, fields, mark = key
    found = find_by_name(module, name)
    if isinstance(found, type) and is_record(found) and (mark is None or mark == likeness(found)):
        is_tuple = issubclass(found, tuple)
        declared = getattr(found, "_fields") if is_tuple else tuple(field.name for field in dataclasses.fields(found))
        if declared == (fields if is_tuple else fields[: len(declared)]):
            return found
        if is_model_output(found) and set(fields) <= set(declared):
            return found
    # The files of release 0.2.0 have no fingerprints, so they get a class only where there is no choice.
    namesakes = [traced for other, traced in _traced_classes.items() if mark is None and other[:3] == key[:3]]
    return namesakes[0] if len(namesakes) == 1 else _stand_in(kind, key)


def restore_nest(part: Any, leaves: Mapping[str, Any], classes: Classes) -> Any:
    """The inverse of `describe_nest`."""
    if isinstance(part, str):
        return leaves[part]
    if part["kind"] == "array":
        return leaves[part["output"]]
    items = {ast.literal_eval(key): restore_nest(item, leaves, classes) for key, item in part["items"]}
    if part["kind"] == "complex":
        real, imag = items["real"], items["imag"]
        is_missing = real is None or imag is None
        return None if is_missing else np.stack([real, imag], -1).view(f"c{2 * real.itemsize}")[..., 0]
    if "pytree" in part:
        known_as = part.get("fingerprint", part["pytree"])
        return restore_tree(known_as, items, classes.get(known_as))
    if part["kind"] in _CONTAINERS:
        return build(_CONTAINERS[part["kind"]], items)
    key = part["module"], part["class"], tuple(items), part.get("fingerprint")
    return build(classes.get(key) or _record_class(part["kind"], key), items)


def nested_outputs(outputs: Mapping[str, NDArray], classes: Classes) -> Any:
    """What the traced function returned, with these arrays as its leaves.

    The latest trace's own structure goes first, since its classes may not be those of the graph that ran.
    """
    if STRUCTURE not in outputs:
        return outputs
    with _read_as_structure():
        return restore_nest(json.loads(classes.get(STRUCTURE, outputs[STRUCTURE]).tobytes()), outputs, classes)


def nest_at(path: str, structure: NDArray, leaf: Callable[[str], Any], classes: Classes) -> Any:
    """The part of a result that has this path, made of `leaf(name)`. It is `None` unless that part is a nest."""

    def parts(name: str, part: Any) -> Iterator[tuple[str, Any]]:
        yield name, part
        for key, item in () if isinstance(part, str) else part.get("items", ()):
            yield from parts(child_name(name, ast.literal_eval(key)), item)

    with _read_as_structure():
        found = list(parts("", json.loads(structure.tobytes())))
        leaves = {part: leaf(part) for _, part in found if isinstance(part, str)}
        nests = [part for name, part in found if name == path and not isinstance(part, str) and "items" in part]
        return restore_nest(nests[0], leaves, classes) if nests and path not in leaves else None


@contextlib.contextmanager
def _read_as_structure() -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, KeyError, SyntaxError, AttributeError, RecursionError) as error:
        raise Invalid(f"the output {STRUCTURE} doesn't describe the others: {error!r}") from None
