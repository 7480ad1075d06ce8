"""Runs that log more than the scheduler, the quota or the store has room for."""

import numpy as np
from issue_support import ENDLESS, at_worst, churn, elusive_issue, failures, has_ended, reach, succeeds, traced
from record import describe_array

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
    """The value that comes first takes seconds, so the other workers' 120 MiB must wait for it."""

    def step(_, x):
        with ls.device(0):
            ls.log("first", (slow := churn(x, 500_000, "inner"))[0])
        for device in 1, 2, 3:
            with ls.device(device):
                ls.log(f"field{device}", ls.arange(40 * MIB // 8) * x[device])
        return slow

    graph, inputs = traced(lambda x, trips: ls.fori_loop(0, trips, step, x), trips=2)
    with ls.LocalCluster(workers=4, team=1) as cluster:
        succeeds(job := cluster.submit(graph, inputs, workers=4), PATIENCE)
        expected = []
        ls.run_local(graph, inputs, on_log=lambda name, value, _: expected.append((name, describe_array(value))))
        logged = [(each.name, describe_array(each.value)) for each in job.logs()]
        at_worst(sorted(logged) == sorted(expected), logged)
        further = [cause for cause in failures(job) if "logged" in cause]
        at_worst(len(further) < 6, further)  # Each attempt has room for one of the six large values at least.
        assert not further


@elusive_issue
def test_run_that_logs_quickly_passes_its_quota_by_far():
    """It shows in about two tries of three."""
    quota = 8 * MIB
    for _ in range(8):
        with ls.LocalCluster(workers=2) as cluster:
            cluster.set_limits("modest", max_bytes=quota)
            job = log_endlessly(ls.connect(cluster.url, user="modest"), workers=2)
            reach(lambda: has_ended(job), PATIENCE)
            at_worst("quota" in job.status()["error"], job.status())
            logged = sum(each.value.nbytes for each in job.logs())
        at_worst(logged < quota + 160 * MIB, logged)  # Twice what the manual says.
        assert logged < 2 * quota
