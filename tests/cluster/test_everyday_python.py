"""Pickles, process pools, forks and Ctrl-C."""

import collections
import multiprocessing
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from launch_support import eventually, alive
from test_client_failover import proxy

import loomsplit as ls

Point = collections.namedtuple("Point", "y z")


def submit(client, graph, x):
    run = client.submit(graph, {"x": x})
    return run, run.output("y"), run.result(), client.upload(np.ones(3))


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_clients_runs_uploads_results_and_errors_pass_through_a_pool(cluster, start):
    # A new process lacks a local class, and gets a stand-in.
    Pair = collections.namedtuple("Pair", "y z") if start == "spawn" else Point
    graph = ls.trace(lambda x: Pair(2 * x, ls.check(x > 0, "it must be positive") or x), x=np.ones(3))
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        uploaded = cluster.upload(np.arange(1.0, 4))
        with pytest.raises(ls.RunFailed, match="must be positive"):
            pool.submit(submit, cluster, graph, np.zeros(3)).result(60)
        with pytest.raises(ls.Refused, match="shape|float64"):
            pool.submit(submit, cluster, graph, np.zeros(4)).result(60)
        run, output, result, ones = pool.submit(submit, cluster, graph, uploaded).result(60)
        assert result.y.tolist() == run.result().y.tolist() == [2, 4, 6] and ones.read().tolist() == [1, 1, 1]
        assert pool.submit(submit, cluster, graph, output).result(60)[2].y.tolist() == [4, 8, 12]
    pickle.loads(pickle.dumps(cluster)).close()
    assert cluster.health()


def test_a_token_reaches_a_pool_but_no_pickle_that_could_be_kept(add_user, job):
    login = add_user("pickler")
    run = ls.connect(**login).submit(job.graph, job.inputs)
    kept = pickle.dumps(run)
    assert login["token"].encode() not in kept
    job.check(pickle.loads(kept).result(60))
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        job.check(pool.submit(run.result).result(60))

    def load_elsewhere(**variables):
        command = [sys.executable, "-c", "import pickle, sys; pickle.load(sys.stdin.buffer).result()"]
        return subprocess.run(command, input=kept, env={**os.environ, **variables}, capture_output=True, timeout=60)

    assert b"Denied" in load_elsewhere().stderr
    assert load_elsewhere(LOOMSPLIT_TOKEN=login["token"]).returncode == 0


def test_a_local_cluster_ends_with_a_killed_owner_that_has_forked():
    source = """if True:
        import os, sys, loomsplit as ls
        cluster = ls.LocalCluster(workers=1)
        if os.fork():
            print(cluster.pid, flush=True)
        sys.stdin.read()
    """
    with subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        supervisor = psutil.Process(int(owner.stdout.readline()))
        owner.kill()
        eventually(lambda: not alive([supervisor]))


@pytest.fixture
def interruptible():
    """A script's background jobs begin with SIGINT ignored."""
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


@pytest.mark.parametrize("stalled", ["/v1/chunks", "/v1/runs", "?wait=", "/data"])
def test_ctrl_c_does_not_wait_for_an_answer(cluster, stalled, interruptible):
    x = np.random.default_rng().random(2 << 20)
    graph, once, released, waits = ls.trace(lambda x: {"y": -x}, x=x), threading.Lock(), threading.Event(), []

    def stall(path, status, body):
        if stalled not in path or released.is_set():
            return body
        if once.acquire(blocking=False):
            os.kill(os.getpid(), signal.SIGINT)
        waits.append(released.wait(20))

    with proxy(cluster.url, stall) as url, ls.connect(url) as client:
        with pytest.raises(KeyboardInterrupt):
            client.submit(graph, {"x": x}).result()
        assert not waits
        released.set()
        np.testing.assert_array_equal(client.submit(graph, {"x": x}).result()["y"], -x)


def test_python_exits_cleanly_while_a_daemon_thread_waits_for_the_cluster():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        source = f"""if True:
            import sys, threading, loomsplit as ls
            threading.Thread(target=ls.connect("http://127.0.0.1:{silent.getsockname()[1]}").runs, daemon=True).start()
            sys.stdin.read()
        """
        with subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE) as program, silent.accept()[0]:
            program.stdin.close()
            assert program.wait(20) == 0


def test_children_can_be_forked_while_threads_use_the_client(secure):
    """About one fork in a hundred comes while a thread holds a lock of OpenSSL."""
    client, done = ls.connect(**secure.admin), threading.Event()

    def keep_asking():
        while not done.is_set():
            client.health()
            ls.connect(**secure.admin).runs()

    def fork_and_ask():
        child = multiprocessing.get_context("fork").Process(target=client.runs)
        child.start()
        child.join(30)
        child.kill()
        return child.exitcode == 0

    with ThreadPoolExecutor() as pool:
        askers = [pool.submit(keep_asking) for _ in range(4)]
        all_ended = all(fork_and_ask() for _ in range(400))
        done.set()
    assert all_ended and not any(asker.exception() for asker in askers)
