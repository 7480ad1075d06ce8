"""What a scheduler tells of the runs that it has yet to take over."""

import contextlib

from issue_support import churn, known_issue, reach
from launch_support import paused, processes

import loomsplit as ls


def replace_scheduler(cluster):
    (old,) = processes(cluster, "coordinator")
    old.kill()
    reach(lambda: set(processes(cluster, "coordinator")) - {old})


@known_issue
def test_status_lists_no_checkpoints_until_the_detail_is_read():
    with ls.LocalCluster(workers=2) as cluster:
        inputs = {f"input_{number}": float(number) for number in range(200)}  # So that the store has the detail.
        graph = ls.trace(lambda **inputs: churn(ls.arange(1000) * 1e-9 * sum(inputs.values()), 2**50), **inputs)
        job = cluster.submit(graph, inputs, workers=2, checkpoint_every=1)
        reach(lambda: any(each["durable"] for each in job.status()["checkpoints"]))
        with paused(processes(cluster, "store")):
            replace_scheduler(cluster)
            with contextlib.suppress(ls.Unavailable):
                assert job.status()["checkpoints"]
