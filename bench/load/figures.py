"""What a scenario prints."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from .clients import Played


def percentile(values: Iterable[float], percent: float) -> float:
    return float(np.percentile(list(values) or [np.nan], percent))


def spread_of(seconds: Iterable[float]) -> str:
    values = list(seconds)
    return "p50 {:.3f}, p99 {:.3f}, max {:.3f} s".format(*(percentile(values, each) for each in (50, 99, 100)))


@dataclass
class Figures:
    problems: list[str] = field(default_factory=list)  # A broken promise, which no slowness excuses.

    def say(self, *lines: str) -> None:
        for line in lines:
            print(line, flush=True)

    def target(self, met: bool, text: str) -> None:
        self.say(f"{'met' if met else 'MISSED'}: {text}")

    def require(self, holds: bool, problem: str) -> None:
        if not holds:
            self.problems.append(problem)

    def check(self, name: str, played: Played) -> None:
        problems = played.problems()
        self.problems += problems
        refused = sum(not each.run and not each.problem for each in played.outcomes)
        runs = len(played.accepted)
        self.say(
            f"{name}: {runs} runs in {played.seconds:.1f} s ({runs / played.seconds:.2f}/s), "
            f"{refused} refused, {played.restarted} restarted, {len(problems)} lost or wrong",
            *(f"  {problem:.300}" for problem in problems[:3]),
        )
