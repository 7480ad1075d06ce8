"""A run leaves a bad link, and sound links get no blame."""

import time

import numpy as np
import scipy.sparse
from issue_support import Network, failures, heavy_issue, iterating, iteration, traced
from testbed import run, wait_until

import loomsplit as ls


def rate(job, seconds=4):
    before = iteration(job)
    time.sleep(seconds)
    return (iteration(job) - before) / seconds


@heavy_issue(180)
def test_lossy_link_keeps_its_run(tmp_path):
    def step(_, x):
        y = 3.9 * x * (1 - x)
        return 0.9 * y + 0.05 * (ls.roll(y, 1, 0) + ls.roll(y, -1, 0)) + 1e-9 * ls.mean(y)

    cluster = Network(tmp_path, [1] * 5)
    for machine in cluster.machines:  # So that the rule drops single packets, as a cable does.
        run(*machine.inside("ip", "link", "set", "eth0", "gso_max_segs", "1"))
    graph, inputs = traced(lambda x, trips: ls.fori_loop(0, trips, step, x, name="steps"), (64, 1000))
    job = cluster.admin.submit(graph, inputs, workers=3)
    iterating(job)
    time.sleep(4)
    healthy, lossy = rate(job), cluster.crew(job)[1]
    rule = 'iifname "eth0" numgen random mod 100 < 10 drop'
    table = f"table ip loss {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    run(*lossy.inside("nft", "-f", "-"), input=table)
    has_left = wait_until(lambda: time.sleep(0.5) or lossy not in (cluster.crew(job) or [lossy]), 45)
    assert has_left or healthy <= 1.8 * rate(job)


@heavy_issue(300)
def test_handshakes_get_machines_shunned(tmp_path):
    """Every worker talks to every other. It shows when the 64 machines share about ten cores."""
    rows = 9000
    order, far = (np.random.RandomState(seed).permutation(rows) for seed in (11, 1))
    bands = scipy.sparse.diags([-1.0, -1.0, 4.05, -1.0, -1.0], [-60, -1, 0, 1, 60], (rows, rows), format="csr")
    matrix = bands[order][:, order]

    def program(x, trips):
        return ls.fori_loop(0, trips, lambda _, x: (0.1 * (matrix @ x) + x[far]) % 1.0, x, name="steps")

    cluster = Network(tmp_path, [1] * 64)
    time.sleep(5)
    job = cluster.admin.submit(*traced(program, rows), workers=64)
    wait_until(lambda: failures(job) or iteration(job), 60)
    assert failures(job) == []
