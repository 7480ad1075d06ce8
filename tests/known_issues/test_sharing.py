"""Quotas, rights, turns and memory, where users share a cluster."""

import numpy as np
import pytest
import zarr
from issue_support import Network, churn, heavy_issue, known_issue, reach, traced
from testbed import wait_until

import loomsplit as ls

ONES = ls.trace(lambda k: {"u": ls.ones(10) * k}, k=1.0)


def ada_and_her_folder(cluster):
    (folder := cluster.root / "ada").mkdir()
    return cluster.user("ada", folder), folder


@known_issue
def test_streamed_upload_ignores_quota(tmp_path):
    ada, _ = ada_and_her_folder(cluster := Network(tmp_path, []))
    cluster.admin.set_limits("ada", max_bytes=1 << 20)
    with pytest.raises(ls.Refused):
        ada.upload(zarr.array(np.arange(5 << 20)))


@heavy_issue(200)
def test_equal_copy_is_refused_for_quota(tmp_path):
    ada, folder = ada_and_her_folder(cluster := Network(tmp_path, [1]))
    graph, inputs = traced(churn, 6 << 17)
    np.save(folder / "x.npy", inputs["x"])
    inputs["x"] = ls.file(folder / "x.npy", copy=True)
    cluster.admin.set_limits("ada", max_bytes=10 << 20)
    first = ada.submit(graph, inputs, key="once", checkpoint_every=0)
    reach(lambda: ada.limits("ada")["stored_bytes"] >= 6 << 20, 120)
    assert ada.submit(graph, inputs, key="once", checkpoint_every=0).id == first.id


@known_issue
def test_sweep_with_files_submits_before_checking(tmp_path):
    np.save(tmp_path / "120.npy", 0)
    with ls.LocalCluster(1) as cluster:
        with pytest.raises(ls.LoomsplitError):
            cluster.sweep(ONES, [{"k": 1.0}] * 130, outputs={"u": f"{tmp_path}/{{}}.npy"})
        assert not cluster.runs()


@heavy_issue(200)
def test_one_small_run_forfeits_its_users_share(tmp_path):
    cluster, table = Network(tmp_path, [1] * 4, 64 << 20), np.ones((18 << 10, 1024))
    ada, bob = map(cluster.user, ["ada", "bob"])
    large = ls.trace(lambda t: ls.fori_loop(0, 10**9, lambda _, x: ls.sin((t @ x)[::18] + x), ls.zeros(1024)), t=table)
    jobs = [bob.submit(large, {"t": table}, workers=4), ada.submit(*traced(churn, 1000), workers=1)]
    reach(lambda: all(job.status()["executed_seconds"] > 5 for job in jobs))
    hers = ada.submit(large, {"t": table}, workers=4)
    assert wait_until(lambda: hers.status()["attempts"], 75)


@known_issue
def test_limits_set_ahead_are_dropped(tmp_path):
    admin = Network(tmp_path, []).admin
    admin.add_user("guest")
    admin.remove_user("guest")
    admin.set_limits("guest", max_workers=2)
    admin.add_user("guest")
    assert admin.limits("guest")["max_workers"] == 2
