"""No output lands under a mount point with nothing mounted."""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from launch_support import API_PORT, MARKER, PROGRAM, admin_login, eventually, machines, marked, mounted, paused, start

import loomsplit as ls

GRAPH = ls.trace(lambda x: {"u": x + 7}, x=np.zeros(9))


@pytest.fixture
def group(tmp_path):
    with machines(tmp_path / "cluster", 1, workers=1) as everyone:
        yield everyone


def login_of(coordinator):
    eventually(lambda: (coordinator.health() or {}).get("workers") == 2)
    return admin_login(coordinator.folder.parents[1], f"{coordinator.host}:{API_PORT}")


def submit(client, path):
    return client.submit(GRAPH, {"x": np.zeros(9)}, outputs={"u": path})


def command_in(text):
    return re.search("`(touch .*)`", str(text))[1]


def test_a_folder_takes_outputs_once_the_command_that_is_named_has_marked_it(group, cli, tmp_path):
    start(*group)
    admin = ls.connect(**(login := login_of(group[0])))
    (folder := tmp_path / "ada's $HOME").mkdir()
    (folder / "deep").mkdir()
    command = command_in(cli("user", "folders", "admin", "--write", folder, **login).stderr)
    with pytest.raises(ls.Refused, match="may be a bare mount point") as refusal:
        submit(admin, folder / "deep/u.npy")
    assert command_in(refusal.value) == command == command_in(eventually(lambda: admin.health()["warnings"])[0])
    (for_anyone,) = group[0].health()["warnings"]
    assert MARKER in for_anyone and "ada" not in for_anyone and not os.listdir(folder / "deep")

    subprocess.run(command, shell=True, check=True)
    assert submit(admin, folder / "deep/u.npy").result(120)["u"][0] == 7
    eventually(lambda: not admin.health()["warnings"])
    assert not cli("user", "folders", "admin", "--write", folder, **login).stderr


def test_an_admins_first_health_waits_for_a_slow_look(group, tmp_path):
    start(*group)
    admin = ls.connect(**login_of(group[0]))
    admin.set_folders("admin", write=tmp_path)
    time.sleep(2)  # The rest after the look that found no folders.
    with ThreadPoolExecutor() as pool, paused(group[1].children()):
        health = pool.submit(admin.health)
        time.sleep(0.4)
    assert MARKER in str(health.result()["warnings"])


def test_a_mount_that_every_machine_lacks_gets_no_output(group, tmp_path):
    start(*group)
    admin, point = ls.connect(**login_of(group[0])), marked(tmp_path) / "lab"
    with mounted(group[1], point, "-t", "tmpfs", "lab"):
        admin.set_folders("admin", write=tmp_path)
        with pytest.raises(ls.Refused, match="lab is a mount of its own"):
            submit(admin, point / "u.npy")
        admin.set_folders("admin", write=[tmp_path, marked(point)])
        assert submit(admin, point / "u.npy").result(120)["u"][0] == 7
    group[1].start()
    with pytest.raises(ls.Refused, match="may be a bare mount point"):
        submit(ls.connect(**login_of(group[0])), point / "u.npy")
    assert not os.listdir(point)


def program_that_expects_a_mount(point):
    """It alone sees an /etc/fstab that names that point."""
    if subprocess.run(["unshare", "-m", "true"]).returncode != 0:
        pytest.skip("this user can't mount")
    point.mkdir()
    (table := point.with_name("fstab")).write_text(f"server:/lab {point} nfs nofail 0 0\n")
    script = f"""unshare -m sh -c 'mount --bind {table} /etc/fstab && exec "$@"' sh {PROGRAM} "$@"\n"""
    (program := point.with_name("loomsplit")).write_text(f"#!/bin/sh\nexec {script}")
    program.chmod(0o700)
    return program


def test_a_local_cluster_writes_nothing_under_a_bare_point_of_fstab(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOMSPLIT_BIN", str(program_that_expects_a_mount(point := tmp_path / "lab")))
    with ls.LocalCluster(1) as cluster:
        with pytest.raises(ls.NotFound, match="nothing is mounted on"):
            submit(cluster, point / "u.npy")
        assert not os.listdir(point) and submit(cluster, tmp_path / "u.npy").result(120)["u"][0] == 7


def test_no_marker_vouches_for_a_bare_point_of_fstab(group, tmp_path):
    group[0].start()
    group[1].start(program_that_expects_a_mount(point := tmp_path / "lab"))
    admin = ls.connect(**login_of(group[0]))
    for listed in tmp_path, point:
        admin.set_folders("admin", write=marked(listed))
        with pytest.raises(ls.NotFound, match="nothing is mounted on"):
            submit(admin, point / "u.npy")
    assert os.listdir(point) == [MARKER]


def test_a_cluster_whose_folders_have_no_markers_loses_nothing(group, tmp_path):
    """LOOMSPLIT_OLD_BIN may name the program of a release that needed none."""
    (coordinator, workers), old = group, os.environ.get("LOOMSPLIT_OLD_BIN")
    for machine in group:
        machine.start(old or PROGRAM)
    admin = ls.connect(**(login := login_of(coordinator)))
    (folder := tmp_path / "lab").mkdir()
    admin.set_folders("admin", write=folder if old else marked(folder))
    np.save(folder / "x.npy", np.ones(9))
    (tmp_path / "graph").write_bytes(GRAPH.to_bytes())

    def submit_as_before(name):
        command = [old or PROGRAM, "submit", tmp_path / "graph", "-i", f"x=file:{folder}/x.npy"]
        environment = {f"LOOMSPLIT_{key.upper()}": str(value) for key, value in login.items()}
        return admin.run(int(subprocess.check_output([*command, "--write", f"u={folder / name}"], env=environment)))

    (done := submit_as_before("done.npy")).wait(120)
    admin.drain(workers.host)
    queued = submit_as_before("queued.npy")
    (folder / MARKER).unlink(missing_ok=True)
    for machine in group:
        machine.stop(), machine.start()
    login_of(coordinator)
    admin.drain(workers.host, False)

    eventually(lambda: MARKER in str(admin.health()["warnings"]) and MARKER in str(queued.status()))
    assert done.result()["u"][0] == 8
    assert admin.submit(GRAPH, {"x": admin.file(folder / "done.npy")}).result(120)["u"][0] == 15
    with pytest.raises(ls.Refused, match=MARKER):
        submit(admin, folder / "new.npy")
    assert not (folder / "queued.npy").exists()
    marked(folder)
    assert queued.result(120)["u"][0] == 8 and not queued.status()["failures"]
