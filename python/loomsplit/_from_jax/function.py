"""Has JAX trace a function, with the dtypes that its inputs really have."""

from collections.abc import Callable, Mapping
from typing import Any

import jax
import numpy as np

from .. import _namespace as ls
from .._dtypes import CODES, FLOAT64, INT32, INT64, PYTHON_SCALARS
from .._foreign.program import Block, Op, Rule, Step, Value, values
from .._foreign.replay import collector_paused, to_graph
from .._inputs import argument_type, map_arguments
from .._outputs import flat_outputs
from .._scipy import is_sparse
from ..errors import Invalid, InvalidType
from .jaxpr import hinted, inline


def _as_output(name: str, value: Any) -> Any:
    try:
        return jax.numpy.asarray(value)
    except (TypeError, ValueError):
        raise InvalidType(f"the output {name!r} must be an array or a number, but is {type(value).__name__}") from None


def import_function(fn: Callable[..., Any], arguments: Mapping[str, Any]) -> ls.Graph:
    arrays: dict[str, Any] = {}
    declared: dict[str, ls.ArrayType] = {}
    names: list[str] = []

    def declare(name: str, value: Any) -> None:
        if is_sparse(value):
            raise InvalidType(f"the input {name!r}: JAX can't take a SciPy matrix; use ls.trace, or close over a BCOO")
        if name in arrays:
            raise Invalid(f"two inputs are named {name!r}")
        arrays[name] = value
        if type(value) not in PYTHON_SCALARS:
            declared[name] = argument_type(name, value)

    def flat(*tracers: Any) -> list[Any]:
        by_name = dict(zip(arrays, tracers))
        outputs = flat_outputs(fn(**map_arguments(lambda name, _: by_name[name], arguments)))
        names.extend(outputs)
        return [_as_output(name, value) for name, value in outputs.items()]

    map_arguments(declare, arguments)
    with jax.enable_x64(jax.config.jax_enable_x64 or any(like.dtype == FLOAT64 for like in declared.values())):
        examples = [_example(x, declared[name]) if name in declared else x for name, x in arrays.items()]
        return _converted(jax.make_jaxpr(flat)(*examples), dict(zip(arrays, examples)), declared, names)


def _example(value: Any, like: ls.ArrayType) -> Any:
    sharding = getattr(value, "sharding", None)
    return jax.ShapeDtypeStruct(*like, sharding=sharding if isinstance(sharding, jax.NamedSharding) else None)


@collector_paused()
def _converted(
    traced: Any, examples: Mapping[str, Any], declared: Mapping[str, ls.ArrayType], names: list[str]
) -> ls.Graph:
    steps: list[Step] = []
    inputs, arguments = {}, []
    for (name, example), seen, argument in zip(examples.items(), traced.in_avals, values(len(examples))):
        like = declared.get(name, ls.ArrayType((), seen.dtype))
        inputs[name] = argument, like
        if like.dtype == INT64 and seen.dtype == INT32:
            inputs[name] = (wide := Value()), like
            steps.append(Op("input", Rule(_narrowed), [wide], [argument], f"input {name!r}", {"name": name}))
        arguments.append(hinted(argument, seen, getattr(example, "sharding", None), steps, f"input {name!r}"))
    results = inline(traced, arguments, steps, None)
    for name, seen, result in zip(names, traced.out_avals, results):
        if seen.dtype not in CODES:
            steps.append(Op(f"output of {seen.dtype}", None, [result], [], repr(name), has_effect=True))
    return to_graph(Block(steps, results), inputs, names, "JAX")


def _narrowed(x: ls.Array, name: str) -> ls.Array:
    narrow = x.astype(np.int32)
    ls.check(ls.equal(narrow, x), f"the input {name!r} doesn't fit the int32 of JAX; turn on jax_enable_x64")
    return narrow
