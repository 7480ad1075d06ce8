"""Counted loops over arrays beyond the caches, which do several iterations in one pass."""

import numpy as np
import pytest
from launch_support import eventually

import loomsplit as ls
from bench.stencils import LOOPS, program

SHAPE = (1201, 2003)


@pytest.fixture(scope="module")
def teams():
    with ls.LocalCluster(workers=3, team=3) as started:
        yield started


@pytest.mark.parametrize("kind", LOOPS)
def test_any_number_of_trips_keeps_its_bits(teams, kind):
    graph = ls.trace(program(kind, SHAPE), trips=1)
    for trips, workers in (4, 1), (7, 3):
        run = teams.submit(graph, {"trips": trips}, workers=workers)
        assert run.result(120)["checksum"] == ls.run_local(graph, {"trips": trips})["checksum"]


def test_a_checkpoint_between_leaps_has_its_iterations_state(teams):
    def turning(u, trips):
        return {"u": ls.fori_loop(0, trips, lambda _, u: ls.roll(u, 1, 0) + 1, u, name="turns")}

    u = np.random.default_rng(0).integers(0, 1000, SHAPE)
    run = teams.submit(ls.trace(turning, u=u, trips=1), {"u": u, "trips": 2**62}, workers=3, checkpoint_every=0.05)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    state = run.state("turns")
    assert state.iteration > 0
    assert np.array_equal(state.value, np.roll(u, state.iteration, 0) + state.iteration)
