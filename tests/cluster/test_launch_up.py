"""`loomsplit up`."""

import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import tomllib
from pathlib import Path

import numpy as np
import psutil
import pytest
import requests
from launch_support import PROGRAM, alive, eventually, http, run_program

import loomsplit as ls


class Up:
    def __init__(self, flags, environment):
        self.process = subprocess.Popen(
            [PROGRAM, "up", "--workers", "2", "--port", "0", "--json", "--until-stdin-closes", *map(str, flags)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=environment,
            start_new_session=True,
        )
        ready = json.loads(self.process.stdout.readline())
        assert ready["pid"] == self.process.pid
        self.url, self.dir = ready["url"], Path(ready["dir"])

    def children(self):
        return psutil.Process(self.process.pid).children()

    def workers(self):
        reply = http("GET", self.url.split(",")[0] + "/v1/health")
        reply.raise_for_status()
        return reply.json()["workers"]


@pytest.fixture
def up(tmp_path):
    environment = {**os.environ, "TMPDIR": str(tmp_path), "XDG_STATE_HOME": str(tmp_path / "state")}
    started = []

    def start(*flags):
        started.append(Up(flags, environment))
        return started[-1]

    yield start
    for cluster in started:
        cluster.process.kill()
        cluster.process.wait()


STOPS = {
    "ctrl-c": lambda process: os.killpg(process.pid, signal.SIGINT),
    "sigterm": lambda process: process.terminate(),
    "closed input": lambda process: process.stdin.close(),
}


@pytest.mark.parametrize("stop", STOPS)
def test_a_temporary_cluster_leaves_nothing(up, stop):
    cluster = up("--temporary")
    assert cluster.workers() == 2
    children = cluster.children()
    assert len(children) == 5
    STOPS[stop](cluster.process)
    assert cluster.process.wait(60) == 0
    assert not alive(children)
    assert not cluster.dir.exists()


def test_nothing_outlives_a_killed_supervisor(up):
    neighbour, cluster = up("--temporary"), up("--temporary", "--coordinators", 3)
    children = cluster.children()
    cluster.process.kill()
    eventually(lambda: not alive(children))
    cluster.process.wait(60)  # Its children end with its first thread, and its lock with its last.
    up("--temporary")
    assert not cluster.dir.exists()
    assert neighbour.dir.exists()


def test_every_process_is_restarted(up):
    cluster = up("--temporary")
    children = cluster.children()
    for child in children:
        child.kill()
    eventually(lambda: not alive(children) and len(cluster.children()) == len(children))
    eventually(lambda: cluster.workers() == 2)


@pytest.mark.parametrize("coordinators", [1, 3])
def test_results_survive_a_kill_even_without_a_given_directory(up, tmp_path, coordinators):
    cluster = up("--coordinators", coordinators)
    assert len(cluster.url.split(",")) == coordinators
    assert cluster.dir == tmp_path / "state" / "loomsplit"
    assert stat.S_IMODE(cluster.dir.stat().st_mode) == 0o700
    x = np.arange(5.0)
    run = ls.connect(cluster.url).submit(ls.trace(lambda x: {"y": x * 2}, x=x), {"x": x})
    run.result(timeout=60)
    cluster.process.kill()
    assert ls.connect(up().url).run(run.id).result(timeout=60)["y"].tolist() == (x * 2).tolist()


def test_a_copy_that_is_put_back_never_gives_out_an_id_again(up, tmp_path):
    graph, folder, ids = ls.trace(lambda x: {"y": x}, x=0), tmp_path / "d", []

    def stop(cluster):
        cluster.process.terminate()
        cluster.process.wait()

    stop(up("--dir", folder))
    shutil.copytree(folder, tmp_path / "copy")
    for x in range(3):
        cluster = up("--dir", folder)
        client = ls.connect(cluster.url)
        run = client.submit(graph, {"x": x})
        assert run.result(timeout=60)["y"] == x
        for lost in ids:
            with pytest.raises(ls.NotFound):
                client.run(lost).status()
        ids.append(run.id)
        stop(cluster)
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / "copy", folder)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_only_its_owner_may_use_it(up):
    url = up("--temporary").url + "/v1/runs"
    fetch = ["/usr/bin/python3", "-I", "-c", "import sys, urllib.request as r; r.urlopen(sys.argv[1])", url]
    assert subprocess.run(fetch, env={}, timeout=60).returncode == 0
    assert b"HTTP Error 401" in subprocess.run(fetch, user="nobody", env={}, capture_output=True, timeout=60).stderr


