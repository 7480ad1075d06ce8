"""Runs that log more than the scheduler, the quota or the store has room for."""

import numpy as np
from issue_support import ENDLESS, elusive_issue, failures, has_ended, reach

import loomsplit as ls

MIB = 1 << 20
PATIENCE = 200


def log_endlessly(client, workers):
    def program(x):
        return ls.fori_loop(0, ENDLESS, lambda _, x: ls.log("x", x) or x + 1, x, name="steps")

    x = np.arange(4096.0)
    return client.submit(ls.trace(program, x=x), {"x": x}, workers=workers)


@elusive_issue
def test_workers_that_log_much_in_one_iteration_take_further_attempts():
    def step(_, x):
        for field in range(40):
            ls.log(f"field{field}", x := x + 1)
        return x

    x = np.arange(4 * MIB / 8)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2, step, ls.shard(x, axis=0)).sum(), x=x)
    with ls.LocalCluster(workers=3) as cluster:
        job = cluster.submit(graph, {"x": x}, workers=3)
        reach(lambda: failures(job) or has_ended(job), PATIENCE)
        assert not [cause for cause in failures(job) if "logged" in cause]


@elusive_issue
def test_run_that_logs_quickly_passes_its_quota_by_far():
    quota = 8 * MIB
    with ls.LocalCluster(workers=2) as cluster:
        cluster.set_limits("modest", max_bytes=quota)
        job = log_endlessly(ls.connect(cluster.url, user="modest"), workers=2)
        reach(lambda: has_ended(job), PATIENCE)
        logged = sum(each.value.nbytes for each in job.logs())
        assert logged < 2 * quota
