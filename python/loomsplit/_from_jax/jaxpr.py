"""Reads a jaxpr into a program: calls, loops and branches."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import jax
from jax.extend.core import Literal

from .._base.dtypes import CODES
from .._dispatch import namespace as ls
from .._foreign.doubts import doubted, excuse_finished_members
from .._foreign.program import DEFAULT_WINDOW, Block, Branch, Declared, Loop, Op, Rule, Statement, Value, values
from .._foreign.scans import scan_loop
from . import effects
from .calls import callee, opened
from .definitions import definition_of
from .doubts import doubt_of, from_neutral_start
from .keys import constant, draws_by_eigenvectors, held_as
from .masks import Masks
from .places import innermost_scope, is_jax, source_line
from .primitives import options_for, rule_for
from .products import vdot
from .rewrites import Rewrites
from .shard_map import as_whole_arrays, mesh_axes
from .windows import rolled

_RECENT_STATEMENTS = 32
_REDUCED_AT_ONCE = 32  # XLA splits a reduction of more elements.
_IDENTITIES = {"copy", "layout_constraint", "name", "random_clone", "stage", "stop_gradient"}
# The parameter that holds the sharding, or one for each operand.
_ANNOTATIONS = {"device_put": "devices", "reshard": "dst_sharding", "sharding_constraint": "sharding"}


class Caller(NamedTuple):
    place: str | None = None  # It replaces the equations' own.
    scope: str | None = None  # The innermost `jax.named_scope`, which names loops.
    outer: str = "jax"  # The enclosing equation's place. Since JAX 0.10, a traceback ends at the innermost `jit`.
    function: str | None = None  # The innermost one that was called, if it is JAX's own.
    rewrites: Rewrites | None = None
    masks: Masks | None = None


def inline(function: Any, arguments: Sequence[Value], statements: list[Statement], caller: Caller) -> list[Value]:
    """Adds a jaxpr's equations to `statements`, and gives its results."""
    masks = caller.masks or Masks()
    masks.passed.update(arguments)
    if not caller.rewrites or caller.rewrites.statements is not statements:
        caller = caller._replace(rewrites=Rewrites(statements), masks=masks)
    jaxpr, constants = opened(function)
    known = dict(zip(jaxpr.invars, arguments, strict=True))
    known.update((var, _constant(data, var)) for var, data in zip(jaxpr.constvars, constants, strict=True))

    def read(atoms: Sequence[Any]) -> list[Value]:
        return [_constant(atom.val, atom) if isinstance(atom, Literal) else known[atom] for atom in atoms]

    for equation in jaxpr.eqns:
        known.update(zip(equation.outvars, _Equation(equation, statements, caller).convert(read(equation.invars))))
    return read(jaxpr.outvars)


def hinted(value: Value, like: Any, sharding: Any, statements: list[Statement], place: str) -> Value:
    """With a hint on the axes that a sharding or a `PartitionSpec` splits."""
    spec = sharding if isinstance(sharding, jax.P) else getattr(sharding, "spec", ())
    axes = [axis for axis, entry in enumerate(spec) if mesh_axes(entry)]
    if not axes or held_as(like.dtype) not in CODES:
        return value
    statements.append(Op("sharding", Rule(ls.shard), [value], [output := Value()], place, {"axis": axes}))
    return output


def _constant(data: Any, atom: Any) -> Value:
    return Value(constant(data, atom.aval.dtype))


def _declared(like: Any) -> Declared:
    dtype = held_as(getattr(like, "dtype", None))
    return Declared(dtype if dtype in CODES else None, getattr(like, "shape", None))


