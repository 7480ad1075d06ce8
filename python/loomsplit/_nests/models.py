"""Models: the arguments that bring code or settings besides their arrays, as pytrees and records with methods do.

What those did is part of a graph's program. So the graph notes where they were, and a run that is given one must show
that it would do the same: see `_program/origin.py`.
"""

import collections
import functools
from collections.abc import Collection, Iterator, Mapping
from typing import Any

from .._base.dtypes import PYTHON_SCALARS
from ..errors import InvalidType
from .inputs import WEAK_SUFFIX, is_list_of_numbers
from .likeness import likeness
from .nest import STANDS_IN, child_name, children, has_only_fields, is_record
from .pytrees import data_of, is_pytree, statics_of

Notes = Mapping[str, Mapping[str, Any]]  # By path.

# Their code reads no setting of the user's.
_FRAMEWORKS = {"builtins", "collections", "copyreg", "equinox", "functools", "jax", "jaxlib", "numpy"}
_OWN_RECORDS = "loomsplit.solvers."  # Nor does theirs.


def _containers(name: str, nest: Any, is_import: bool) -> Iterator[tuple[str, Any]]:
    """With their paths. An import leaves JAX's own pytrees shut."""
    if is_import and is_pytree(nest):
        yield name, nest
    elif not is_list_of_numbers(nest) and (items := children(nest)) is not None:
        yield name, nest
        for key, item in items.items():
            yield from _containers(child_name(name, key), item, is_import)


def _describe(nest: Any, is_import: bool) -> dict[str, Any]:
    """Nothing for a plain dict, list or tuple. Only a record that is mere data has `fields`."""
    kind = type(nest)
    if is_import and is_pytree(nest):
        return {"class": kind.__qualname__, "pytree": {"fingerprint": likeness(statics_of(nest), (), _FRAMEWORKS)}}
    is_special = isinstance(nest, tuple | list | collections.defaultdict) and kind not in (tuple, list)
    if not (is_record(kind) or is_special) or hasattr(kind, STANDS_IN):
        return {}
    is_data = has_only_fields(kind) or kind.__module__.startswith(_OWN_RECORDS)
    return {"class": kind.__qualname__} | ({"fields": list(children(nest) or ())} if is_data else {})


def describe_classes(arguments: Mapping[str, Any], is_import: bool) -> Notes:
    nests = _containers("", dict(arguments), is_import)
    return {name: note for name, nest in nests if (note := _describe(nest, is_import))}


def _is_traced_data(given: Mapping[str, Any], traced: Mapping[str, Any]) -> bool:
    if "fingerprint" in traced:  # Release 0.3.0 noted no fields.
        return "fields" in given and traced.get("class") in (None, given["class"])
    return "fields" in given and given == traced


def has_arrays(nest: Any, is_import: bool) -> bool:
    if is_import and is_pytree(nest):
        return bool(data_of(nest, ""))
    return (items := children(nest)) is None or any(has_arrays(item, is_import) for item in items.values())


def models_in(inputs: Mapping[str, Any], traced: Notes, is_import: bool) -> dict[str, Any]:
    """By path, with the other nests of their arguments, since a part that has no arrays may come, go or move.

    Whatever stands where a plain nest was traced gives only its items. A plain nest where a class was traced gives only
    its arrays, and is left out.
    """
    found: dict[str, Any] = {}
    for key, argument in inputs.items():
        nests, has_model = {}, False
        for name, nest in _containers(child_name("", key), argument, is_import):
            note = _describe(nest, is_import)
            if name not in traced:
                if is_record(type(nest)) and note and "fields" not in note and not has_arrays(nest, is_import):
                    raise InvalidType(f"the graph was made without the {note['class']} that is the input {name!r}")
                nests[name] = None if nest is None else children(nest)
            elif note or nest is None:
                nests[name] = nest
                has_model |= not _is_traced_data(note, traced[name])
        found |= nests if has_model else {}
    return found


def needing_the_function(models: Mapping[str, Any], traced: Notes) -> Iterator[str]:
    """All but those with the traced static parts, if these hold no code but JAX's and Equinox's."""
    for name, note in traced.items():
        if name in models or name.rpartition(".")[0] in models:
            given = _describe(models.get(name), "pytree" in note)
            if not (_is_traced_data(given, note) or (given == note and given.get("pytree", {}).get("fingerprint"))):
                yield name


def expect_traced_order(arguments: Mapping[str, Any], inputs: Collection[str], is_import: bool) -> None:
    """A graph lists its inputs in the order in which its function got them. A sweep's case may have only some."""
    places: dict[str, int] = {}
    for name, nest in _containers("", dict(arguments), is_import):
        if isinstance(nest, collections.OrderedDict) and not (is_import and is_pytree(nest)):
            places = places or _first_places(inputs)
            order = [places[path] for key in nest if (path := child_name(name, key)) in places]
            if order != sorted(order):
                raise InvalidType(
                    f"the input {name!r} has another class or order than the one that the graph was made for; "
                    "a plain dict takes the traced order"
                )


def _first_places(inputs: Collection[str]) -> dict[str, int]:
    """Of each input, sparse matrix and nest."""
    places = {name: place for place, name in enumerate(inputs)}
    for place, name in enumerate(inputs):
        places.setdefault(name.removesuffix("_indptr"), place)
        while name := name.rpartition(".")[0]:
            places.setdefault(name, place)
    return places


def expect_no_overrides(arguments: Mapping[str, Any]) -> None:
    """A traced function gets a tuple or list without its instance's attributes, and so would read the class's."""
    for name, nest in _containers("", dict(arguments), is_import=False):
        for key, own in getattr(nest, "__dict__", {}).items() if isinstance(nest, tuple | list) else ():
            usual = getattr(type(nest), key, own)
            if usual is own or isinstance(usual, functools.cached_property) or likeness(usual) == likeness(own):
                continue
            raise InvalidType(f"the input {name!r} overrides its class's {key!r}; make that a field of a dataclass")


def expect_weak_inputs(inputs: Mapping[str, Any]) -> None:
    for name, value in inputs.items():
        if name + WEAK_SUFFIX in inputs and type(value) not in PYTHON_SCALARS and not getattr(value, "weak_type", 0):
            raise InvalidType(
                f"the input {name!r} was imported as weakly typed, and JAX may compute in other dtypes with this "
                "one; import with an example that names its dtype"
            )
