"""An imported model, which is exported again whenever a run depends on it. See journal/exporting-again.md."""

import contextlib
import os
from collections.abc import Collection, Mapping
from typing import Any

import torch

from .._foreign.errors import as_invalid
from .._nests.memory import expect_memory
from .._nests.models import describe_classes
from .._nests.outputs import STRUCTURE
from .._program.graph import Graph
from .._program.origin import Origin
from ..errors import Invalid
from .exporting import EXPORTING, Call, how_to_call
from .holders import Place
from .made_up import SCALES
from .rehearsal import Differs, Script
from .signature import converted
from .snapshot import Snapshot
from .state import State
from .tables import with_computed_tables
from .variables import anchored, owners_in

_MOST_ROUNDS = 16
_REMEDY = "import it again, or, to run the graph as it is, pass all its weights or load it from a file"


def _first_line(callee: Any) -> str:
    """PyTorch notes only the lines of `forward` methods, and of loops and branches."""
    code = getattr(getattr(callee, "func", callee), "__code__", None)
    return f"{os.path.basename(code.co_filename)}:{code.co_firstlineno}" if code else "torch"


def _are_alike(a: Graph, b: Graph) -> bool:
    return a._core.computes_like(b._core, STRUCTURE)


class _Model:
    """A graph's `Source`."""

    def __init__(self, callee: Any, examples: Mapping[str, Any], by_position: int) -> None:
        self.callee, self.owners, self.by_position = anchored(callee), owners_in(callee), by_position
        self.place = _first_line(callee)
        self.examples = self.call_with(examples).emptied(examples)
        self.first_call = self.call_with(self.examples)
        self.first_outline = self.outline()
        self.names: Collection[str] = ()
        self.first_program: Any = None
        self.first_graph: Graph
        self.snapshot: Snapshot

    def call_with(self, arguments: Mapping[str, Any]) -> Call:
        return Call(self.callee(), arguments, self.by_position, self.owners)

    def weights(self) -> dict[str, Any]:
        with EXPORTING:
            state = self.first_call.state_dict(keep_vars=True) | self.first_call.own_tensors()
        tensors = {self.first_call.public_name(path): x for path, x in state.items() if isinstance(x, torch.Tensor)}
        return {name: tensors[name] for name in self.names if name in tensors and not tensors[name].is_meta}

    def looks_unchanged(self) -> bool:
        with EXPORTING:
            return self.snapshot.is_current()

    def import_again(self, arguments: Mapping[str, Any], given: Collection[str]) -> Graph:
        with EXPORTING:
            call = self.call_with(arguments)
            # The import has rehearsed. A change to the model may bring a new test, and so may another argument.
            call.script = Script() if arguments is not self.examples or call.state.names_types() else None
            program, first = _exported(call), self.first_graph
            again = converted(call, program, self.place, describe_classes(arguments, is_import=False))[0]
            if call.script:
                self.rehearse(call, again, arguments)
            if _are_alike(first, again) or first._memory != again._memory:
                return again
            return Graph(first._core, again._classes) if self.has_only_cached(call, program, given) else again

    def rehearse(self, call: Call, graph: Graph, arguments: Mapping[str, Any]) -> None:
        """Any one agreement will do. A first call may set things up, and a count may time a message."""
        if (difference := _difference(call)) and (not call.state.changed or _difference(call)):
            (later := self.call_with(arguments)).script = Script()
            if not _are_alike(graph, converted(later, _exported(later), self.place, {})[0]) or _difference(later):
                raise Invalid(
                    f"the program takes another path with ordinary tensors than in an export ({difference}); use "
                    "isinstance() in place of type() or __class__, and keep no state from call to call"
                )
        call.script = None

    def has_only_cached(self, call: Call, program: Any, given: Collection[str]) -> bool:
        """Whether it is the first program, but for tables that one computes and the other holds."""

        def folded(call: Call, program: Any) -> Graph:
            buffers, nests = dict(call.named_buffers(remove_duplicate=False)), tuple(f"{name}." for name in given)
            replaced = {id(x) for path, x in buffers.items() if f"{call.public_name(path)}.".startswith(nests)}
            left_out = {path: x for path, x in buffers.items() if id(x) not in replaced}
            return converted(call, with_computed_tables(program, left_out), self.place, {})[0]

        with contextlib.suppress(Exception), torch.no_grad():  # The first may no longer fit the modules' tensors.
            first = converted(self.first_call, self.first_program, self.place, {})[0]  # Its constants are the user's.
            if _are_alike(first, self.first_graph):
                return _are_alike(folded(self.first_call, self.first_program), folded(call, program))
        return False

    def outline(self) -> dict[str, object]:
        """It only helps an error to name what has changed."""
        parts: dict[str, object] = {}
        for path, layer in self.first_call.named_modules():
            parts[path] = type(layer), layer.extra_repr()
            for key, x in (vars(layer) | dict(layer.named_buffers(recurse=False))).items():
                if isinstance(x, torch.Tensor) and not x.is_inference():
                    parts[f"{path}.{key}"] = id(x), x._version
        return {self.first_call.public_name(path): part for path, part in parts.items()}

    def describe_change(self) -> str:
        with EXPORTING:
            names = [name for name, part in self.outline().items() if part != self.first_outline.get(name, part)]
        what = next((repr(name) for name in names if name and name not in self.names), "the model")
        return f"{what} has changed since the import"

    def expect_program(self, graph: Graph, given: Collection[str]) -> Graph:
        try:
            again = self.import_again(self.examples, given)
        except Invalid as error:
            raise Invalid(f"{self.describe_change()}; {_REMEDY}. Importing it now fails: {error}") from error
        if not _are_alike(graph, again) or graph._memory != again._memory:
            raise Invalid(f"{self.describe_change()}, or the program differs from call to call; {_REMEDY}")
        return again

    def after_calls(self, count: int, unread: list[Place] | None = None) -> tuple[Graph, State]:
        """The result and the state that a call leaves, after that many with other inputs. It has no checks."""
        call = self.call_with(self.examples)
        call.earlier_calls, call.unread = count, unread
        call.state.opens_datasets = self.first_call.state.has_changed_a_dataset
        program = _exported(call)
        program.graph.eliminate_dead_code(lambda node: node.op in ("placeholder", "output"))
        return converted(call, program, self.place, {})[0], call.state

    def are_later_calls_like(self, first: Graph) -> bool:
        """A call that can read nothing that earlier ones have left stands for all later ones."""
        unread: list[Place] = []
        for _ in range(_MOST_ROUNDS):
            later, state = self.after_calls(2, unread)
            if not state.reached:
                return _are_alike(first, later)
            unread += state.reached
        return False

    def are_calls_alike(self) -> bool:
        (first, _), (second, state) = self.after_calls(0), self.after_calls(1)
        if state.is_unbounded or not _are_alike(first, second):
            return False
        try:
            if (state.notes or state.logs or state.drawn or state.busy_tools) and not self.are_later_calls_like(first):
                return False
            # Outside modules, what these calls have changed stays so.
            is_undone = not self.first_call.state.leaves_traces
            return is_undone or _are_alike(self.first_graph, self.import_again(self.examples, ()))
        except Invalid:
            return False

    def refuse_state(self) -> None:
        """Each run is like a first call. That is right if a call leaves no trace on the next, as with a cache."""
        changed = self.first_call.state.changed
        if changed and not self.are_calls_alike():
            raise Invalid(
                f"the program changes {', '.join(map(repr, list(changed)[:4]))} from call to call, which a run can't; "
                "pass state in and return its new value, and draw random numbers outside"
            )