# Says the first words of a channel, and prints how many bytes come back.
GREET = """
import socket, struct, sys
with socket.create_connection((sys.argv[1], int(sys.argv[2]))) as peer:
    greeting = b"loomsplit channel\\1" + bytes(32)
    peer.sendall(struct.pack("<I", len(greeting)) + greeting)
    print(len(peer.recv(100)))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_members_dont_talk_to_another_user(up):
    cluster = up("--temporary", "--coordinators", 3)
    coordinator = tomllib.loads((cluster.dir / "coordinator-0/running.toml").read_text())["coordinators"][0]
    for port in ("workers", "coordinators", "store", "keeper"):
        greet = ["/usr/bin/python3", "-I", "-c", GREET, coordinator["host"], str(coordinator["ports"][port])]
        assert int(subprocess.check_output(greet, env={}, timeout=60)) > 0
        assert int(subprocess.check_output(greet, user="nobody", env={}, timeout=60)) == 0


# Prints its port, and then what its first client sends.
LISTEN = """
import socket
with socket.create_server(("127.0.0.1", 0)) as server:
    print(server.getsockname()[1], flush=True)
    print(server.accept()[0].recv(100))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("client", ["command line", "python"])
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_client_sends_nothing_to_another_users_port(client, host):
    listen = ["/usr/bin/python3", "-I", "-c", LISTEN]
    with subprocess.Popen(listen, user="nobody", env={}, stdout=subprocess.PIPE, text=True) as other:
        url = f"http://{host}:{int(other.stdout.readline())}"
        if client == "python":
            with pytest.raises(ls.Invalid, match="another user"):
                ls.connect(url).upload(np.arange(3))
        else:
            done = run_program("list", "--url", url)
            assert done.returncode == 2 and "another user" in done.stderr
        assert other.stdout.read() == "b''\n"


def test_its_etcd_needs_a_certificate_and_its_files_are_private(up, tmp_path):
    (tmp_path / "notes").touch()
    tmp_path.chmod(0o755)
    up("--dir", tmp_path)
    folder = tmp_path / "coordinator-0"
    ports = tomllib.loads((folder / "running.toml").read_text())["coordinators"][0]["ports"]
    for port in ("etcd", "etcd_peers"):
        url, ca = f"https://127.0.0.1:{ports[port]}/version", folder / "ca.pem"
        assert http("GET", url, verify=ca, cert=(folder / "certificate.pem", folder / "key.pem")).ok
        with pytest.raises(requests.ConnectionError):
            http("GET", url, verify=ca)
    assert [path.name for path in tmp_path.iterdir() if path.stat().st_mode & 0o077] == ["notes"]

    tmp_path.chmod(0o1777)
    assert "every user may write" in run_program("up", "--port", 0, "--dir", tmp_path).stderr


def test_other_files_in_its_directory_are_left_alone(up, tmp_path):
    files = {"secret": b"my key", "logs/training.log": bytes(9 << 20), "logs/training.log.1": b"yesterday"}
    (tmp_path / "logs").mkdir()
    for name, contents in files.items():
        (tmp_path / name).write_bytes(contents)
    up("--dir", tmp_path)
    assert [name for name, contents in files.items() if (tmp_path / name).read_bytes() != contents] == []


@pytest.mark.parametrize("name", ["logs/worker-0.log", "workers/secret", "coordinator-0/key.pem"])
def test_a_new_cluster_takes_no_name_that_is_in_use(tmp_path, name):
    (tmp_path / name).parent.mkdir()
    (tmp_path / name).write_text("mine")
    assert "is in the way" in run_program("up", "--port", 0, "--dir", tmp_path).stderr
    assert (tmp_path / name).read_text() == "mine"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
@pytest.mark.parametrize("owner, mode", [({"user": "nobody"}, 0o755), ({"group": "nogroup"}, 0o775)])
def test_a_directory_that_another_user_may_write_to_is_refused(tmp_path, owner, mode):
    (tmp_path / "notes").touch()
    shutil.chown(tmp_path, **owner)
    tmp_path.chmod(mode)
    assert "may write to" in run_program("up", "--port", 0, "--dir", tmp_path).stderr


def test_a_directory_serves_one_cluster_of_one_size(up, tmp_path):
    cluster = up("--dir", tmp_path / "d")
    again = ["up", "--workers", 1, "--port", 0, "--dir", cluster.dir]
    assert "in use" in run_program(*again).stderr
    cluster.process.terminate()
    cluster.process.wait(60)
    assert "can't change" in run_program(*again, "--coordinators", 3).stderr


def test_what_keeps_it_from_starting_is_named(tmp_path):
    command = ["up", "--workers", 1, "--dir", tmp_path]
    with socket.create_server(("127.0.0.1", 0)) as taken:
        assert "Address already in use" in run_program(*command, "--port", taken.getsockname()[1]).stderr
    assert "install etcd-server" in run_program(*command, "--port", 0, env={"PATH": str(tmp_path)}).stderr
    assert "max_queued must be at least 1" in run_program(*command, "--port", 0, "--max-queued", 0).stderr


def test_a_log_that_takes_no_more_keeps_no_worker_from_coming_back(program, tmp_path):
    def nonblocking(path, flags):
        return os.open(path, flags | os.O_NONBLOCK)

    reader, writer = os.pipe()
    command = [program, "up", "--workers=1", "--port=0", "--dir", tmp_path / "cluster", "--until-stdin-closes"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=writer, text=True) as up:
        try:
            client = ls.connect(up.stdout.readline().strip())
            with open(f"/proc/self/fd/{writer}", "wb", 0, opener=nonblocking) as filler:
                while filler.write(b"x"):
                    pass
            (first,) = client.workers()
            os.kill(first["pid"], signal.SIGKILL)
            eventually(lambda: client.workers()[0]["pid"] != first["pid"], 30)
        finally:
            os.close(reader)
            os.close(writer)
