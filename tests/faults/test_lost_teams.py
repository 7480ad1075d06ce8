"""A run on every core of every machine loses one machine, gets it back, and is given notice of another.

Each costs one restart and no bit, with teams and without. The compilers are held, so only its first plan can serve.
"""

import os
import subprocess
import sys

import numpy as np
import pytest
from checker import is_iterating
from testbed import Cluster, enter_namespaces, wait_until, why_no_namespaces

import loomsplit as ls

MACHINES, WORKERS, SIZE, CORES = 3, 2, 1 << 18, 2
# They differ, so that compiling takes much longer than it does to hold a new compiler.
STAGES = [(1 + stage % 23, 2 * stage + 3) for stage in range(400)]


def program(x):
    def step(_, x):
        for shift, factor in STAGES:
            x = ls.roll(x, shift) * factor
        return x

    return ls.fori_loop(0, 2**50, step, x, name="steps")


def after(x, steps):
    for shift, factor in STAGES:
        x = np.roll(x, shift * steps) * np.uint64(pow(factor, steps, 2**64)).astype(np.int64)
    return x


def start_and_lose_machines(cluster, team):
    x = np.random.default_rng(0).integers(0, 2**62, SIZE)
    job = cluster.admin.submit(ls.trace(program, x=x), {"x": x}, workers=MACHINES * WORKERS, checkpoint_every=0.5)
    assert wait_until(lambda: job.status()["attempts"], 90)
    with cluster.scheduler().compilers_held():
        lose_machines(cluster, team, job, x)


def lose_machines(cluster, team, job, x):
    def iterating_in(attempt):
        def look():
            status = job.status()
            return status["attempts"] >= attempt and is_iterating(status) and status["checkpoints"] and status

        status = wait_until(look, 90)
        assert status and status["attempts"] == attempt, job.status()
        teams = job.report()["teams"]
        assert len(teams) == MACHINES * WORKERS // team, teams
        return status, teams

    def keep_their_ranks(teams, lost):
        return all(new[0] == old[0] for old, new in zip(first, teams) if not old[0].startswith(f"{lost.host}/"))

    _, first = iterating_in(1)
    killed, stopped, _ = cluster.worker_machines

    killed.kill()
    status, teams = iterating_in(2)
    assert status["resumed_from"] and status["workers"] == (MACHINES - 1) * WORKERS, status
    assert keep_their_ranks(teams, killed), teams

    killed.start()
    before, teams = iterating_in(3)
    assert teams == first

    stopped.leave()
    status, teams = iterating_in(4)
    assert keep_their_ranks(teams, stopped), teams
    assert len(status["failures"]) == 1 and "was stopped" in status["moves"][-1]["reason"], status
    assert status["resumed_from"][0]["iteration"] >= before["loops"]["steps"]["iterations"], status

    job.cancel()
    state = job.state("steps")
    assert state.iteration > status["resumed_from"][0]["iteration"]
    assert np.array_equal(state.value, after(x, state.iteration))


@pytest.mark.real_time  # Busy cores alone can cost an attempt.
@pytest.mark.timeout(400)
@pytest.mark.parametrize("team", [1, WORKERS])
def test_each_loss_is_one_restart_with_the_same_plan(tmp_path, team):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    path = f"PYTHONPATH={os.pathsep.join(sys.path)}"
    subprocess.run(["env", path, sys.executable, __file__, tmp_path, str(team)], check=True)


if __name__ == "__main__":
    enter_namespaces()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    start_and_lose_machines(Cluster(sys.argv[1], [WORKERS] * MACHINES, ["--team", sys.argv[2]]), int(sys.argv[2]))
