"""Copies and disks that are sound are used, once a fault has ended."""

from issue_support import Network, churn, iterating, known_issue, reach, traced
from testbed import wait_until

import loomsplit as ls


@known_issue
def test_cut_discards_quick_checkpoint(tmp_path):
    """An earlier cut of the third machine has healed, when the run's two machines lose each other."""
    cluster = Network(tmp_path, [2, 2, 2])
    graph, inputs = traced(lambda x, trips: churn(ls.shard(x, 12), trips), 1 << 22)
    first, second, third = cluster.worker_machines
    earlier = cluster.admin.submit(graph, inputs, workers=6)
    iterating(earlier)
    third.stop_hearing(first.host, second.host)
    wait_until(lambda: len(earlier.status()["failures"]) > 1, 9)
    third.reconnect()
    earlier.cancel()
    job = cluster.admin.submit(graph, inputs, workers=4, checkpoint_every=2)
    taken = reach(lambda: job.status()["checkpoints"])[-1]["iteration"]
    used = sorted({machine.host for machine in cluster.crew(job)})
    cluster.machine(used[-1]).stop_hearing(used[0])
    resumed_from = iterating(job, attempt=2)["resumed_from"]
    assert max((point["iteration"] for point in resumed_from), default=0) >= taken
