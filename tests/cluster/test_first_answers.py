"""A repeated change gets its first answer, whatever has become of its run or its coordinator."""

import contextlib
import json
import os
import resource
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import parse_headers
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest
from launch_support import API_PORT, PROGRAM, admin_login, eventually, http, machines, run_program

import loomsplit as ls

SAMPLE = Path(__file__).parents[1] / "samples/0.2.0"


class Change:
    """One request, which is sent as the API's page says."""

    def __init__(self, url, path, token=None, ca=None):
        self.url, self.path, self.ca = url, path, ca
        self.headers = {"Loomsplit-Request": uuid.uuid4().hex} | ({"Authorization": f"Bearer {token}"} if token else {})

    def send(self):
        def final_reply():
            reply = http("POST", f"{self.url}/v1/{self.path}", 30, verify=self.ca, headers=self.headers, json={})
            if reply.status_code == 412:
                self.headers["Loomsplit-Lease"] = reply.headers["Loomsplit-Lease"]
            elif "Loomsplit-Lease" in self.headers:
                self.headers.setdefault("Loomsplit-First-Lease", self.headers["Loomsplit-Lease"])
            return [] if reply.status_code in (412, 503) else [reply]

        (reply,) = eventually(final_reply)
        assert reply.ok, reply.text
        return reply.json()


def without_report(status):
    return {name: status[name] for name in ("id", "state", "attempts", "error", "pauses", "ended_at", "seconds")}


def stop(run):
    run.cancel()
    list(run.logs(follow=True))  # Until it is put away.


@pytest.mark.parametrize("action", ["cancel", "resume"])
def test_an_answer_outlasts_the_detail_that_it_names(tmp_path, job, action):
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        run = cluster.submit(job.graph, job.endless, key="in its detail")
        eventually(lambda: run.status().get("loops"))
        stop(run)
    details = [path for path in tmp_path.glob("cluster/*/store/chunks/*/*") if b"in its detail" in path.read_bytes()]
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:  # It has no detail in memory.
        run, change = cluster.run(run.id), Change(cluster.url, f"runs/{run.id}/{action}")
        first = change.send()
        run.resume()
        eventually(lambda: (status := run.status())["attempts"] > first["attempts"] and status.get("loops"))
        stop(run)
    assert details
    for path in details:
        path.unlink(missing_ok=True)  # As collection will.
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        run, change.url = cluster.run(run.id), cluster.url
        repeat = change.send()
        assert without_report(repeat) == without_report(first) and repeat["placement"]
        run.delete()
        assert without_report(change.send()) == without_report(first)


def test_a_resume_of_a_running_run_has_loops_and_outlasts_the_run(job):
    with ls.LocalCluster(workers=1) as cluster:
        run = cluster.submit(job.graph, job.endless)
        eventually(lambda: run.status().get("loops"))
        change = Change(cluster.url, f"runs/{run.id}/resume")
        first = change.send()
        assert first["state"] == "running" and first["loops"]
        stop(run)
        assert without_report(change.send()) == without_report(first)
        run.delete()
        assert without_report(change.send()) == without_report(first)


def test_answers_outlast_an_upgrade(tmp_path):
    """LOOMSPLIT_OLD_BIN may name the program of an earlier release."""
    old_program = os.environ.get("LOOMSPLIT_OLD_BIN", PROGRAM)
    with machines(tmp_path, 1, program=old_program) as (coordinator,):
        admin = admin_login(tmp_path, f"{coordinator.host}:{API_PORT}")
        coordinator.start(old_program)
        eventually(coordinator.health)
        variables = {f"LOOMSPLIT_{name.upper()}": str(value) for name, value in admin.items()}
        words = ["submit", SAMPLE / "program.graph", "--input", SAMPLE / "inputs.npz"]
        done = run_program(*words, program=old_program, env=variables)
        assert done.returncode == 0, done.stderr
        changes = [Change(path=f"runs/{done.stdout.strip()}/{action}", **admin) for action in ("cancel", "resume")]
        answers = [change.send() for change in changes]
        assert [answer["state"] for answer in answers] == ["cancelled", "queued"]
        coordinator.stop()
        coordinator.start()
        assert [change.send() for change in changes] == answers


@contextlib.contextmanager
def refused_memory(cluster):
    for child in psutil.Process(cluster.pid).children():
        if child.cmdline()[1:3] == ["process", "coordinator"]:
            usual = child.rlimit(resource.RLIMIT_DATA)
            child.rlimit(resource.RLIMIT_DATA, (child.memory_info().data - (1 << 20), usual[1]))
            try:
                yield
            finally:
                child.rlimit(resource.RLIMIT_DATA, usual)
            return
    raise psutil.Error()


def read_reply(stream):
    status = int(stream.readline()[9:12] or 0)
    return status, stream.read(int(parse_headers(stream).get("Content-Length", 0)))


@pytest.mark.parametrize("step", ["read", "parse"])
def test_a_coordinator_that_is_refused_memory_answers_503_and_submissions_make_one_run_each(job, step):
    body = b'{"name": "%b"}' % (b"x" * 16_000_000)
    with ls.LocalCluster(workers=1) as cluster, ThreadPoolExecutor(4) as pool:
        address, submissions = urlsplit(cluster.url), []
        host = f"HTTP/1.1\r\nHost: {address.netloc}\r\n"
        fields = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\nExpect: 100-continue\r\n"
        steps = [f"GET /v1/lease {host}\r\n".encode(), f"POST /v1/arrays {host}{fields}\r\n".encode(), body]
        *earlier, last = steps[: 2 if step == "read" else 3]

        def failure():
            """Nothing if the coordinator found the room, or ended for lack of it."""
            with contextlib.suppress(psutil.Error, OSError):
                with socket.create_connection((address.hostname, address.port), 60) as link:
                    stream = link.makefile("rb")
                    for message in earlier:
                        link.sendall(message)
                        read_reply(stream)
                    with refused_memory(cluster):
                        submissions.extend(pool.submit(cluster.submit, job.graph, job.inputs) for _ in range(4))
                        link.sendall(last)
                        status, text = read_reply(stream)
                        return (status == 500 or b"short of memory" in text) and (status, json.loads(text)["error"])

        status, error = eventually(failure)
        assert (status, error["kind"]) == (503, "unavailable")
        ids = sorted(each.result().id for each in submissions)
        assert sorted(run["id"] for run in cluster.runs(limit=None)) == ids
