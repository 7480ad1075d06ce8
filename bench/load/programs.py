"""What the users run, and how an answer is checked."""

import functools
from dataclasses import dataclass

import loomsplit as ls

from .. import catalog, reference
from ..workloads import Data, uniform


@dataclass(frozen=True)
class Program:
    """A workload at one size. Each variant is another set of inputs for the same graph."""

    name: str
    devices: int
    size: tuple[tuple[str, float], ...] = ()
    slow: bool = False  # `run_local` takes so long that its answers are worth keeping on disk.

    @property
    def graph(self) -> ls.Graph:
        return _traced(self)[0]

    def inputs(self, variant: int) -> dict[str, Data]:
        inputs = dict(_traced(self)[1])
        name, first = next(iter(inputs.items()))
        inputs[name] = first + 0.01 * uniform(variant, *first.shape)
        return inputs

    def is_right(self, variant: int, digest: str) -> bool:
        if not self.slow:
            return digest == reference.digest(ls.run_local(self.graph, self.inputs(variant)))
        try:
            reference.check_digest(self.graph, self.inputs(variant), digest)
        except catalog.WrongAnswer:
            return False
        return True


@functools.cache
def _traced(program: Program) -> tuple[ls.Graph, dict[str, Data]]:
    fn, inputs = catalog.Problem(program.name, program.devices, dict(program.size)).build(ls)
    return ls.trace(fn, **inputs), inputs


def sized(name: str, devices: int, *, slow: bool = False, **size: float) -> Program:
    return Program(name, devices, tuple(sorted(size.items())), slow)


def main_job(devices: int, small: bool, **size: float) -> Program:
    return sized("tidewell", devices, slow=not small, **{**(catalog.ALL["tidewell"].small if small else {}), **size})


def everyday(devices: int, trips: int) -> list[Program]:
    """Three kinds of loop, each of about `trips` innermost iterations."""
    return [
        sized("tidewell", devices, rows=2, columns=16, steps=max(1, trips // 50), dt=1.0),
        sized("nested", devices, limit=max(1, trips // 25), sweeps=25),
        sized("refine", devices, limit=trips, rounds=4),
    ]
