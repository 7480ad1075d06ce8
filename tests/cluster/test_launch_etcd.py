"""Other releases of etcd. `LOOMSPLIT_NEXT_ETCD` names a real one of the series after that on `PATH`."""

import os
import re
import shutil
import subprocess
import sys

import psutil
import pytest
from launch_support import API_PORT, admin_login, alive, eventually, http, machines, run_program, start
from operating_support import site_in_use

import loomsplit as ls

ETCD = shutil.which("etcd")


def series(step):
    said = subprocess.run([ETCD, "--version"], capture_output=True, text=True).stdout
    return f"3.{int(re.search(r'Version: 3[.]([0-9]+)', said)[1]) + step}"


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Puts a program in etcd's place. With a version, it poses as that."""
    folder = tmp_path / "bin"
    folder.mkdir()
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")

    def install(program=ETCD, version=None):
        pose = f'[ "$1" = --version ] && echo "etcd Version: {version}" && exit' if version else ""
        (folder / "next").write_text(f'#!/bin/sh\n{pose}\nexec {program} "$@"\n')
        (folder / "next").chmod(0o755)
        (folder / "next").rename(folder / "etcd")

    return install


@pytest.mark.parametrize(
    "version, cause",
    [("3.4.20", "can lose confirmed writes"), ("3.5.4", "can lose confirmed writes"), ("3.8.0", "is newer than")],
)
def test_an_unsupported_release_is_refused_by_name(tmp_path, install, version, cause):
    install(version=version)
    done = run_program("up", "--dir", tmp_path / "data", "--port", 0)
    assert done.returncode != 0 and f"etcd {version}, which {cause}" in done.stderr


@pytest.mark.parametrize("coordinators", [1, 3])
def test_no_start_converts_the_data_unasked(tmp_path, install, coordinators):
    install()
    with machines(tmp_path / "cluster", coordinators) as group:
        for machine in group:
            machine.start()
        first, node = group[0], ["node", "--config", group[0].folder / "node.toml"]
        first.put("kept")

        install(version=f"{series(+1)}.30")
        next(child for child in first.children() if child.name() == "etcd").kill()
        eventually(lambda: first.said(f"has become etcd {series(+1)}.30"))
        first.kill()
        refusal = run_program(*node).stderr
        assert "would convert" in refusal and not run_program("recover", *node[1:]).stdout
        install()
        first.start()
        assert first.has("kept")
        first.kill()

        install(version=f"{series(+1)}.30")
        assert run_program(*re.search("`loomsplit (.*)`", refusal)[1].split()).returncode == 0
        first.start()
        assert first.has("kept")
        first.kill()
        install()
        assert f"install {series(+1)} again" in run_program(*node).stderr


def test_an_older_series_keeps_its_data_and_says_why_it_cannot_join_a_recovery(tmp_path, install):
    with machines(tmp_path / "cluster", 3) as (first, second, third):
        for machine in (first, second, third):
            machine.start()
        second.put("kept")
        assert first.has("kept")
        for machine in (first, second, third):
            machine.kill()
        install(version=f"{series(+1)}.30")
        for command in ("upgrade-etcd", "recover"):
            assert run_program(command, "--config", first.folder / "node.toml").returncode == 0
        first.start()
        eventually(lambda: first.said("can now join"))
        install()
        second.start()
        eventually(lambda: "can't join the others'" in "".join(first.health()["warnings"]))
        assert not (second.data / "etcd/replaced").exists()
        login = admin_login(tmp_path / "cluster", f"{first.host}:{API_PORT}")
        reply = http("PUT", login["url"] + "/v1/users/ada", timeout=30, verify=login["ca"], json={},
                     headers={"Authorization": f"Bearer {login['token']}"})
        assert reply.status_code == 503 and "a majority of the coordinators" in reply.text
        second.kill()
        install(version=f"{series(+1)}.30")
        assert run_program("upgrade-etcd", "--config", second.folder / "node.toml").returncode == 0
        second.start()
        assert second.has("kept") and ls.connect(**login).add_user("ada")


@pytest.mark.skipif("LOOMSPLIT_NEXT_ETCD" not in os.environ, reason="it needs a second release of etcd")
@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_cluster_moves_to_the_next_series_one_machine_at_a_time(tmp_path, install, coordinators):
    with site_in_use(tmp_path / "cluster", coordinators, storage=0) as site:
        install(os.environ["LOOMSPLIT_NEXT_ETCD"])
        for machine in site.coordinators:
            machine.stop()
            assert run_program("upgrade-etcd", "--config", machine.folder / "node.toml").returncode == 0
            machine.start()
            site.await_repair()
            site.assert_nothing_is_lost()
        site.stop()
        site.start()
        site.assert_nothing_is_lost()
        assert not any(machine.said("afresh") for machine in site.coordinators)


SCRIPTS = {
    "waits": f'#!/bin/sh\n{ETCD} "$@"\nexit\n',
    "keeps its input": f'#!/bin/sh\n{ETCD} "$@" &\nwait $!\n',
    "pipes and lingers": f'#!/bin/sh\n({ETCD} "$@"; exit) 2>&1 | /bin/cat\n[ "$1" = --version ] || /bin/sleep 600\n',
    "python": f"#!{sys.executable}\nimport subprocess, sys\nsys.exit(subprocess.call([{ETCD!r}, *sys.argv[1:]]))\n",
}


@pytest.mark.parametrize("script, coordinators", [("waits", 1), *((script, 3) for script in SCRIPTS)])
def test_etcd_is_followed_through_a_script_that_does_not_exec(tmp_path, monkeypatch, script, coordinators):
    def etcd_of(machine):
        below = psutil.Process(machine.process.pid).children(recursive=True)
        (etcd,) = (each for each in alive(below) if each.exe() == os.path.realpath(ETCD))
        seen.append(etcd)
        return etcd

    def assert_all_serve(key):
        for machine in group:
            machine.put(key)
            assert machine.has("first")

    (tmp_path / "etcd").write_text(SCRIPTS[script])
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    seen = []
    with machines(tmp_path / "cluster", coordinators, voter=0 if coordinators > 1 else None) as group:
        start(*group)
        assert_all_serve("first")
        one = group[0]
        for hits_the_script in False, True:
            etcd = etcd_of(one)
            (next(each for each in etcd.parents() if each in one.children()) if hits_the_script else etcd).kill()
            eventually(lambda: not alive(seen))
            assert_all_serve("after a crash")

        etcd_of(one)
        one.stop()
        assert not alive(seen) and "received signal; shutting down" in (one.data / "logs/etcd.log").read_text()
        one.start()
        assert_all_serve("after a stop")

        for machine in group:
            etcd_of(machine)
            machine.process.kill()
            machine.process.wait()
        eventually(lambda: not alive(seen))
        start(*group)
        assert_all_serve("after the supervisors' crashes")
