"""A sweep's inputs, each as it was when it was given."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np

from .._base.tracing import Classes
from .._nests.outputs import STRUCTURE
from .._program.graph import Graph
from .._program.origin import static_identity
from .._program.references import FileArray
from ..errors import Invalid
from .files import held_to_its_values
from .session import Session


def _snapshot(session: Session, value: Any, previous: Any = None) -> Any:
    """An array that repeats the previous case's is kept once, so a large one in every case costs one copy."""
    if isinstance(value, FileArray):
        return held_to_its_values(session, value)
    if not isinstance(value, np.ndarray):
        return value
    repeats = isinstance(previous, np.ndarray) and previous.tobytes() == value.tobytes()
    return previous if repeats else value.copy()


def checked_cases(
    session: Session, graph: Graph, shared: Mapping[str, Any], cases: Iterable[Mapping[str, Any]]
) -> tuple[list[Mapping[str, Any]], Graph, list[Classes]]:
    """All the inputs of each case, the graph to run, and each result's classes.

    A generator may refill its arrays and change settings. So unless `cases` is a list, the arrays are copied, files are
    held to their values, and each case that depends on a model is traced.
    """
    must_copy = type(cases) not in (list, tuple)
    base = {name: _snapshot(session, value) if must_copy else value for name, value in graph._arrays(shared).items()}
    checked: list[Mapping[str, Any]] = []
    weights: dict[str, Any] = {}  # A list's cases share those that they leave out.
    results: list[tuple[Graph, Classes]] = []
    traced: dict[Hashable, tuple[Graph, Classes]] = {}
    shared_models = graph._models(shared)
    for case in cases:
        try:
            own = graph._arrays(case)
            inputs = graph._with_weights(weights | (given := base | own), {**shared, **case})
            graph._check(inputs)
            graph._expect_memory({**shared, **case})
            models = shared_models | graph._models(case)
            statics = static_identity(models, graph._is_import), graph._needs_source(given)
            if must_copy or statics not in traced:
                traced[statics] = graph._as_of_now(given, models, {**shared, **case})
        except Invalid as error:
            raise Invalid(f"case {len(checked)}: {error}") from None
        if must_copy:
            previous, fresh = checked[-1] if checked else {}, own.keys() | (inputs.keys() - base.keys())
            inputs.update((name, _snapshot(session, inputs[name], previous.get(name))) for name in fresh)
        else:
            weights |= {name: x for name, x in inputs.items() if name not in given and name not in graph._numbers}
        checked.append(inputs)
        results.append(traced[statics])
    graph, *others = dict(results) or [graph]
    if not all(graph._core.computes_like(other._core, STRUCTURE) for other in others):
        raise Invalid("some cases' models give another program than the first; make a sweep of each kind")
    return list(map(graph._with_own_hashes, checked)), graph, [classes for _, classes in results]
