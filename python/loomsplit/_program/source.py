"""The model that a graph was imported from, which lives on and may change. See journal/exporting-again.md."""

import hashlib
from collections.abc import Collection, Container, Mapping
from typing import Any, Protocol, TypeVar

import numpy as np

from .._base.dtypes import as_buffer
from .._nests.inputs import as_input
from ..errors import Invalid

Graph = TypeVar("Graph")


class Source(Protocol[Graph]):
    names: Collection[str]  # Of the weights that the program uses.

    def weights(self) -> dict[str, Any]:
        """As they are now. They share the model's memory."""

    def looks_unchanged(self) -> bool:
        """Whether all that its variables reach is as at the import, but for the weights' values. It is quick."""

    def describe_change(self) -> str:
        """For an error, once a change has shown."""

    def import_again(self, arguments: Mapping[str, Any], given: Collection[str]) -> Graph:
        """What the model does now with these. `given` names the inputs, or their nests, that the run passes."""

    def expect_program(self, graph: Graph, given: Collection[str]) -> Graph:
        """What it does now with its examples, which must be what `graph` does."""


def digests(arrays: Mapping[str, Any], names: Container[str]) -> dict[str, bytes]:
    return {name: hashlib.sha256(as_buffer(x).data).digest() for name, x in arrays.items() if name in names}


def digest_of_input(name: str, value: Any) -> str | None:
    """None if it is no array, or its data isn't at hand."""
    try:
        array = as_input(name, value, None)
    except Invalid:
        return None
    return digests({name: array}, [name])[name].hex() if isinstance(array, np.ndarray) else None
