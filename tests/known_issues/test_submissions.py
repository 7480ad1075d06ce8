"""Sweeps, keys and quotas."""

import contextlib

import numpy as np
import pytest
from issue_support import known_issue, processes, reach

import loomsplit as ls


def add_one():
    return ls.trace(lambda x: {"y": x + 1}, x=np.zeros(3))


@known_issue
def test_sweep_submits_before_checking_all():
    with ls.LocalCluster(workers=1) as cluster:
        gone = cluster.upload(np.ones(3))
        gone.delete()
        with pytest.raises(ls.LoomsplitError):
            cluster.sweep(add_one(), [{"x": np.full(3, float(i))} for i in range(149)] + [{"x": gone}])
        started = len(cluster.runs(limit=None))
        assert started == 0


@known_issue
def test_sweep_of_complex_cases_crashes():
    graph, outputs = ls.trace(lambda shift: shift * shift, shift=1j), None
    with ls.LocalCluster(workers=1) as cluster, contextlib.suppress(TypeError):
        outputs = [complex(job.result()) for job in cluster.sweep(graph, ({"shift": 1j * k} for k in range(3)))]
    assert outputs == [0, -1, -4]


@known_issue
def test_key_retry_fails_once_input_is_deleted():
    with ls.LocalCluster(workers=1) as cluster:
        mesh, again = cluster.upload(np.ones(3)), None
        job = cluster.submit(add_one(), {"x": mesh}, key="study")
        mesh.delete()
        with contextlib.suppress(ls.NotFound):
            again = cluster.submit(add_one(), {"x": mesh}, key="study").id
        assert again == job.id


@known_issue
def test_quota_is_off_after_an_election():
    with ls.LocalCluster(workers=1) as cluster:
        ada, random = ls.connect(cluster.url, user="ada"), np.random.default_rng()
        for _ in range(2):
            ada.upload(random.random(1 << 19))
        cluster.set_limits("ada", max_bytes=5 << 20)
        reach(lambda: cluster.limits("ada")["stored_bytes"] > 5 << 20)
        processes(cluster, "coordinator")[0].kill()
        with pytest.raises(ls.Refused):
            ada.upload(random.random(1 << 19))
