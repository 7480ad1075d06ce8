"""Both clients, when coordinators or the way to them fail."""

import contextlib
import http.client
import http.server
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from launch_support import paused, processes
from testbed import isolated, why_no_namespaces

import loomsplit as ls


@contextlib.contextmanager
def proxy(url, tamper=lambda path, status, body: body, headers={}):
    """Passes requests on. `tamper(path, status, body)` gives the body to answer with, or None to hang up.

    `headers` replace the client's, and None removes one.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward(self):
            upstream = http.client.HTTPConnection(url.removeprefix("http://"))
            request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            sent = {name: value for name, value in {**self.headers, **headers}.items() if value is not None}
            upstream.request(self.command, self.path, request, sent)
            answer = upstream.getresponse()
            if (body := tamper(self.path, answer.status, answer.read())) is not None:
                self.send_response(answer.status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("Connection", "close")
                self.send_header("Loomsplit-Lease", answer.getheader("Loomsplit-Lease", ""))
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = forward

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.fixture(params=["python", "command line"])
def run_job(request, job, cli, tmp_path):
    """Runs the job with one of the clients, and checks the result. A failure gives the client's message."""
    job.graph.save(tmp_path / "job.graph")
    np.savez(tmp_path / "in.npz", **job.inputs)

    def with_python(url, user, fails=False):
        with pytest.raises(ls.Unavailable) if fails else contextlib.nullcontext() as failure:
            job.check(ls.connect(url, user=user).submit(job.graph, job.inputs).result())
        return failure and str(failure.value)

    def with_command_line(url, user, fails=False):
        done = cli("run", "job.graph", "-i", "in.npz", "-o", "out.npz", url=url, user=user, code=5 if fails else 0)
        if fails:
            assert not (tmp_path / "out.npz").exists()
        else:
            job.check(np.load(tmp_path / "out.npz"))
        return done.stderr

    user = f"{request.node.originalname[:50]}.{request.param[0]}"
    chosen = with_python if request.param == "python" else with_command_line
    return lambda url, **options: (chosen(url, user, **options), user)


def test_a_submission_whose_answer_is_lost_is_one_run(cluster, run_job):
    lost = []

    def lose_the_first(path, status, body):
        if path == "/v1/runs" and status == 200 and not lost:
            return lost.append(json.loads(body)["id"])
        return body

    with proxy(cluster.url, lose_the_first) as url:
        _, user = run_job(url)
    assert [run["id"] for run in cluster.runs(user=user)] == lost


def test_a_sweep_that_is_cut_short_can_be_finished_without_repeats(cluster, job):
    answered = []

    def answer_only_the_first(path, status, body):
        if answered:
            return None
        if path == "/v1/sweeps" and status == 200:
            answered.append(path)
            client._session.core.give_up_after(0.5)
        return body

    cases = [job.inputs] * 101
    with proxy(cluster.url, answer_only_the_first) as url:
        client = ls.connect(url, user="interrupted")
        with pytest.raises(ls.Unavailable, match="100 of 101") as cut:
            client.sweep(job.graph, cases)
    client = ls.connect(cluster.url, user="interrupted")
    runs = client.sweep(job.graph, cases, key=re.search(r"key='(\w+)'", str(cut.value))[1])
    assert {run.id for run in runs} == {run["id"] for run in client.runs(limit=None)}


def test_the_log_of_a_run_that_has_ended_is_whole_even_if_it_is_stored_late(cli):
    def body(i, x):
        ls.log("x", x)
        return ls.fori_loop(0, 1_000_000, lambda _, x: x + 1, x)

    graph = ls.trace(lambda x: {"x": ls.fori_loop(0, 2**62, body, x)}, x=0.0)
    with ls.LocalCluster(workers=1) as cluster, ThreadPoolExecutor() as pool:
        run = cluster.submit(graph, {"x": 0.0})
        next(run.logs(follow=True))
        with paused(processes(cluster, "store")):
            assert run.cancel()["state"] == "cancelled"
            printed = pool.submit(cli, "logs", run.id, url=cluster.url)
            listed = pool.submit(lambda: list(run.logs()))
            with pytest.raises(urllib.error.HTTPError, match="503"):
                urllib.request.urlopen(f"{cluster.url}/v1/runs/{run.id}/logs?first={2**40}")
        assert len(printed.result().stdout.splitlines()) == len(listed.result()) == len(list(run.logs(follow=True)))


