"""Reads a jaxpr into a program: calls, loops and branches."""

import os
import re
from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np
from jax.extend import source_info_util
from jax.extend.core import Literal

from .. import _namespace as ls
from .._dtypes import CODES
from .._foreign.program import DEFAULT_WINDOW, Block, Branch, Declared, Loop, Op, Rule, Step, Value, values
from .._tracing import _place
from .calls import callee, opened
from .primitives import options_for, rule_for, vdot
from .shard_map import as_whole_arrays, mesh_axes

_JAX_FOLDER = os.path.dirname(jax.__file__) + os.sep
_SUMMARY = re.compile(r"(.*?):(\d+)(?::\d+)? \(.*\)")

_IDENTITIES = {"copy", "name", "optimization_barrier", "stop_gradient"}
# The parameter that holds the sharding, or one for each operand.
_ANNOTATIONS = {"device_put": "devices", "reshard": "dst_sharding", "sharding_constraint": "sharding"}


def inline(function: Any, arguments: Sequence[Value], steps: list[Step], place: str | None) -> list[Value]:
    """Adds a jaxpr's equations to `steps`, and gives its results. A `place` replaces the equations' own."""
    jaxpr, constants = opened(function)
    known = dict(zip(jaxpr.invars, arguments, strict=True))
    known.update((var, _constant(data, var)) for var, data in zip(jaxpr.constvars, constants, strict=True))

    def read(atoms: Sequence[Any]) -> list[Value]:
        return [_constant(atom.val, atom) if isinstance(atom, Literal) else known[atom] for atom in atoms]

    for equation in jaxpr.eqns:
        known.update(zip(equation.outvars, _Equation(equation, steps, place).convert(read(equation.invars))))
    return read(jaxpr.outvars)


def hinted(value: Value, like: Any, sharding: Any, steps: list[Step], place: str) -> Value:
    """With a hint on the axes that a sharding or a `PartitionSpec` splits."""
    spec = sharding if isinstance(sharding, jax.P) else getattr(sharding, "spec", ())
    axes = [axis for axis, entry in enumerate(spec) if mesh_axes(entry)]
    if not axes or like.dtype not in CODES:
        return value
    steps.append(Op("sharding", Rule(ls.shard), [value], [output := Value()], place, {"axis": axes}))
    return output


def _constant(data: Any, atom: Any) -> Value:
    dtype = atom.aval.dtype
    if not isinstance(dtype, np.dtype):
        return Value()  # Whatever uses a random key is refused, for its dtype.
    return Value(np.asarray(data, np.int64 if dtype == np.uint32 else dtype))


def _declared(like: Any) -> Declared:
    dtype = getattr(like, "dtype", None)
    return Declared(dtype if dtype in CODES else None, getattr(like, "shape", None))


def _source_line(equation: Any) -> str:
    found = _SUMMARY.fullmatch(source_info_util.summarize(equation.source_info))
    return _place(found[1], int(found[2])) if found else "jax"


