"""One user's many requests leave a coordinator's memory and connections for others."""

import contextlib
import resource
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from launch_support import eventually, http, paused, processes

import loomsplit as ls

MIB = 1 << 20


@pytest.fixture
def cluster():
    with ls.LocalCluster(workers=1) as cluster:
        yield cluster


@contextlib.contextmanager
def crowd(cluster, count, request, headers=""):
    """Ada's clients, which read nothing. It gives a function that counts those that have been answered."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    host, port = cluster.url.removeprefix("http://").split(":")
    answered = select.poll()
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            link = stack.enter_context(socket.socket())
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            link.connect((host, int(port)))
            link.sendall(f"{request} HTTP/1.1\r\nHost: {host}\r\nLoomsplit-User: ada\r\n{headers}\r\n".encode())
            answered.register(link, select.POLLIN)
        yield lambda: len(answered.poll(0))


def test_slow_readers_of_a_large_log_take_turns(cluster):
    graph = ls.trace(lambda x: ls.log("u", x * ls.arange(4 * MIB)) or x, x=0.0)
    adas, bobs = (ls.connect(cluster.url, user=user).submit(graph, {"x": 1.0}) for user in ("ada", "bob"))
    adas.wait(), bobs.wait()
    eventually(lambda: list(adas.logs()))
    headers, path = {"Loomsplit-User": "ada", "Loomsplit-Release": "any"}, f"/v1/runs/{adas.id}/logs"
    with ThreadPoolExecutor() as pool:
        with crowd(cluster, 100, f"GET {path}"):
            eventually(lambda: "Loomsplit-Busy" in http("GET", cluster.url + path, 60, headers=headers).headers)
            patient = pool.submit(lambda: list(adas.logs()))
            assert len(list(bobs.logs())) == 1 and adas.status()["state"] == "succeeded"
            time.sleep(3)
            assert processes(cluster, "coordinator")[0].memory_info().rss < 1536 * MIB
        assert np.array_equal(patient.result(60)[0].value, np.arange(4 * MIB))


def test_more_polls_than_there_are_connections_lock_nobody_out(cluster, job):
    run = ls.connect(cluster.url, user="ada").submit(job.graph, job.endless)
    with crowd(cluster, 2200, f"GET /v1/runs/{run.id}?wait=20") as answered:
        eventually(lambda: answered() >= 2200 - 1344, 10)
        assert ls.connect(cluster.url, user="bob").runs() == []
        assert ls.connect(cluster.url).health()["ok"]
        assert cluster.run(run.id).cancel()["state"] == "cancelled"


def test_stalled_uploads_take_only_their_users_share(cluster):
    headers = f"Content-Type: application/octet-stream\r\nContent-Length: {4 * MIB}\r\nExpect: 100-continue\r\n"
    x = np.arange(MIB)
    with ThreadPoolExecutor() as pool:
        with crowd(cluster, 300, "POST /v1/chunks", headers) as invited:
            eventually(lambda: invited() >= 192)
            patient = pool.submit(ls.connect(cluster.url, user="ada").upload, x)
            time.sleep(3)  # She is told that it is busy.
            assert invited() == 192
            assert np.array_equal(ls.connect(cluster.url, user="bob").upload(x).read(), x)
        assert np.array_equal(patient.result(60).read(), x)


def test_a_timeout_is_at_most_three_seconds_late_on_a_silent_cluster(cluster, job, monkeypatch):
    run = cluster.submit(job.graph, job.endless)
    # The client looks at the clock every 0.1 s. This one is exact however busy the machine is.
    looks = []
    with paused(processes(cluster, "coordinator")), monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: looks.append(0) or len(looks) / 10)
        with pytest.raises(TimeoutError):
            run.wait(1)
    assert (len(looks) - 1) / 10 <= 1 + 3
