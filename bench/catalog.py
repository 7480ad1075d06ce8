"""The workloads by name, their small sizes, and the answers that NumPy gives at full size."""

import inspect
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

from . import workloads
from .more_workloads import held_out, held_out_solvers, overlapping, sharded
from .workloads import Data, Workload, checksum

FULL_DEVICES = 64
# Sums in another order round differently, and an iterative solver carries that into its answer.
TOLERANCE = 1e-9

Size = Mapping[str, float]


class WrongAnswer(Exception):
    pass


@dataclass(frozen=True)
class Entry:
    build: Callable[..., Workload]
    small: Size
    counts: Mapping[str, int]
    checksum: float


MAIN = {
    "tidewell": Entry(
        workloads.tidewell,
        {"rows": 2, "columns": 16, "steps": 2, "dt": 1.0},
        {"iterations": 5132, "newton": 28, "steps": 4},
        943.986213094,
    ),
    "cg": Entry(workloads.cg, {"n": 64}, {"iterations": 3002}, 9711932981.42),
    "nested": Entry(workloads.nested, {"limit": 6, "sweeps": 40}, {"iterations": 250000, "outer": 5000}, 254163.030744),
    "refine": Entry(workloads.refine, {"limit": 100, "rounds": 4}, {"iterations": 5000}, 1449.92023944),
    "pipeline": Entry(workloads.pipeline, {"limit": 100}, {"iterations": 5000}, -35.5854221610),
    "beam": Entry(workloads.beam, {"words": 16, "hidden": 8, "beams": 4}, {"iterations": 208}, -3139.15078652),
    "barrier": Entry(workloads.barrier, {"limit": 100}, {"iterations": 5000}, 3219.33563918),
}
HELD_OUT = {
    "sparse": Entry(held_out.sparse, {"n": 2000, "limit": 40}, {"iterations": 1000}, 0.787903650924),
    "powerlaw": Entry(held_out.powerlaw, {"vertices": 2, "limit": 40}, {"iterations": 2000}, 654.889399768),
    "unpinned": Entry(held_out.unpinned, {"cells": 2, "width": 8, "limit": 40}, {"iterations": 2000}, 605.638605048),
}
SHARDED = {
    "cg-sharded": replace(MAIN["cg"], build=sharded.cg),
    "nested-sharded": replace(MAIN["nested"], build=sharded.nested),
    "smoothed-cg": Entry(sharded.smoothed_cg, {"n": 32}, {"iterations": 592}, 607099181.626),
    "matrix-cg": Entry(sharded.matrix_cg, {"n": 32}, {"iterations": 1504}, 609182576.913),
}
SOLVERS = {
    "multigrid": Entry(held_out_solvers.multigrid, {"levels": 5}, {"iterations": 13}, 9681950131.53),
    "admm": Entry(held_out_solvers.admm, {"agents": 4, "features": 8, "limit": 20}, {"iterations": 86}, 4.93476998843),
    "lanczos": Entry(held_out_solvers.lanczos, {"n": 16, "limit": 12}, {"iterations": 100}, 489.782979698),
    "wave": Entry(held_out_solvers.wave, {"lines": 4, "width": 16, "end": 5.0}, {"iterations": 1636}, -25379.4127757),
}
OTHERS = {"solves": Entry(overlapping.solves, {"width": 4, "count": 10}, {"iterations": 948}, 165464.325585)}
ALL = MAIN | HELD_OUT | SHARDED | SOLVERS | OTHERS


def default_size(name: str) -> Size:
    parameters = inspect.signature(ALL[name].build).parameters.values()
    return {each.name: each.default for each in parameters if each.kind is each.KEYWORD_ONLY}


@dataclass(frozen=True)
class Problem:
    """A workload at one size."""

    name: str
    devices: int = FULL_DEVICES
    size: Size = field(default_factory=dict)

    def build(self, ls: Any) -> Workload:
        return ALL[self.name].build(ls, self.devices, **self.size)

    @property
    def is_full_size(self) -> bool:
        defaults = default_size(self.name)
        changed = {key for key, value in self.size.items() if value != defaults[key]}
        return self.devices == FULL_DEVICES and changed <= {"window"}

    def check_known_answer(self, outputs: Mapping[str, Data]) -> None:
        """For a problem at full size."""
        entry = ALL[self.name]
        counts = {key: int(outputs[key]) for key in entry.counts}
        if counts != entry.counts:
            raise WrongAnswer(f"{self.name} made the trips {counts}, not {entry.counts}")
        if not math.isclose(found := checksum(outputs["x"]), entry.checksum, rel_tol=TOLERANCE):
            raise WrongAnswer(f"{self.name} has the checksum {found}, not {entry.checksum}")