def _exported(call: Call) -> Any:
    with as_invalid("PyTorch can't export it", Exception):
        return call.exported()


def _difference(call: Call) -> str | None:
    errors = []
    for scale in SCALES:
        try:
            call.rehearse(scale)
            return None
        except Differs as difference:
            return f"first at {difference}"
        except Exception as error:  # The user's code may raise anything, also on a number that was made up.
            errors.append(f"{type(error).__name__}: {error}")
    return errors[0]


def import_program(callee: Any, examples: Mapping[str, Any]) -> Graph:
    with EXPORTING:
        with as_invalid("PyTorch can't export it", Exception):
            callee, examples, by_position = how_to_call(callee, examples)
            model = _Model(callee, examples, by_position)
        call, notes = model.first_call, describe_classes(model.examples, is_import=False)
        call.script = Script()
        model.first_program = _exported(call)
        weights = map(call.public_name, call.own_tensors())
        constants = model.first_program.constants.values()
        call.behind_caches, call.holds_all_weights = call.state.behind_caches(call, constants, weights)
        graph, model.names = converted(call, model.first_program, model.place, notes)
        model.first_graph = Graph(graph._core)
        if graph._memory:
            expect_memory(graph._memory | {"written": []}, model.call_with(examples).examples)
        model.refuse_state()
        model.rehearse(call, model.first_graph, model.examples)
        model.snapshot = Snapshot(call.state.whole_reach(), [*model.weights().values(), *call.parameters()])
        call.state.forget_reach()
    graph._source, graph._numbers = model, call.numbers
    graph._origin = Origin(callee, model.examples) if notes else None
    return graph
