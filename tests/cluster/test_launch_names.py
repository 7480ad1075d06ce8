"""Host names that etcd can't look up, or can't read in a certificate."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from launch_support import Machine, eventually, run_program, start
from testbed import isolated, why_no_namespaces


def run_isolated(script, root, *arguments):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    try:
        subprocess.run(isolated(sys.executable, script, root, *arguments), env=variables, check=True)
    finally:
        for output in sorted(root.glob("cluster/machines/*/output")):
            print(output, output.read_text(), sep="\n")
        for log in root.rglob("*.wal"):
            log.unlink()  # Each takes 64 MB.


def use_hosts(root, lines):
    """For a script that runs isolated. No other name resolves."""
    (root / "hosts").write_text(lines)
    (root / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for file in "hosts", "nsswitch.conf":
        subprocess.run(["mount", "--bind", root / file, f"/etc/{file}"], check=True)


def hide_names_from_etcd(folder):
    """For machines that start later. To lose a name with its machine takes five coordinators, and many cores."""
    folder.mkdir()
    (folder / "hosts").write_text("")
    unshare, mount, etcd = map(shutil.which, ("unshare", "mount", "etcd"))
    steps = f'{mount} --bind {folder}/hosts /etc/hosts && exec {etcd} "$@"'
    (folder / "etcd").write_text(f"#!/bin/sh\nexec {unshare} --mount /bin/sh -c '{steps}' etcd \"$@\"\n")
    (folder / "etcd").chmod(0o700)
    os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"


def join_without_a_peers_name(root):
    """Runs in namespaces of its own, which end with all its processes."""
    hosts = ["127.0.9.1", "127.0.9.2", "named.lab.test"]
    use_hosts(root, "127.0.9.3 named.lab.test\n")
    run_program("init", root / "cluster", "--coordinators", ",".join(hosts), "--no-voter", check=True)
    first, rolled_back, named = group = [Machine(root / "cluster", host) for host in hosts]
    config = named.folder / "node.toml"
    config.write_text('listen = "127.0.9.3"\n' + config.read_text())
    start(*group)
    first.put("before")
    assert all(machine.has("before") for machine in group)
    eventually(lambda: rolled_back.marks().get(rolled_back.host))
    rolled_back.copy_running_disk()
    marked = rolled_back.marks()[rolled_back.host]
    eventually(lambda: first.marks().get(rolled_back.host, 0) > marked + 1)
    first.put("since the copy")

    rolled_back.put_old_disk_back()
    hide_names_from_etcd(root / "bin")
    rolled_back.start()
    eventually(lambda: rolled_back.said("votes again") or rolled_back.said("etcd exited"), 150)
    assert not rolled_back.said("etcd exited") and rolled_back.has("since the copy")
    named.kill()
    first.put("with its vote")


@pytest.mark.timeout(300)
def test_an_old_disk_catches_up_though_a_peers_name_does_not_resolve(tmp_path):
    run_isolated(__file__, tmp_path)


if __name__ == "__main__":
    join_without_a_peers_name(Path(sys.argv[1]))


@pytest.mark.parametrize("host", ["c1.lab.test.", "c1.lab.test.:7070", "c1..test"])
def test_init_refuses_a_coordinators_name_that_no_certificate_can_have(tmp_path, host):
    done = run_program("init", tmp_path / "cluster", "--coordinators", host)
    assert done.returncode != 0 and "stray dot" in done.stderr
    assert not (tmp_path / "cluster").exists()
