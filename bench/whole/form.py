"""The form of a solver: a function of `xp`, a scale and a seed, which returns a `Program`.

`xp` is the loomsplit module, or JAX under the same names. The check uses NumPy and SciPy alone.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

Array = Any
State = tuple[Any, ...]
Outputs = dict[str, Array]
Operator = Callable[[Array], Array]
Program = tuple[Callable[..., Outputs], dict[str, Array], Callable[[Outputs], None]]  # Function, inputs and check.
Solver = Callable[[Any, str, int], Program]

SCALES = ("small", "full", "large")


def pick(scale: str, small: Any, full: Any, large: Any) -> Any:
    return (small, full, large)[SCALES.index(scale)]


def near(got: Array, want: Array, tol: float, what: str) -> None:
    error = np.max(np.abs(np.asarray(got) - want)) / max(np.max(np.abs(want)), 1e-300)
    assert error <= tol, f"{what}: off by {error:.3g}, allowed {tol:.3g}"
