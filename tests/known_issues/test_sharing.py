"""Turns, where users share a cluster."""

import numpy as np
from issue_support import Network, churn, heavy_issue, reach, traced
from testbed import wait_until

import loomsplit as ls


@heavy_issue(200)
def test_one_small_run_forfeits_its_users_share(tmp_path):
    cluster, table = Network(tmp_path, [1] * 4, 64 << 20), np.ones((18 << 10, 1024))
    ada, bob = map(cluster.user, ["ada", "bob"])
    large = ls.trace(lambda t: ls.fori_loop(0, 10**9, lambda _, x: ls.sin((t @ x)[::18] + x), ls.zeros(1024)), t=table)
    jobs = [bob.submit(large, {"t": table}, workers=4), ada.submit(*traced(churn, 1000), workers=1)]
    reach(lambda: all(job.status()["executed_seconds"] > 5 for job in jobs))
    hers = ada.submit(large, {"t": table}, workers=4)
    assert wait_until(lambda: hers.status()["attempts"], 75)
