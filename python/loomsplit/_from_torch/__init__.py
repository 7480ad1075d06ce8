"""`ls.from_torch`. The other modules here import PyTorch, so they are loaded only when it is called."""

from typing import Any, NoReturn

from .._program.graph import Graph
from ..errors import InvalidType


def from_torch(module_or_function: Any, /, *unnamed: NoReturn, **examples: Any) -> Graph:
    """As `ls.trace`, for a PyTorch module, function or `ExportedProgram`. See docs/researchers/frameworks.md.

    Parameters and buffers become inputs too, which a run may leave out: see `Graph.weights`.
    """
    if unnamed:
        raise InvalidType("inputs need names: write ls.from_torch(model, x=x), or ls.from_torch(model, **inputs)")
    if not callable(module_or_function):
        raise InvalidType(f"from_torch needs a module or a function, not {type(module_or_function).__name__}")
    from .model import import_program

    return import_program(module_or_function, examples)
