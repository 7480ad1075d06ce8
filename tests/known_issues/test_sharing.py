"""Quotas, rights, turns and memory, where users share a cluster."""

import os

import numpy as np
import pytest
import zarr
from issue_support import (Network, aside, churn, elusive_issue, heavy_issue, known_issue, memory_of,
                           reach, traced)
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


@known_issue
@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second account")
def test_user_cannot_read_her_output(tmp_path):
    ada, folder = ada_and_her_folder(Network(tmp_path, [1]))
    os.chown(folder, 4321, 4322)
    folder.chmod(0o770)
    ada.submit(ONES, {"k": 1.0}, outputs={"u": folder / "u.npy"}).wait(60)
    assert (folder / "u.npy").stat().st_gid == 4322


@elusive_issue
def test_reading_one_value_exhausts_a_workers_machine(tmp_path):
    ada, folder = ada_and_her_folder(cluster := Network(tmp_path, [2], 100 << 20))
    zarr.save_array(str(folder / "u.zarr"), np.ones(32 << 20), chunks=32 << 20)
    reads, peak = [aside(ada.file(folder / "u.zarr").__getitem__, index) for index in range(8)], 0
    while not all(read.done() for read in reads):
        peak = max(peak, memory_of(cluster.worker_machines[0]))
    assert peak < 2 * (100 + 178) + 256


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