class _Equation:
    def __init__(self, equation: Any, steps: list[Step], place: str | None) -> None:
        self.equation, self.params, self.steps = equation, equation.params, steps
        self.imposed_place = place
        self.place = place or _source_line(equation)

    def convert(self, inputs: list[Value]) -> list[Value]:
        kind = self.equation.primitive.name
        if kind in _IDENTITIES:
            return inputs
        if kind in _ANNOTATIONS:
            shardings = self.params[_ANNOTATIONS[kind]]
            return self.hinted(inputs, self.equation.invars, shardings if kind == "device_put" else [shardings])
        if kind == "jit":
            inputs = self.hinted(inputs, self.equation.invars, self.params["in_shardings"])
            results = self.call(self.params["jaxpr"], inputs)
            return self.hinted(results, self.equation.outvars, self.params["out_shardings"])
        if kind == "shard_map":
            inputs = self.hinted(inputs, self.equation.invars, self.params["in_specs"])
            return inline(as_whole_arrays(self.equation), inputs, self.steps, self.imposed_place)
        if call := callee(self.equation, inputs):
            return self.call(*call) if kind != "custom_linear_solve" else inline(*call, self.steps, self.imposed_place)
        if kind == "while":
            return self.while_loop(inputs)
        if kind == "scan":
            return self.scan(inputs)
        if kind == "cond":
            return self.switch(inputs[0], inputs[1:], range(len(self.params["branches"])), self.steps)
        outputs, has_effect = values(len(self.equation.outvars)), bool(self.equation.effects)
        (kind, rule), types = rule_for(self.equation), [_declared(var.aval) for var in self.equation.outvars]
        options = options_for(self.equation)
        if rule and kind == "dot_general" and (arrays := self.before_flattening(inputs)):
            rule, inputs = Rule(vdot), arrays
        self.steps.append(Op(kind, rule, inputs, outputs, self.place, options, has_effect=has_effect, types=types))
        return outputs

    def hinted(self, arrays: list[Value], atoms: Sequence[Any], shardings: Sequence[Any]) -> list[Value]:
        return [hinted(x, atom.aval, how, self.steps, self.place) for x, atom, how in zip(arrays, atoms, shardings)]

    def before_flattening(self, vectors: list[Value]) -> list[Value] | None:
        """For `vdot`, whose arrays can be split on any axis and fused with their stencils only if they keep a shape."""
        sources = {
            step.outputs[0]: step.inputs[0] for step in self.steps[-len(vectors):]
            if isinstance(step, Op) and step.kind == "reshape" and step.options["dimensions"] is None
        }
        is_dot = [var.aval.ndim for var in (*self.equation.invars, *self.equation.outvars)] == [1, 1, 0]
        return [sources[x] for x in vectors] if is_dot and sources.keys() >= set(vectors) else None

    def call(self, function: Any, inputs: list[Value]) -> list[Value]:
        # JAX caches the jaxprs of its own functions, such as `where`, with the lines of their first caller.
        is_library = (getattr(function, "jaxpr", function).debug_info.func_filename or "").startswith(_JAX_FOLDER)
        return inline(function, inputs, self.steps, self.place if is_library else self.imposed_place)

    def block(self, function: Any, arguments: list[Value]) -> Block:
        steps: list[Step] = []
        return Block(steps, inline(function, arguments, steps, self.imposed_place))

    def add(self, steps: list[Step], function: Callable[..., Any], *inputs: Value) -> Value:
        steps.append(Op(self.equation.primitive.name, Rule(function), inputs, [output := Value()], self.place))
        return output

    def loop(self, inputs: list[Value], params: list[Value], condition: Block, body: Block) -> list[Value]:
        name = str(self.equation.source_info.name_stack).rpartition("/")[2] or self.equation.primitive.name
        outputs = values(len(inputs))
        self.steps.append(Loop(name, DEFAULT_WINDOW, self.place, inputs, params, outputs, condition, body))
        return outputs

    def while_loop(self, inputs: list[Value]) -> list[Value]:
        tested, first = self.params["cond_nconsts"], self.params["cond_nconsts"] + self.params["body_nconsts"]
        test, params = self.params["cond_jaxpr"], values(len(inputs) - first)
        condition = self.block(test, inputs[:tested] + params)
        body = self.block(self.params["body_jaxpr"], inputs[tested:first] + params)
        if test.out_avals[0].shape:  # Under vmap: it runs until all are done, and those that are stay as they were.
            condition.results[0] = self.add(condition.steps, ls.any, *condition.results)
            (active,) = inline(test, inputs[:tested] + params, body.steps, self.imposed_place)
            body.results[:] = [self.add(body.steps, _if_active, active, *pair) for pair in zip(body.results, params)]
        return self.loop(inputs[first:], params, condition, body)

    def scan(self, inputs: list[Value]) -> list[Value]:
        """A loop whose variables are a counter, the carry, and the stacks that it fills."""
        length, captured, carried = (self.params[name] for name in ("length", "num_consts", "num_carry"))
        carry, sequences = inputs[captured : captured + carried], inputs[captured + carried :]
        stacks = [self.zeros(var.aval) for var in self.equation.outvars[carried:]]
        if length == 0:
            return carry + stacks
        counter, *params = values(1 + carried + len(stacks))
        condition, body = Block([], []), Block([], [])
        condition.results.append(self.add(condition.steps, lambda i: i < length, counter))
        row = self.add(body.steps, lambda i: length - 1 - i, counter) if self.params["reverse"] else counter
        items = [self.add(body.steps, lambda x, i: x[i], sequence, row) for sequence in sequences]
        arguments = inputs[:captured] + params[:carried] + items
        results = inline(self.params["jaxpr"], arguments, body.steps, self.imposed_place)
        filled = [self.add(body.steps, _with_row, *pair, row) for pair in zip(params[carried:], results[carried:])]
        body.results.extend([self.add(body.steps, lambda i: i + 1, counter), *results[:carried], *filled])
        return self.loop([Value(np.zeros((), np.int64)), *carry, *stacks], [counter, *params], condition, body)[1:]

    def zeros(self, like: Any) -> Value:
        kind, rule = ("scan", Rule(ls.zeros)) if like.dtype in CODES else (f"scan on {like.dtype}", None)
        options = {"shape": like.shape, "dtype": like.dtype}
        self.steps.append(Op(kind, rule, [], [output := Value()], self.place, options))
        return output

    def switch(self, index: Value, operands: list[Value], cases: range, steps: list[Step]) -> list[Value]:
        """A binary search over the branches."""
        if len(cases) == 1:
            return inline(self.params["branches"][cases[0]], operands, steps, self.imposed_place)
        upper, lower = Block([], []), Block([], [])
        middle = len(cases) // 2
        upper.results.extend(self.switch(index, operands, cases[middle:], upper.steps))
        lower.results.extend(self.switch(index, operands, cases[:middle], lower.steps))
        predicate, outputs = self.add(steps, lambda i: i >= cases[middle], index), values(len(upper.results))
        steps.append(Branch(self.place, [predicate], outputs, upper, lower))
        return outputs


def _if_active(active: ls.Array, new: ls.Array, old: ls.Array) -> ls.Array:
    return ls.where(ls.expand_dims(active, range(active.ndim, new.ndim)), new, old)


def _with_row(stack: ls.Array, row: ls.Array, index: ls.Array) -> ls.Array:
    return ls.dynamic_update_slice(stack, row[None], [index, *[0] * row.ndim])