class _Equation:
    def __init__(self, equation: Any, statements: list[Statement], caller: Caller) -> None:
        self.equation, self.params, self.statements = equation, equation.params, statements
        self.place = caller.place or source_line(equation) or caller.outer
        self.caller = caller._replace(scope=innermost_scope(equation) or caller.scope, outer=self.place)

    def convert(self, inputs: list[Value]) -> list[Value]:
        kind = self.equation.primitive.name
        if kind in _IDENTITIES:
            return inputs
        if kind in _ANNOTATIONS:
            shardings = self.params[_ANNOTATIONS[kind]]
            return self.hinted(inputs, self.equation.invars, shardings if kind == "device_put" else [shardings])
        if draws_by_eigenvectors(self.equation):
            return self.primitive(inputs)
        if kind == "jit":
            inputs = self.hinted(inputs, self.equation.invars, self.params["in_shardings"])
            results = self.call(self.params["jaxpr"], inputs)
            return self.hinted(results, self.equation.outvars, self.params["out_shardings"])
        if kind == "shard_map":
            inputs = self.hinted(inputs, self.equation.invars, self.params["in_specs"])
            return inline(as_whole_arrays(self.equation), inputs, self.statements, self.caller)
        if call := callee(self.equation, inputs):
            return self.call(*call) if kind != "custom_linear_solve" else inline(*call, self.statements, self.caller)
        if kind == "while":
            return self.while_loop(inputs)
        if kind == "scan":
            assert self.caller.masks
            with self.caller.masks.in_scan(inputs):
                return self.scan(inputs)
        if kind == "cond":
            branches = self.params["branches"]
            if len(branches) == 2 and (failure := effects.failure_in(branches[1])):
                return self.unless_failed(inputs[0], inputs[1:], failure)
            return self.switch(inputs[0], inputs[1:], range(len(branches)), self.statements)
        return self.operation(kind, inputs)

    def operation(self, kind: str, inputs: list[Value]) -> list[Value]:
        rewrites, masks, function = self.caller.rewrites, self.caller.masks, self.caller.function
        assert rewrites and masks
        if kind == "optimization_barrier":
            return [masks.behind_barrier(x, self.statements, self.place) for x in inputs]
        if kind in ("mul", "div"):
            if result := self.beside_one(inputs) or rewrites.of(self.equation, inputs, function, self.place):
                masks.note(self.equation, inputs, [result], self.statements)
                return [result]
        outputs = self.primitive(inputs)
        if kind in ("mul", "dot_general"):
            outputs = [masks.after(self.equation, inputs, outputs[0], self.statements, self.place)]
        if kind in ("scatter-mul", "scatter_mul"):
            outputs = masks.after_scatter(self.equation, inputs, outputs, self.statements, self.place)
        masks.note(self.equation, inputs, outputs, self.statements)
        if kind == "reduce":
            return self.if_neutral(inputs[len(outputs):], outputs)
        if doubt := doubt_of(self.equation):
            return doubted(Op(kind, None, inputs, outputs, self.place, dict(self.params)), doubt, self.statements)
        return outputs

    def if_neutral(self, starts: list[Value], results: list[Value]) -> list[Value]:
        shape = self.equation.invars[0].aval.shape
        if math.prod(shape[axis] for axis in self.params["dimensions"]) <= _REDUCED_AT_ONCE:
            return results
        twice = inline(self.params["jaxpr"], starts * 2, self.statements, self.caller)
        return [self.add(self.statements, from_neutral_start, *parts) for parts in zip(results, starts, twice)]

    def primitive(self, inputs: list[Value]) -> list[Value]:
        kind, rule = rule_for(self.equation)
        if rule is None and kind == self.equation.primitive.name:
            try:
                definition = definition_of(self.equation)
            except Exception as error:  # Any library's code may raise it. That matters only if the result is needed.
                definition, kind = None, f"{kind} ({type(error).__name__}: {error})"
            if definition:
                return inline(definition, inputs, self.statements, self.caller)
        outputs, has_effect = values(len(self.equation.outvars)), bool(self.equation.effects)
        options, types = options_for(self.equation), [_declared(var.aval) for var in self.equation.outvars]
        if rule and kind == "dot_general" and (arrays := self.before_flattening(inputs)):
            rule, inputs = Rule(vdot), arrays
        if rule and kind == "dynamic_slice" and (joining := self.doubling(inputs[0])):
            axis = joining.options["dimension"]
            rule, inputs, options = Rule(rolled), [joining.inputs[0], inputs[1 + axis]], {"axis": axis}
        if rule and kind == "sort" and len(inputs) == 2 and (counting := self.made_by("iota", inputs[1])):
            options["is_argsort"] = counting.options["dimension"] == options["dimension"]
        self.statements.append(Op(kind, rule, inputs, outputs, self.place, options, has_effect=has_effect, types=types))
        return outputs

    def hinted(self, arrays: list[Value], atoms: Sequence[Any], shardings: Sequence[Any]) -> list[Value]:
        hints = zip(arrays, atoms, shardings)
        return [hinted(x, atom.aval, how, self.statements, self.place) for x, atom, how in hints]

    def beside_one(self, inputs: list[Value]) -> Value | None:
        """XLA drops a constant 1, whose imaginary zero would turn an infinity into NaN."""
        atoms, result = self.equation.invars, self.equation.outvars[0].aval
        for one in (0, 1) if self.equation.primitive.name == "mul" else (1,):
            is_complex = result.dtype.kind == "c" and atoms[1 - one].aval.dtype == result.dtype
            if is_complex and isinstance(atoms[one], Literal) and not atoms[one].aval.shape and atoms[one].val == 1:
                return inputs[1 - one]
        return None

    def made_by(self, kind: str, value: Value) -> Op | None:
        recent = (op for op in self.statements[-_RECENT_STATEMENTS:] if isinstance(op, Op) and op.kind == kind)
        return next((statement for statement in recent if statement.outputs[0] is value), None)

    def before_flattening(self, vectors: list[Value]) -> list[Value] | None:
        """For `vdot`, whose arrays can be split on any axis and fused with their stencils only if they keep a shape."""
        reshapes = [self.made_by("reshape", x) for x in vectors]
        arrays = [op.inputs[0] for op in reshapes if op and op.options["dimensions"] is None]
        is_dot = [var.aval.ndim for var in (*self.equation.invars, *self.equation.outvars)] == [1, 1, 0]
        return arrays if is_dot and len(arrays) == 2 else None

    def doubling(self, sliced: Value) -> Op | None:
        """`roll` by a computed shift slices half of two joined copies, which every worker would have to gather."""
        if not (joined := self.made_by("concatenate", sliced)) or list(joined.inputs) != [joined.inputs[0]] * 2:
            return None
        half = list(self.equation.invars[0].aval.shape)
        half[joined.options["dimension"]] //= 2
        return joined if list(self.params["slice_sizes"]) == half and 0 not in half else None

    def call(self, function: Any, inputs: list[Value]) -> list[Value]:
        # JAX caches the jaxprs of its own functions, such as `where`, with the lines of their first caller.
        source = getattr(function, "jaxpr", function).debug_info
        is_cached = is_jax(source.func_filename or "")
        caller = self.caller._replace(place=self.place, function=source.func_name) if is_cached else self.caller
        return inline(function, inputs, self.statements, caller)

    def block(self, function: Any, arguments: list[Value]) -> Block:
        statements: list[Statement] = []
        return Block(statements, inline(function, arguments, statements, self.caller))

    def add(self, statements: list[Statement], function: Callable[..., Any], *inputs: Value) -> Value:
        statements.append(Op(self.equation.primitive.name, Rule(function), inputs, [output := Value()], self.place))
        return output

    def loop(self, inputs: list[Value], params: list[Value], condition: Block, body: Block) -> list[Value]:
        name, outputs = self.caller.scope or self.equation.primitive.name, values(len(inputs))
        self.statements.append(Loop(name, DEFAULT_WINDOW, self.place, inputs, params, outputs, condition, body))
        return outputs

    def while_loop(self, inputs: list[Value]) -> list[Value]:
        tested, first = self.params["cond_nconsts"], self.params["cond_nconsts"] + self.params["body_nconsts"]
        test, params = self.params["cond_jaxpr"], values(len(inputs) - first)
        condition = self.block(test, inputs[:tested] + params)
        body = self.block(self.params["body_jaxpr"], inputs[tested:first] + params)
        if test.out_avals[0].shape:  # Under vmap: it runs until all are done, and those that are stay as they were.
            condition.results[0] = self.add(condition.statements, ls.any, *condition.results)
            active = self.block(test, inputs[:tested] + params)
            excuse_finished_members(body.statements, *active.results)
            body.statements[:0] = active.statements
            pairs = zip(body.results, params)
            body.results[:] = [self.add(body.statements, _if_active, *active.results, *pair) for pair in pairs]
        return self.loop(inputs[first:], params, condition, body)

    def scan(self, inputs: list[Value]) -> list[Value]:
        length, captured, carried = (self.params[name] for name in ("length", "num_consts", "num_carry"))
        carry, sequences = inputs[captured : captured + carried], inputs[captured + carried :]
        stacks = [self.zeros(var.aval) for var in self.equation.outvars[carried:]]
        rows, name = range(length)[::-1 if self.params["reverse"] else 1], self.caller.scope or "scan"

        def step(arguments: list[Value], statements: list[Statement]) -> list[Value]:
            return inline(self.params["jaxpr"], inputs[:captured] + arguments, statements, self.caller)

        return scan_loop(step, carry, sequences, stacks, rows, self.statements, self.place, name)

    def zeros(self, like: Any) -> Value:
        kind, rule = ("scan", Rule(ls.zeros)) if held_as(like.dtype) in CODES else (f"scan on {like.dtype}", None)
        options = {"shape": like.shape, "dtype": held_as(like.dtype)}
        self.statements.append(Op(kind, rule, [], [output := Value()], self.place, options))
        return output

    def unless_failed(self, happened: Value, operands: list[Value], failure: effects.Failure) -> list[Value]:
        """The results pass no branch. As in JAX, the check is dropped if none of them is needed."""
        passing, failing = self.params["branches"]
        atom, known = failure.index, dict(zip(failing.jaxpr.invars, operands))
        index = _constant(atom.val, atom) if isinstance(atom, Literal) else known[atom]
        fail_if = functools.partial(effects.fail_if, messages=failure.messages)
        checked = self.add(self.statements, fail_if, happened, index)
        results = inline(passing, operands, self.statements, self.caller)
        outputs = values(len(results))
        for result, output in zip(results, outputs):
            self.statements.append(Op("cond", Rule(lambda x, _: x, [0, 1]), [result, checked], [output], self.place))
        return outputs

    def switch(self, index: Value, operands: list[Value], cases: range, statements: list[Statement]) -> list[Value]:
        """A binary search over the branches."""
        if len(cases) == 1:
            return inline(self.params["branches"][cases[0]], operands, statements, self.caller)
        upper, lower = Block([], []), Block([], [])
        middle = len(cases) // 2
        upper.results.extend(self.switch(index, operands, cases[middle:], upper.statements))
        lower.results.extend(self.switch(index, operands, cases[:middle], lower.statements))
        predicate, outputs = self.add(statements, lambda i: i >= cases[middle], index), values(len(upper.results))
        statements.append(Branch(self.place, [predicate], outputs, upper, lower))
        return outputs


def _if_active(active: ls.Array, new: ls.Array, old: ls.Array) -> ls.Array:
    return ls.where(ls.expand_dims(active, range(active.ndim, new.ndim)), new, old)
