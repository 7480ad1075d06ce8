"""A graph that harms the compiler fails its own run, and no other."""

import json
import contextlib
import re
import resource
import signal
import statistics

import numpy as np
import psutil
import pytest
from launch_support import alive, eventually
from test_client_failover import proxy

import loomsplit as ls

MIB = 2**20
INPUTS = {"x": np.ones(64)}


@pytest.fixture(scope="module")
def large():
    """Reading it takes about 30 MiB, and compiling it for four workers several hundred."""

    def program(x):
        x = ls.shard(x, 4)
        for _ in range(20_000):
            x = ls.sin(x + ls.roll(x, 1))
        return {"x": x}

    return ls.trace(program, **INPUTS)


def processes(cluster, role):
    found = []
    for process in psutil.Process(cluster.pid).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if process.cmdline()[2:3] == [role]:
                found.append((process, process.memory_info()))
    return [(process, memory.rss - memory.shared) for process, memory in found]


def hard_at_work(cluster, but=()):
    def find():
        return [one for one, memory in processes(cluster, "compiler") if memory > 100 * MIB and one not in but]

    return eventually(find, pause=0.002)[0]


@contextlib.contextmanager
def beside_another_run(job, **settings):
    with ls.LocalCluster(workers=4, **settings) as cluster:
        other = ls.connect(cluster.url, user="other").submit(job.graph, job.endless)
        eventually(lambda: other.status()["state"] == "running")
        [(coordinator, _)] = processes(cluster, "coordinator")
        yield cluster
        job.check(cluster.submit(job.graph, job.inputs, workers=1).result(60))
        assert (other.status()["state"], other.status()["failures"]) == ("running", [])
        assert alive([coordinator])


def assert_fails(run, cause):
    status = run.wait(120)
    assert (status["state"], status["resumable"]) == ("failed", True)
    assert cause in status["error"]


def test_a_graph_that_crashes_the_compiler(large, job):
    with beside_another_run(job) as cluster:
        run = cluster.submit(large, INPUTS, workers=4)
        first = hard_at_work(cluster)
        first.send_signal(signal.SIGABRT)
        hard_at_work(cluster, but=[first]).send_signal(signal.SIGABRT)
        assert_fails(run, "the compiler crashed twice")


def test_a_submission_is_repeated_if_the_compilers_are_refused_memory(large):
    def limit(soft):
        for compiler, _ in processes(cluster, "compiler"):
            with contextlib.suppress(psutil.Error):
                _, hard = compiler.rlimit(resource.RLIMIT_DATA)
                compiler.rlimit(resource.RLIMIT_DATA, (soft or hard, hard))

    def relent(_, status, body):
        if status >= 500:
            limit(None)
        return body

    with ls.LocalCluster(workers=1) as cluster, proxy(cluster.url, relent) as url:
        cluster.submit(ls.trace(lambda x: x + 1, **INPUTS), INPUTS).result(60)
        limit(MIB)
        ls.connect(url).submit(large, INPUTS).cancel()


def test_a_graph_that_takes_too_much_memory(large, job):
    with beside_another_run(job, compiler_memory_bytes=160 * MIB) as cluster:
        assert_fails(cluster.submit(large, INPUTS, workers=4), "took over 120 MiB")


def test_a_graph_that_takes_too_long(large, job):
    with beside_another_run(job, compile_time_limit=5) as cluster:
        run = cluster.submit(large, INPUTS, workers=4)
        with contextlib.suppress(psutil.NoSuchProcess):
            hard_at_work(cluster).suspend()
        assert_fails(run, "`compile_time_limit`")


def test_a_hung_compiler_holds_up_nobody_and_ends_on_cancel(large, job):
    with beside_another_run(job) as cluster:
        run = cluster.submit(large, INPUTS, workers=4)
        hung = hard_at_work(cluster)
        hung.suspend()
        small = ls.trace(lambda x: {"x": x + 1}, **INPUTS)
        assert ls.connect(cluster.url, user="third").submit(small, INPUTS).result(60)["x"][0] == 2
        run.cancel()
        eventually(lambda: not alive([hung]))


def compiles_for_a_run_with_uploads():
    rng = np.random.default_rng(0)
    inputs = {"x": rng.random(3 * MIB), "i": rng.integers(0, 3 * MIB, MIB)}
    graph = ls.trace(lambda x, i: {"y": ls.max(ls.shard(x, 2)[i])}, **inputs)
    uploaded, sizes = [], []
    with ls.LocalCluster(workers=2) as cluster:

        def compiles():
            return int(re.search(r"^loomsplit_compiles_total (\d+)", cluster.metrics(), re.M)[1])

        def wait_for_the_compiler(path, status, body):
            if status == 409:
                uploaded.append(0)
                eventually(lambda: compiles() == len(uploaded) - 1)
            elif path.startswith("/v1/chunks"):
                sizes.append((len(uploaded) - 1, sum(chunk["bytes"] for chunk in json.loads(body)["chunks"])))
            return body

        with proxy(cluster.url, wait_for_the_compiler) as url:
            y = ls.connect(url).submit(graph, inputs, workers=2).result(60)["y"]
        assert y == inputs["x"][inputs["i"]].max()
        for turn, size in sizes:
            uploaded[turn] += size
        assert [size // MIB for size in uploaded] == [8, 24]
        return compiles()


def test_a_graph_is_compiled_while_its_floats_are_uploaded():
    # A late heartbeat has a plan for the other worker compiled too, now and then.
    assert statistics.median(compiles_for_a_run_with_uploads() for _ in range(5)) == 1


@pytest.mark.parametrize(
    "program, inputs",
    [
        (lambda x, k: {"y": x.at[k, ::2].add(1.0)}, {"x": np.ones((4, 100)), "k": np.int64(4)}),
        (lambda k, t: {"y": ls.zeros(5).at[k].add(t)}, {"k": np.arange(10**5) % 6, "t": np.ones(10**5)}),
    ],
)
def test_an_operation_that_the_compiler_rewrote_fails_in_the_users_words(program, inputs):
    graph = ls.trace(program, **inputs)
    with pytest.raises(ls.RunFailed) as local:
        ls.run_local(graph, inputs)
    with ls.LocalCluster(workers=2) as cluster:
        assert cluster.submit(graph, inputs).wait(60)["error"] == str(local.value)
