"""Python's own numbers, which a rehearsal gives in place of those from `item()`."""

import math
from collections.abc import Iterator
from typing import Any

import sympy
import torch

SCALES = 1, 1000, 0.1  # Arithmetic may fail on one size, as `1 / (n // 100)` does.
_KINDS: dict[type, Any] = {torch.SymBool: bool, torch.SymFloat: float, torch.SymInt: int}
_NEAR, _MOST_TRIES = 64, 20_000


def _holds(condition: Any, values: dict[Any, Any]) -> bool:
    try:
        return not condition.free_symbols <= values.keys() or bool(condition.xreplace(values))
    except (ArithmeticError, AssertionError, TypeError):  # PyTorch's functions check their operands.
        return False


class MadeUp:
    """They meet what the program has told the export with `torch._check`, since its path may depend on that."""

    def __init__(self) -> None:
        self.start(1)

    def start(self, scale: float) -> None:
        self.values: dict[Any, Any] = {}  # By the export's symbols.
        self._scale, self._tries = scale, 0
        self._facts: Any = None
        self._conditions: dict[Any, list[Any]] = {}

    def like(self, number: Any) -> Any:
        if self._facts is None:
            self._facts = facts = number.node.shape_env
            for condition in (facts.replace(x.expr) for told in facts.deferred_runtime_asserts.values() for x in told):
                for symbol in condition.free_symbols:
                    self._conditions.setdefault(symbol, []).append(condition)
        for symbol in sorted(number.node.expr.free_symbols, key=str):
            if symbol not in self.values and not self._choose(self._tied_to(symbol)):
                self.values[symbol] = next(self._candidates(symbol))  # If the path does depend on it, that shows.
        return _KINDS[type(number)](number.node.expr.xreplace(self.values))

    def _tied_to(self, symbol: Any) -> list[Any]:
        found = [symbol]
        for each in found:
            others = {x for condition in self._conditions.get(each, ()) for x in condition.free_symbols}
            found += sorted(others - {*found} - self.values.keys(), key=str)
        return found

    def _choose(self, symbols: list[Any]) -> bool:
        first, *rest = symbols
        for self.values[first] in self._candidates(first):
            is_met = all(_holds(x, self.values) for x in self._conditions.get(first, ()))
            if is_met and (not rest or self._choose(rest)):
                return True
            self._tries += 1
            if self._tries > _MOST_TRIES:
                break
        del self.values[first]
        return False

    def _candidates(self, symbol: Any) -> Iterator[Any]:
        """The first differs from symbol to symbol, so that no difference is zero, and a swap shows."""
        count, kind = len(self.values) + 1, sympy.Integer if symbol.is_integer else sympy.Float
        first = self._scale * (11 + 2 * (count % 23) if symbol.is_integer else math.sqrt(count + 0.3) % 0.9)
        bounds = self._facts.bound_sympy(symbol)
        yield kind(sorted([bounds.lower, kind(first), bounds.upper])[1])
        atoms = {x for condition in self._conditions.get(symbol, ()) for x in condition.atoms() - {symbol}}
        known = (self.values.get(x, x) for x in atoms)
        starts = sorted({0, *(abs(x) for x in known if x.is_Number and x.is_finite)})
        for step in range(_NEAR):
            yield from (kind(start + sign * step) for start in starts for sign in (1, -1))