def test_a_damaged_download_is_never_returned(cluster, run_job):
    def flip_a_bit(path, status, body):
        if "result=1" in path:  # A small result comes with the status.
            return re.sub(rb'"data":"(.)', lambda found: b'"data":"' + (b"B" if found[1] == b"A" else b"A"), body)
        return bytes([body[0] ^ 1]) + body[1:] if "/data" in path else body

    with proxy(cluster.url, flip_a_bit) as url:
        message, _ = run_job(url, fails=True)
    assert "hash is wrong" in message


def test_clients_start_at_any_coordinator(cluster, cli):
    asked = Counter()

    def counting(name):
        return proxy(cluster.url, lambda path, status, body: asked.update([name]) or body)

    with counting("first") as first, counting("second") as second:
        for ask in (lambda url: ls.connect(url).runs(), lambda url: cli("list", url=url)):
            asked.clear()
            assert any(ask(f"{first},{second}") is not None and len(asked) == 2 for _ in range(30))


def test_large_transfers_are_shared_among_coordinators(cluster, cli, tmp_path):
    moved = set()

    def noting(name):
        def note(path, status, body):
            if kind := "up" if path.startswith("/v1/chunks") else "down" if "/data" in path else None:
                moved.add((name, kind))
                time.sleep(0.2)  # So that requests overlap.
            return body

        return proxy(cluster.url, note)

    x, y = np.random.default_rng().random((2, 4 << 20))
    graph = ls.trace(lambda x: {"x": -x}, x=x)
    graph.save(tmp_path / "job.graph")
    np.savez(tmp_path / "in.npz", x=y)
    with noting("first") as first, noting("second") as second:
        np.testing.assert_array_equal(ls.connect(f"{first},{second}").submit(graph, {"x": x}).result()["x"], -x)
        assert len(moved) == 4
        moved.clear()
        cli("run", "job.graph", "-i", "in.npz", "-o", "out.npz", url=f"{first},{second}")
        np.testing.assert_array_equal(np.load(tmp_path / "out.npz")["x"], -y)
        assert len(moved) == 4


def test_dead_and_silent_coordinators_are_passed_over(cluster, run_job):
    with socket.socket() as dead, socket.create_server(("127.0.0.1", 0)) as silent:
        dead.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{each.getsockname()[1]}" for each in (*[dead] * 100, silent)]  # It starts anywhere.
        _, user = run_job(",".join([*urls, cluster.url]))
    assert len(cluster.runs(user=user)) == 1


def test_a_name_with_several_addresses_is_tried_at_each(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    (tmp_path / "hosts").write_text("127.0.0.2 cluster\n127.0.0.3 cluster\n")
    source = f"""if True:
        import http.server, os, threading, loomsplit as ls
        assert os.system("ip link set lo up && mount --bind {tmp_path}/hosts /etc/hosts") == 0
        os.chdir({str(tmp_path)!r})
        open("metrics", "w").write("served")
        for host, port in ("127.0.0.2", 7002), ("127.0.0.3", 7003):
            server = http.server.HTTPServer((host, port), http.server.SimpleHTTPRequestHandler)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            assert ls.connect(f"http://cluster:{{port}}").metrics() == "served"
    """
    environment = {**os.environ, "RESOLV_MULTI": "on"}
    subprocess.run(isolated(sys.executable, "-c", source), env=environment, check=True)


def test_clients_ride_out_each_coordinators_pause_and_report_a_lost_majority(job, cli):
    with ls.LocalCluster(workers=2, coordinators=3) as cluster:
        coordinators = processes(cluster, "coordinator")
        members = [each for each in psutil.Process(cluster.pid).children() if each.name() == "etcd"]
        assert len(coordinators) == len(members) == 3
        for coordinator in coordinators:
            with paused([coordinator]):
                job.check(cluster.submit(job.graph, job.inputs).result())
        assert len(cluster.runs()) == 3

        with paused(members[:2]), ThreadPoolExecutor() as pool:
            command = pool.submit(cli, "uploads", url=cluster.url, code=5)
            with pytest.raises(ls.Unavailable, match="not been available for 25 s"):
                cluster.submit(job.graph, job.inputs)
            assert "not been available for 25 s" in command.result().stderr
        job.check(cluster.submit(job.graph, job.inputs).result())
