"""Unfinished runs go on after a restore."""

import os

import pytest
from launch_support import API_PORT, MARKER, PROGRAM, admin_login, eventually, machines, marked, start
from testbed import run

import loomsplit as ls


def test_a_restored_run_knows_its_own_output(tmp_path):
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError:
        pytest.skip("it needs extended attributes")
    with machines(root := tmp_path / "cluster", 1, workers=1) as (coordinator, worker):
        start(coordinator, worker)
        (folder := tmp_path / "outputs").mkdir()
        marked(folder)
        (client := ls.connect(**admin_login(root, f"{coordinator.host}:{API_PORT}"))).set_folders("admin", write=folder)
        graph = ls.trace(lambda k: {"x": ls.fori_loop(0, 30_000, lambda _, x: ls.sin(x), ls.ones(10**5) * k)}, k=1.0)
        job = client.submit(graph, {"k": 1.0}, outputs={"x": folder / "x.npy"})
        coordinator.copy_disk()
        job.wait(120)
        eventually(lambda: sorted(os.listdir(folder)) == [MARKER, "x.npy"])
        worker.kill()
        coordinator.put_old_disk_back()
        run(PROGRAM, "recover", "--config", coordinator.folder / "node.toml")
        start(coordinator, worker)
        assert job.wait(120)["state"] == "succeeded"
