"""A team gets over a crash in time."""

import os
import signal

from issue_support import Network, heavy_promise, iterating, iteration
from testbed import wait_until

import loomsplit as ls


def goes_on(job, attempt):
    return job.status()["attempts"] >= attempt and "queue" not in job.status() and iteration(job) > 0


@heavy_promise(400)
def test_team_links_for_long_after_a_crash(tmp_path):
    def program(trips):
        start = ls.sin(ls.arange(1 << 24).astype("float32"))
        return ls.fori_loop(0, trips, lambda _, u: ls.sin(ls.fft.irfft(ls.fft.rfft(u * u))), start, name="steps").sum()

    cluster = Network(tmp_path, [32], 200 << 20, ["--team", 32])
    job = cluster.admin.submit(ls.trace(program, trips=1), {"trips": 10**6}, workers=32, checkpoint_every=0)
    iterating(job, seconds=200)
    os.kill(cluster.pid(job.report()["teams"][0][0]), signal.SIGKILL)
    assert wait_until(lambda: goes_on(job, 2), 8)
