"""Promises that have an exception."""

import contextlib
import os
import shutil

import numpy as np
import scipy.sparse
from issue_support import churn, has_ended, iterating, known_issue, succeeds, traced
from launch_support import processes
from testbed import run, wait_until
from waiting_log import attempts_with_a_waiting_log

import loomsplit as ls


@known_issue
def test_run_without_checkpoints_holds_up_another_user():
    with ls.LocalCluster(workers=1, runs_per_worker=1, express_workers=0) as cluster:
        iterating(endless := cluster.submit(*traced(churn), checkpoint_every=0))
        short = ls.connect(cluster.url, user="ada").submit(*traced(churn, trips=1))
        had_its_turn = wait_until(lambda: has_ended(short), 10)
        endless.cancel()
        succeeds(short)
        assert had_its_turn


@known_issue
def test_matrix_with_as_many_entries_overfills_a_block():
    def with_band(rows):
        return (4 * scipy.sparse.eye(200_000) - scipy.sparse.diags(np.isin(np.arange(199_999), rows) * 1.0, 1)).tocsr()

    def solve(A, b):
        return ls.solvers.gmres(A, b, M=ls.solvers.ilu(A, blocks=2))[0]

    even, lopsided, b, x = with_band(range(0, 199_996, 2)), with_band(range(99_998)), np.ones(200_000), None
    with contextlib.suppress(ls.RunFailed):
        x = ls.run_local(ls.trace(solve, A=even, b=b), {"A": lopsided, "b": b})
    assert x is not None


@known_issue
def test_restarted_store_frees_no_room(tmp_path):
    run("mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "disk", tmp_path)
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        upload = cluster.upload(np.random.default_rng().random(100 << 17))
        iterating(cluster.submit(*traced(churn, 1), checkpoint_every=0))
        with open(tmp_path / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(tmp_path).free - (80 << 20))
        processes(cluster, "store")[0].kill()
        upload.delete()
        assert wait_until(lambda: shutil.disk_usage(tmp_path).free > 150 << 20, 80)  # A start's own grace is a minute.


@known_issue
def test_run_goes_on_past_its_time_limit():
    def program(x, trips):
        def step(i, x):
            return ls.cond(i == 0, lambda: x, lambda: ls.tanh(ls.tanh(ls.tanh(x @ x) @ x) @ x))

        return ls.fori_loop(0, trips, step, x, window=1).sum()

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(program, (4000, 4000)), time_limit=2)
        assert job.wait(60)["seconds"]["execute"] < 3


@known_issue
def test_waiting_log_that_no_checkpoint_has_kept_costs_an_attempt():
    assert attempts_with_a_waiting_log(checkpoint_every=0) == 1
