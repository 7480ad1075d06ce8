"""Teams keep to their memory, and runs get over faults and drains on any plan."""

import os
import signal
import time

import numpy as np
from issue_support import (Network, aside, checkpointed, elusive_issue, has_ended, heavy_issue, iterating, iteration,
                           known_issue, mixing, reach)
from mapping_programs import square_root
from testbed import run, wait_until

import loomsplit as ls


def goes_on(job, attempt):
    return job.status()["attempts"] >= attempt and "queue" not in job.status() and iteration(job) > 0


@heavy_issue(400)
def test_team_links_for_long_after_a_crash(tmp_path):
    def program(trips):
        start = ls.sin(ls.arange(1 << 24).astype("float32"))
        return ls.fori_loop(0, trips, lambda _, u: ls.sin(ls.fft.irfft(ls.fft.rfft(u * u))), start, name="steps").sum()

    cluster = Network(tmp_path, [32], 200 << 20, ["--team", 32])
    job = cluster.admin.submit(ls.trace(program, trips=1), {"trips": 10**6}, workers=32, checkpoint_every=0)
    iterating(job, seconds=200)
    os.kill(cluster.pid(job.report()["teams"][0][0]), signal.SIGKILL)
    assert wait_until(lambda: goes_on(job, 2), 8)
