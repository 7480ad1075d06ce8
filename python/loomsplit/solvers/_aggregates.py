"""Groups of strongly linked rows, around roots that lie some links apart. After Bell, Dalton and Olson (2012).

Shapes are static, so there is room for only so many. If there would be more, the roots are chosen further apart.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from .. import random
from .._base.dtypes import INT32
from .._operations.elementwise import clip, equal, maximum, not_equal, where
from .._operations.reductions import cumsum
from .._operations.shapes import arange, full, zeros
from .._program.control import fori_loop, while_loop
from .._symbolic.array import Array, add_node, asarray
from ._operators import ratio
from ._slots import Slots

_LEAST_GAIN = 0.95
_FAR = 4  # Beyond so many links, somewhat weaker links are better than longer aggregates.
_ROOT = 2**31 - 1  # Above the rank of any row that may yet become one. The others have 0.
_ROUNDS = 5  # The few rows that might become roots later join their neighbours instead.
_MOST_JOINS, _MOST_ATTEMPTS = 24, 64  # The compiler sees these, and so doesn't take the set-up for the main work.


class Aggregates(NamedTuple):
    groups: Array  # Each row's. One that is in none names a group nearby.
    is_member: Array
    share: Array  # Of a row's strongest link, what counts as strong.


def strongest(matrix: Slots, pulls: Array, numbers: Array) -> Array:
    """Among each row's neighbours whose number is positive, the greatest number of those that pull most. Or else 0."""
    return add_node("strongest_link", [matrix.counts, pulls, numbers.take(matrix.columns)])


def _roots(matrix: Slots, is_linked: Array, ranks: Array, distance: Array) -> Array:
    pulls = is_linked.astype(np.uint8)

    def spread(_: Array, best: Array) -> Array:
        return maximum(best, strongest(matrix, pulls, best))

    def decide(_: Array, ranks: Array) -> Array:
        best = fori_loop(0, distance, spread, ranks, name="amg_spread")
        return where((ranks > 0) & equal(ranks, best), _ROOT, where(equal(best, _ROOT), 0, ranks))

    return equal(fori_loop(0, _ROUNDS, decide, where(is_linked.any(1), ranks, 0), name="amg_roots"), _ROOT)


def _joined(matrix: Slots, pulls: Array, numbers: Array) -> Array:
    """Each row whose number is 0 takes that of the neighbour which pulls most, until no more can."""

    def join(state: Any) -> Any:
        done, _, numbers = state
        found = strongest(matrix._replace(counts=where(numbers > 0, 0, matrix.counts)), pulls, numbers)
        return done + 1, not_equal(found, 0).any(), numbers + found

    def goes_on(state: Any) -> Any:
        return (state[0] < _MOST_JOINS) & state[1]

    return asarray(while_loop(goes_on, join, (full((), 0), full((), True), numbers), name="amg_joins")[2])


def aggregate(matrix: Slots, links: Array, room: int, shares: Sequence[float]) -> Aggregates:
    """`links` has the strength of each slot, and 0 on the diagonal. Each of the `shares` is tried while it helps."""
    greatest = links.max(1)
    either = maximum(greatest[:, None], greatest.take(matrix.columns))
    # For each link, by how many of the shares it is strong for both its rows.
    grades = asarray(sum(((links > 0) & (links >= share * either)).astype(INT32) for share in shares)).astype(np.uint8)

    ranks = (random.bits(random.key(0), len(links)) & 2**30 - 1).astype(INT32) + 1

    def is_mutual(tried: Array) -> Array:
        return grades.astype(INT32) >= (len(shares) - tried).astype(INT32)

    def attempt(state: Any) -> Any:
        done, _, tried, distance, before, _ = state
        count = (roots := _roots(matrix, is_mutual(tried), ranks, distance)).sum()
        helps = equal(distance, 2) | ((count < _LEAST_GAIN * before) & ((tried > 0) | (distance < _FAR)))
        further = where(helps, distance + 1 + distance // 5, 2)
        return done + 1, tried, where(helps, tried, tried + 1), further, count, roots

    def has_too_many(state: Any) -> Any:
        done, _, tried, _, count, _ = state
        return (count > room) & (tried < len(shares)) & (done < _MOST_ATTEMPTS)

    start = full((), 0), full((), 0), full((), 0), full((), 2), full((), room + 1), zeros(len(links), bool)
    _, tried, _, _, count, roots = while_loop(has_too_many, attempt, start, name="amg_attempts")
    share, number, mutual = asarray(shares)[tried], cumsum(roots) - 1, is_mutual(tried)
    # The numbers are spread over the room, so that each worker gets its share of the next level.
    numbers = where(roots & (number < room), 1 + number * room // clip(count, 1, room), 0).astype(INT32)
    is_strong = (links > 0) & (links >= share * greatest[:, None])
    pulls = clip(links * ratio(254, greatest)[:, None], 0, 254).astype(INT32) + 1
    pulls = where(where(mutual.any(1, keepdims=True), mutual, is_strong), pulls, 0).astype(np.uint8)
    numbers = _joined(matrix, pulls, numbers)
    nearby = (arange(len(numbers)) * room // len(numbers)).astype(INT32)
    return Aggregates(where(numbers > 0, numbers - 1, nearby), numbers > 0, share)
