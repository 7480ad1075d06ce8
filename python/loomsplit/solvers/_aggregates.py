"""Groups of strongly linked rows, around roots that lie some links apart. After Bell, Dalton and Olson (2012).

Shapes are static, so there is room for only so many. If there would be more, the roots are chosen further apart.
"""

from typing import Any, NamedTuple

from .. import random
from .._base.dtypes import INT32
from .._operations.elementwise import clip, equal, maximum, not_equal, where
from .._operations.reductions import any, cumsum
from .._operations.shapes import arange, full, zeros
from .._program.control import fori_loop, while_loop
from .._symbolic.array import Array, asarray

_SHARES = 0.3, 0.03, 0.0  # Of a row's strongest link, what still counts as strong. Each is tried while it helps.
_LEAST_GAIN = 0.95
_FAR = 4  # Beyond so many links, somewhat weaker links are better than longer aggregates.
_ROOT = 2**31 - 1  # Above the rank of any row that may yet become one. The others have 0.
_MOST_JOINS, _MOST_ATTEMPTS = 24, 64  # The compiler sees these, and so doesn't take the set-up for the main work.


class Aggregates(NamedTuple):
    groups: Array  # Each row's. One that is in none names a group nearby.
    is_member: Array
    is_strong: Array  # For each slot, whether its row depends much on it.


def _roots(columns: Array, is_linked: Array, distance: Array) -> Array:
    def spread(_: Array, ranks: Array) -> Array:
        return maximum(ranks, where(is_linked, ranks.take(columns), 0).max(1))

    def decide(ranks: Array) -> Array:
        best = fori_loop(0, distance, spread, ranks, name="amg_spread")
        return where((ranks > 0) & equal(ranks, best), _ROOT, where(equal(best, _ROOT), 0, ranks))

    ranks = where(is_linked.any(1), (random.bits(random.key(0), len(columns)) & 2**30 - 1).astype(INT32) + 1, 0)
    ranks = while_loop(lambda ranks: any((ranks > 0) & (ranks < _ROOT)), decide, ranks, name="amg_roots")
    return equal(ranks, _ROOT)


def _joined(columns: Array, pulls: Array, groups: Array) -> Array:
    """Each row without a group takes that of the neighbour which pulls most, until no more can."""

    def join(state: Any) -> Any:
        done, _, groups = state
        near = groups.take(columns)
        pull = where(near >= 0, pulls, 0)
        chosen = where((pull > 0) & equal(pull, pull.max(1, keepdims=True)), near, -1).max(1)
        joined = where(groups < 0, chosen, groups)
        return done + 1, not_equal(joined, groups).any(), joined

    def goes_on(state: Any) -> Any:
        return (state[0] < _MOST_JOINS) & state[1]

    return asarray(while_loop(goes_on, join, (full((), 0), full((), True), groups), name="amg_joins")[2])


def aggregate(columns: Array, links: Array, room: int) -> Aggregates:
    """`links` has the strength of each slot, and 0 on the diagonal."""
    strongest = links.max(1)
    either = maximum(strongest[:, None], strongest.take(columns))

    def is_mutual(share: Array) -> Array:
        return (links > 0) & (links >= share * either)

    def attempt(state: Any) -> Any:
        done, _, tried, distance, before, _ = state
        share = asarray(_SHARES)[tried]
        count = (roots := _roots(columns, is_mutual(share), distance)).sum()
        helps = equal(distance, 2) | ((count < _LEAST_GAIN * before) & ((tried > 0) | (distance < _FAR)))
        further = where(helps, distance + 1 + distance // 5, 2)
        return done + 1, share, where(helps, tried, tried + 1), further, count, roots

    def has_too_many(state: Any) -> Any:
        done, _, tried, _, count, _ = state
        return (count > room) & (tried < len(_SHARES)) & (done < _MOST_ATTEMPTS)

    start = full((), 0), zeros(()), full((), 0), full((), 2), full((), room + 1), zeros(len(columns), bool)
    _, share, _, _, count, roots = while_loop(has_too_many, attempt, start, name="amg_attempts")
    number = cumsum(roots) - 1
    is_strong, mutual = (links > 0) & (links >= share * strongest[:, None]), is_mutual(share)
    # The numbers are spread over the room, so that each worker gets its share of the next level.
    groups = where(roots & (number < room), number * room // clip(count, 1, room), -1).astype(INT32)
    groups = _joined(columns, where(where(mutual.any(1, keepdims=True), mutual, is_strong), links, 0), groups)
    nearby = (arange(len(groups)) * room // len(groups)).astype(INT32)
    return Aggregates(where(groups < 0, nearby, groups), groups >= 0, is_strong)
