"""Has JAX trace a function, with the dtypes that its inputs really have."""

from collections.abc import Callable, Mapping
from typing import Any

import jax
import numpy as np

import loomsplit as ls

from .._arguments import text
from .._dtypes import CODES, DTYPES, FLOAT64, INT32, INT64, PYTHON_SCALARS
from .._foreign.program import Block, Op, Rule, Step, Value, values
from .._foreign.replay import collector_paused, to_graph
from .._graph import _type_of
from .._inputs import flat_inputs, map_arguments
from .._sharding import is_sparse
from ..errors import InvalidType
from .jaxpr import inline


def _refuse_sparse(name: str, value: Any) -> None:
    if is_sparse(value):
        raise InvalidType(f"the input {name!r}: JAX can't take a SciPy matrix; use ls.trace, or a BCOO in the function")


def import_function(fn: Callable[..., Mapping[str, Any]], arguments: Mapping[str, Any]) -> ls.Graph:
    map_arguments(_refuse_sparse, arguments)
    arrays, declared = flat_inputs(arguments, {}), {}
    for name, value in arrays.items():
        if type(value) not in PYTHON_SCALARS:
            code, shape = _type_of(name, value)
            declared[name] = ls.ArrayType(shape, DTYPES[code])
    names: list[str] = []

    def flat(*tracers: Any) -> list[Any]:
        by_name = dict(zip(arrays, tracers))
        outputs = fn(**map_arguments(lambda name, _: by_name[name], arguments))
        if not isinstance(outputs, Mapping):
            raise InvalidType(f"a traced function must return a dict of outputs, not {type(outputs).__name__}")
        names.extend(text(name, "an output's name") for name in outputs)
        return [jax.numpy.asarray(value) for value in outputs.values()]

    with jax.enable_x64(jax.config.jax_enable_x64 or any(like.dtype == FLOAT64 for like in declared.values())):
        examples = [jax.ShapeDtypeStruct(*declared[name]) if name in declared else x for name, x in arrays.items()]
        traced = jax.make_jaxpr(flat)(*examples)
    return _converted(traced, list(arrays), declared, names)


@collector_paused()
def _converted(traced: Any, input_names: list[str], declared: Mapping[str, ls.ArrayType], names: list[str]) -> ls.Graph:
    steps: list[Step] = []
    inputs, arguments = {}, values(len(input_names))
    for name, seen, argument in zip(input_names, traced.in_avals, arguments):
        like = declared.get(name, ls.ArrayType((), seen.dtype))
        inputs[name] = argument, like
        if like.dtype == INT64 and seen.dtype == INT32:
            inputs[name] = (wide := Value()), like
            steps.append(Op("input", Rule(_narrowed), [wide], [argument], f"input {name!r}", {"name": name}))
    results = inline(traced, arguments, steps, None)
    for name, seen, result in zip(names, traced.out_avals, results):
        if seen.dtype not in CODES:
            steps.append(Op(f"output of {seen.dtype}", None, [result], [], repr(name), has_effect=True))
    return to_graph(Block(steps, results), inputs, names, "JAX")


def _narrowed(x: ls.Array, name: str) -> ls.Array:
    narrow = x.astype(np.int32)
    ls.check(ls.equal(narrow, x), f"the input {name!r} doesn't fit the int32 of JAX; turn on jax_enable_x64")
    return narrow
