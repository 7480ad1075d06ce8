"""Graphs whose degrees follow power laws."""

from typing import Any

import numpy as np
import scipy.sparse as sp

from .form import Array, Outputs, Program, State, pick


def shortest_paths(xp: Any, scale: str, seed: int) -> Program:
    """Bellman-Ford from several landmarks, on a power-law graph given as a list of edges."""
    n, landmarks = pick(scale, (2_000, 3), (200_000, 24), (6_000_000, 3))
    edges = 10 * n
    rng = np.random.default_rng(seed)
    name = rng.permutation(n).astype(np.int32)
    src = np.sort(name[(n * rng.random(edges) ** 2.5).astype(np.int32)])
    dst = name[(n * rng.random(edges) ** 2.5).astype(np.int32)]
    length = rng.uniform(0.1, 1, edges)
    starts = name[:landmarks].copy()

    def fn(src: Array, dst: Array, length: Array, starts: Array) -> Outputs:
        def search(rounds: Array, start: Array) -> State:
            def relax(s: State) -> State:
                k, _, d = s
                new = d.at[dst].min(d[src] + length)
                return k + 1, xp.any(new < d), new

            rounds, _, d = xp.while_loop(lambda s: s[1], relax, (rounds, True, xp.full(n, np.inf).at[start].set(0.0)))
            return rounds, d

        rounds, distance = xp.scan(search, 0, starts)
        return {"distance": distance, "rounds": rounds}

    def check(out: Outputs) -> None:
        for i in (0, landmarks - 1):
            d = np.asarray(out["distance"])[i]
            offer, have = d[src] + length, d[dst]
            assert d[starts[i]] == 0 and np.all(have <= offer)
            tight = np.isinf(d)
            tight[dst[have == offer]] = tight[starts[i]] = True
            assert tight.all() and np.isfinite(d).mean() > 0.5

    return fn, {"src": src, "dst": dst, "length": length, "starts": starts}, check


def pagerank(xp: Any, scale: str, seed: int) -> Program:
    """The power method on a crawl. Most links stay within a site, and the others favour the pages found first."""
    n, damping = pick(scale, 3_000, 500_000, 4_000_000), 0.9
    rng = np.random.default_rng(seed)
    degree = np.minimum(8 * rng.pareto(1.6, n), n // 10).astype(np.int32)
    starts = np.r_[0, np.cumsum(degree)]
    target = np.repeat(np.arange(n, dtype=np.int32) // 500 * 500, degree)
    target += (500 * rng.random(len(target)) ** 2).astype(np.int32)
    away = np.flatnonzero(rng.random(len(target)) < 0.15)
    target[away] = n * rng.random(len(away)) ** 6
    links = sp.csr_matrix((np.ones(len(target)), target, starts), (n, n))
    links.sum_duplicates()

    def fn(links: Array, topics: Array) -> Outputs:
        out = links @ xp.ones(n)
        share = xp.where(out > 0, 1 / xp.maximum(out, 1), 0)

        def solve(total: Array, topic: Array) -> State:
            def step(s: State) -> State:
                k, _, rank = s
                new = damping * (links.T @ (rank * share))
                new = new + (1 - new.sum()) * topic
                return k + 1, xp.abs(new - rank).sum(), new

            k, _, rank = xp.while_loop(lambda s: (s[1] > 1e-10) & (s[0] < 300), step, (0, 1.0, topic))
            return total + k, rank

        total, rank = xp.scan(solve, 0, topics)
        return {"rank": rank, "best": xp.top_k(rank, 20)[1], "iterations": total}

    topics = rng.random((4, n)) ** 8
    topics /= topics.sum(axis=1, keepdims=True)

    def check(out: Outputs) -> None:
        for rank, best, topic in zip(np.asarray(out["rank"]), np.asarray(out["best"]), topics, strict=True):
            jumping = 1 - damping + damping * rank[degree == 0].sum()
            left = np.abs(damping * (links.T @ (rank / np.maximum(degree, 1))) + jumping * topic - rank).sum()
            assert left < 2e-10, f"residual {left:.3g}"
            assert np.array_equal(rank[best], np.sort(rank)[:-21:-1])

    return fn, {"links": links, "topics": topics}, check
