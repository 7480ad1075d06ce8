"""Traced programs in the simulator: on random workers and machines, through crashes and restarts on other widths."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from mapping_programs import guarded_maps
from traced_programs import random_program

import loomsplit as ls
from bench import wide
from loomsplit.cluster import find_program

FIRST, LAST = map(int, os.environ.get("LOOMSPLIT_PROGRAM_SEEDS", "1..100").split(".."))


def simulate(graph, inputs, seeds, folder, *options):
    graph.save(folder / "graph")
    np.savez(folder / "inputs.npz", **graph.check_inputs(inputs))
    program = Path(find_program()).with_name("simulate")
    command = [program, "--program", "graph", "inputs.npz", "--seeds", seeds, "--jobs", "1", *options]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=200)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_random_program(seed, tmp_path):
    simulate(*random_program(seed), str(seed), tmp_path)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1, 2))
def test_maps_that_wait_for_their_turns(seed, tmp_path):
    simulate(*guarded_maps(seed, most=8), f"{seed}..{seed + 3}", tmp_path)


def test_a_bad_index_in_strips_that_end_in_a_scatter_holds_back_the_frontier(tmp_path):
    def fn(x, at):
        return {"x": ls.fori_loop(0, 2, lambda i, x: ls.sin(x.at[:, at + i].set(x[0, 0])), x)}

    inputs = {"x": np.ones((600, 5)), "at": np.arange(3001) % 5}
    simulate(ls.trace(fn, **inputs), inputs, "1..4", tmp_path)


def test_pieces_of_columns_fail_as_the_whole_does(tmp_path):
    inputs = {"x": np.ones((2, 4000), int)}
    inputs["x"][[0, 1], [-1, 0]] = -1, -2
    simulate(ls.trace(lambda x: {"x": 2 ** ls.shard(x, axis=1)}, **inputs), inputs, "1..4", tmp_path)


@pytest.mark.parametrize("kind", ["segments", "from the end", "out of range", "maximum", "one end"])
def test_messages_along_edges_that_a_loop_does_not_change(kind, tmp_path):
    def fn(x, draw):
        source, target = ls.repeat(ls.arange(n), 2), (n * draw**6).astype(np.int64)
        target = {"from the end": target - n * (source % 2), "out of range": target + n // 2}.get(kind, target)

        def step(_, x):
            terms = x[source] + ls.sin((1 if kind == "one end" else x[target]) - x[source]) * draw[:, None]
            if kind == "segments":
                return ls.sin(ls.segment_sum(terms, target, n))
            return ls.sin(x.at[target].max(terms) if kind == "maximum" else x.at[target].add(terms))

        return {"x": ls.fori_loop(0, 2, step, ls.shard(x))}

    n, random = 1500, np.random.default_rng(0)
    inputs = {"x": random.random((n, 4)), "draw": random.random(2 * n)}
    simulate(ls.trace(fn, **inputs), inputs, "1..5", tmp_path)


@pytest.mark.parametrize("name, workers", [("cube", 300), ("levels", 300), ("crowd", 90)])
def test_a_wide_plan(name, workers, tmp_path):
    simulate(wide.trace(name, 1 << 18), {"trips": 2}, "1", tmp_path, "--workers", str(workers))
