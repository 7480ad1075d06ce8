"""Getting data out of a run: `ls.save`, `run.saved` and `run.state`."""

import contextlib
import fcntl
import itertools
import json
import os
import subprocess
from typing import NamedTuple

import numpy as np
import psutil
import pytest
import requests
import scipy.sparse
from launch_support import eventually, paused, program_of_another_build
from relay import Relay

import loomsplit as ls

WORKERS = 3


@pytest.fixture(scope="module")
def cluster():
    with ls.LocalCluster(workers=WORKERS) as started:
        yield started


def diffuse(u):
    return u + 0.1 * (ls.roll(u, 1, 0) + ls.roll(u, -1, 1) - 2 * u)


def stepper(u, axis, inner=1):
    def program(u, steps):
        def step(_, u):
            u = ls.fori_loop(0, inner, lambda _, u: diffuse(u), u)
            ls.save("u", u)
            return u

        return {"sum": ls.sum(ls.fori_loop(0, steps, step, ls.shard(u, axis=axis), name="time"))}

    return ls.trace(program, u=u, steps=0)


def saved_locally(graph, inputs):
    saved = {}
    ls.run_local(graph, inputs, on_save=lambda name, *rest: saved.setdefault(name, []).append(rest))
    return saved


def assert_saved(values, expected):
    assert values.iterations == [iterations for _, iterations in expected]
    assert [(x.dtype, x.shape, x.tobytes()) for x in values] == [(x.dtype, x.shape, x.tobytes()) for x, _ in expected]


@pytest.mark.parametrize("axis", [0, 1, (0, 1)])
def test_saved_values_are_those_of_run_local(cluster, axis):
    def program(u):
        def step(i, u):
            u = diffuse(u)
            ls.cond(i % 2 == 0, lambda: ls.save("u", u), lambda: None)
            ls.log("u", u[0, 0])
            for value in (u.T[::2], ls.sqrt(u - 0.5)[:3], u[:5] > 0.5, i, u[:0]):
                ls.save("other", value)
            return u

        ls.save("u", u)
        return {"sum": ls.sum(ls.fori_loop(0, 3, step, ls.shard(u, axis=axis), name="time"))}

    inputs = {"u": np.random.default_rng(0).random((701, 803))}  # The first part of a download ends within a row.
    graph = ls.trace(program, **inputs)
    run = cluster.submit(graph, inputs, workers=WORKERS)
    run.result()
    for name, expected in saved_locally(graph, inputs).items():
        assert_saved(run.saved(name), expected)
    assert [entry.value.shape for entry in run.logs()] == [()] * 3
    assert len(run.saved("none")) == 0
    whole = requests.get(f"{cluster.url}/v1/runs/{run.id}/saved/data?index=0", timeout=60)
    assert whole.content == inputs["u"].tobytes()


def test_saved_values_come_once_each_through_a_crash_and_a_resume():
    inputs = {"u": np.random.default_rng(1).random((90, 60)), "steps": 60}
    graph = stepper(inputs["u"], axis=1, inner=2000)
    with ls.LocalCluster(workers=WORKERS) as cluster:
        workers = [psutil.Process(worker["pid"]) for worker in cluster.workers()]
        run = cluster.submit(graph, inputs, workers=WORKERS, checkpoint_every=0.1)

        def read_and_crash():
            with paused(workers):  # Or this short run could end before the crash.
                if len(run.saved("u")) and run.status()["checkpoints"]:
                    first = run.saved("u")[0]
                    workers.pop(1).kill()
                    return [first]

        [early] = eventually(read_and_crash, pause=0.01)
        eventually(lambda: run.status()["attempts"] > 1)
        if run.cancel()["state"] == "cancelled":
            run.resume()
        run.result()
        expected = saved_locally(graph, inputs)["u"]
        assert_saved(run.saved("u"), expected)
        assert np.array_equal(early, expected[0][0])


def test_saved_values_count_against_the_quota(cluster):
    inputs = {"u": np.random.default_rng(2).random((256, 512)), "steps": 24}
    graph, user = stepper(inputs["u"], axis=0), ls.connect(cluster.url, user="modest")
    cluster.set_limits("modest", max_bytes=8 << 20)
    run = user.submit(graph, inputs, workers=WORKERS)
    assert "quota" in run.wait()["error"]
    cluster.set_limits("modest", max_bytes=1 << 30)
    run.resume().result()
    assert_saved(run.saved("u"), saved_locally(graph, inputs)["u"])
    with pytest.raises(ls.NotFound):
        ls.connect(cluster.url, user="another").run(run.id).saved("u")


def test_a_long_list_of_saved_values_is_whole(cluster):
    def program(x):
        return {"x": ls.fori_loop(0, 1200, lambda i, x: (ls.save("x" * 200, x + i), x)[1], x)}

    x, user = np.zeros(1000), ls.connect(cluster.url, user="lister")
    run = user.submit(ls.trace(program, x=x), {"x": x})
    run.result()
    values = run.saved("x" * 200)
    assert len(values) == 1200
    assert [value[0] for value in values[::171]] == list(range(0, 1200, 171))


class Fields(NamedTuple):
    unused: object
    given: object
    u: object
    derived: object
    rest: object


def carrier(u, steps, limit):
    def step(i, s):
        ls.check(i < limit, "too far")
        u = diffuse(s.u) + 0 * (s.given + s.derived) * s.rest["scale"]
        return Fields(s.unused + 1, s.given, u, s.derived, {"scale": s.rest["scale"], "n": s.rest["n"] + 2})

    end = ls.fori_loop(0, steps, step, Fields(0.0, u, ls.shard(u, axis=1), u * 2, {"scale": 1.5, "n": 0}), name="time")
    return {"u": end.u, "n": end.rest["n"]}


U = np.random.default_rng(3).random((300, 400))
CARRIER = ls.trace(carrier, u=U, steps=0, limit=0)


def assert_state(state):
    expected = ls.run_local(CARRIER, {"u": U, "steps": state.iteration, "limit": 2**62})
    value = state.value
    assert state.iteration > 0 and isinstance(value, Fields)
    assert value.u.tobytes() == expected["u"].tobytes() and np.array_equal(value.given, U)
    assert value.rest == {"scale": 1.5, "n": 2 * state.iteration}
    assert value.unused is None and "isn't computed" in state.missing["state.unused"]
    assert value.derived is None and "never changes" in state.missing["state.derived"]


def test_the_state_of_a_running_and_of_a_cancelled_run(cluster, cli, tmp_path):
    run = cluster.submit(CARRIER, {"u": U, "steps": 2**62, "limit": 2**62}, workers=WORKERS, checkpoint_every=0.3)
    eventually(lambda: any(each["durable"] for each in run.status()["checkpoints"]))
    running = run.state("time")
    run.cancel()
    state = run.state("time")
    assert_state(running)
    assert_state(state)
    assert state.iteration == max(each["iteration"] for each in run.status()["checkpoints"] if each["durable"])
    with pytest.raises(ls.NotFound, match=r"no loop 'tim'; it has \[time\]"):
        run.state("tim")

    printed = cli("state", run.id, "time", "--out", "state.npz", url=cluster.url).stdout
    assert f"before iteration {state.iteration}" in printed and "is missing" in printed
    assert np.array_equal(np.load(tmp_path / "state.npz")["state.u"], state.value.u)


SHIFT = scipy.sparse.eye(4, k=1, format="csr")


@pytest.mark.parametrize("start, step", [
    (lambda x: {"u": x, "v": x}, lambda A, u: A @ u),
    (lambda x: {"u": ls.scan(lambda c, row: (c + row, c), x[0], x)[1], "v": x}, lambda A, u: u),
    (lambda x: {"u": x, "v": 0}, lambda A, u: u),
    (lambda x: {"u": x, "v": x, **{f"field {i}": x for i in range(400)}}, lambda A, u: u),
    (lambda x: {"u": x, "v": x, 1: x, "1": x}, lambda A, u: u),
], ids=["sparse product", "after a scan", "weak scalar", "large", "alike keys"])
def test_a_state_keeps_its_nest(cluster, start, step):
    keys = []

    def fn(A, x):
        def body(_, s):
            return {**s, "u": step(A, s["u"]) + 1, "v": s["v"] + s["u"][0]}

        keys.extend(state := start(x))
        return {"v": ls.fori_loop(0, 2**62, body, state, name="time")["v"]}

    inputs = {"A": SHIFT, "x": np.arange(4.0)}
    run = cluster.submit(ls.trace(fn, **inputs), inputs, checkpoint_every=0.02)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    run.wait()
    assert list(run.state("time").value) == keys


def test_a_sparse_state_comes_row_by_row(cluster):
    def matrices(A, B, D):
        return [A, A.T, A + B, (A + B).T, (A + B).T.tocsr(), A + SHIFT.T, B.T * 1j, D, D.T]

    def fn(A, B, D):
        computed = ls.csr_matrix((A.data, A.indices + 0 * A.indices[0], A.indptr), A.shape).T
        start, one = [*matrices(A, B, D), computed], ls.ones(4)
        end = ls.fori_loop(0, 2**62, lambda i, s: [M * ls.where(i < 0, 2.0, 1.0) for M in s], start, name="time")
        return [M @ one for M in end]

    A, B = (scipy.sparse.random(4, 4, 0.6, "csr", random_state=seed) for seed in (0, 1))
    inputs = {"A": A, "B": B, "D": scipy.sparse.diags([[1.0, 0, 2], [3.0, 4, 5, 6]], [-1, 0])}
    run = cluster.submit(ls.trace(fn, **inputs), inputs, checkpoint_every=0.02)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    run.wait()
    state = run.state("time")
    for got, want in zip(state.value, matrices(**inputs)):
        assert got.tolist() == want.tocsr().sorted_indices().data.tolist()
    assert state.value[-1] is None and list(state.missing) == ["state.9"]


def test_the_state_of_a_run_that_failed_a_check(cluster):
    run = cluster.submit(CARRIER, {"u": U, "steps": 2**62, "limit": 4000}, workers=WORKERS, checkpoint_every=0.02)
    assert "too far" in run.wait()["error"]
    state = run.state("time")
    assert state.iteration <= 4000
    assert_state(state)


def test_a_state_is_not_given_while_earlier_work_may_fail(cluster):
    def program(x, steps, index):
        with ls.device(0):
            first = ls.fori_loop(0, steps, lambda _, x: ls.sin(x), x, name="first")[index]
        with ls.device(1):
            return first, ls.fori_loop(0, 2**62, lambda _, x: ls.cos(x), x, name="second")

    inputs = {"x": np.arange(4.0), "steps": 2**62, "index": 9}
    graph = ls.trace(program, **inputs)
    run = cluster.submit(graph, inputs, workers=2, checkpoint_every=0.05)
    eventually(lambda: {each["loop"] for each in run.status()["checkpoints"] if each["durable"]} == {"first", "second"})
    run.cancel()
    assert run.state("first").iteration > 0
    with pytest.raises(ls.NotFound, match="earlier work that may fail"):
        run.state("second")

    run = cluster.submit(graph, {**inputs, "steps": 3, "index": 0}, workers=2, checkpoint_every=0.05)
    eventually(lambda: any(each["loop"] == "second" and each["iteration"] for each in run.status()["checkpoints"]))
    eventually(lambda: run.status()["seconds"]["execute"] > 1 and run.status()["loops"]["first"]["instances"])
    run.cancel()
    assert run.state("second").iteration > 0


@pytest.mark.parametrize("limit, reason", [(9, "has succeeded"), (1, "before its first checkpoint")])
def test_a_run_without_state_says_why(cluster, limit, reason):
    run = cluster.submit(CARRIER, {"u": U, "steps": 3, "limit": limit}, checkpoint_every=0)
    run.wait()
    with pytest.raises(ls.NotFound, match=reason):
        run.state("time")


def test_the_command_line_fetches_saved_values(cluster, cli, tmp_path):
    inputs = {"u": U, "steps": 2}
    graph = stepper(U, axis=0)
    run = cluster.submit(graph, inputs, workers=WORKERS)
    run.result()
    assert "time=1" in cli("saved", run.id, url=cluster.url).stdout
    listed = json.loads(cli("saved", run.id, "u", "--out", "u", "--json", url=cluster.url).stdout)
    fetched = [np.load(tmp_path / each["out"]) for each in listed]
    assert np.array_equal(fetched, [value for value, _ in saved_locally(graph, inputs)["u"]])


@pytest.mark.parametrize("earlier_steps, stopped_at", [(4, 2), (2, 1), (2, 3)])
def test_a_fetch_that_fails_leaves_values_of_one_run_alone(cluster, cli, tmp_path, earlier_steps, stopped_at):
    graph, downloads = stepper(U, axis=0), itertools.count()
    earlier, later = (cluster.submit(graph, {"u": u, "steps": steps}) for u, steps in [(U, earlier_steps), (-U, 4)])
    earlier.result(), later.result()
    cli("saved", earlier.id, "u", "--out", "u", url=cluster.url)

    def forward(request, forward=(relay := Relay(cluster.url)).forward):
        is_stopped = "/saved/data" in request[1] and next(downloads) >= stopped_at
        return forward((request[0], "/v1/runs/0" if is_stopped else request[1], *request[2:]))

    def fetched():
        return [np.load(path) for path in sorted(tmp_path.glob("u/*.npy"))]

    with relay:
        relay.forward = forward
        cli("saved", later.id, "u", "--out", "u", url=relay.url, code=7)
    expected = list(earlier.saved("u")) if stopped_at < earlier_steps else list(later.saved("u"))[:stopped_at]
    assert np.array_equal(fetched(), expected)
    cli("saved", later.id, "u", "--out", "u", url=cluster.url)
    assert np.array_equal(fetched(), list(later.saved("u"))) and len(list(tmp_path.glob("u/*"))) == 4


def test_fetches_into_one_folder_take_turns_and_leave_equal_files_alone(cluster, program, cli, tmp_path):
    run = cluster.submit(stepper(U, axis=0), {"u": U, "steps": 2})
    run.result()
    cli("saved", run.id, "u", "--out", "u", url=cluster.url)
    before, folder = (tmp_path / "u/000000.npy").stat(), os.open(tmp_path / "u", os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    with subprocess.Popen([program, "saved", run.id, "u", "--out", tmp_path / "u", "--url", cluster.url]) as fetch:
        with contextlib.suppress(subprocess.TimeoutExpired):
            fetch.wait(1)
        has_waited = fetch.poll() is None
        os.close(folder)
    assert has_waited and fetch.returncode == 0
    assert (tmp_path / "u/000000.npy").stat().st_ctime_ns == before.st_ctime_ns


def test_another_build_keeps_what_was_saved_and_logged_and_never_mixes_it_with_its_own(tmp_path, monkeypatch):
    def count(u, steps):
        def step(i, u):
            ls.cond(i < 5, lambda: (ls.save("u", u), ls.log("i", i)) and None, lambda: None)
            return u + 1

        return {"u": ls.fori_loop(0, steps, step, u, name="time")}

    u = np.arange(100.0)
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        run = cluster.submit(ls.trace(count, u=u, steps=0), {"u": u, "steps": 2**60})
        eventually(lambda: len(run.saved("u")) == 5 and len(list(run.logs())) == 5)
        eventually(lambda: any(each["durable"] for each in run.status()["checkpoints"]))
        old, release = cluster.health()["build"], cluster.health()["release"]
        assert run.builds() == [old]
        cluster.drain(cluster.workers()[0]["id"])

    monkeypatch.setenv("LOOMSPLIT_BIN", str(program_of_another_build(old, tmp_path, release)))
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        run, new = cluster.run(run.id), cluster.health()["build"]
        before = run.saved("u")
        assert (len(before), before.build) == (5, old)
        cluster.drain(cluster.workers()[0]["id"], False)

        def caught_up():
            values = run.saved("u")
            assert [each["time"] for each in values.iterations] == [*range(5)]
            return values.build == new and len(list(run.logs())) == 5

        eventually(caught_up)
        assert run.builds() == [old, new]
        assert "may round differently" in run.status()["checkpoints_given_up"][-1]["reason"]
        for values in (before, run.saved("u", build=old), run.saved("u")):
            assert np.array_equal(list(values), u + np.arange(5)[:, None])
        assert [entry.value for entry in run.logs(build=old)] == [*range(5)]
        with pytest.raises(ls.NotFound, match="its builds are"):
            run.saved("u", build="0.0.1")


def test_another_build_with_the_same_arithmetic_goes_on_from_the_checkpoint(tmp_path, monkeypatch):
    def count(u):
        def step(i, u):
            ls.log("first", u[0])
            return ls.fori_loop(0, 1000, lambda _, u: u + 1, u)

        return ls.fori_loop(0, 2**60, step, u, name="time")

    u = np.arange(1000.0)
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        run = cluster.submit(ls.trace(count, u=u), {"u": u}, checkpoint_every=0.1)
        eventually(lambda: any(each["durable"] and each["loop"] == "time" for each in run.status()["checkpoints"]))
        run.cancel()
        reached, old = run.state("time").iteration, cluster.health()["build"]

    monkeypatch.setenv("LOOMSPLIT_BIN", str(program_of_another_build(old, tmp_path)))
    with ls.LocalCluster(workers=2, dir=tmp_path / "cluster") as cluster:
        run = cluster.run(run.id)
        assert cluster.health()["build"] != old and run.state("time").iteration == reached
        logged = len(list(run.logs()))
        run.resume()
        eventually(lambda: len(list(itertools.islice(run.logs(), logged + 1))) > logged)
        status = run.cancel()
        assert {"loop": "time", "path": [], "iteration": reached} in status["resumed_from"]
        assert not status["checkpoints_given_up"] and run.builds() == [cluster.health()["build"]]
        values = [entry.value for entry in run.logs(follow=True)]
        assert values == [1000 * i for i in range(len(values))]


def test_a_state_can_be_read_after_its_checkpoint_was_replaced_but_only_by_its_reader(cluster):
    run = cluster.submit(CARRIER, {"u": U, "steps": 2**62, "limit": 2**62}, workers=WORKERS, checkpoint_every=0.02)
    eventually(lambda: any(each["durable"] for each in run.status()["checkpoints"]))
    url = f"{cluster.url}/v1/runs/{run.id}/state"

    def read(state, **headers):
        queries = [{"checkpoint": state["checkpoint"], "position": at} for at in range(len(state["values"]))]
        return [requests.get(f"{url}/data", query, headers=headers) for query in queries]

    state = requests.get(url).json()["loops"][0]
    eventually(lambda: min(each["iteration"] for each in run.status()["checkpoints"]) > state["iteration"])
    assert [reply.ok for reply in read(state)] == [not value["missing"] for value in state["values"]]
    assert {reply.status_code for reply in read(state, **{"Loomsplit-User": "another"})} == {404}
    run.cancel()


def test_the_quota_counts_distinct_chunks_in_whole_blocks(cluster):
    def saving(value, user, quota):
        def step(_, x):
            ls.save("u", value(x))
            return 3.9 * x * (1 - x)

        cluster.set_limits(user, max_bytes=quota)
        graph = ls.trace(lambda x: {"x": ls.fori_loop(0, 200, step, x)}, x=0.3)
        return ls.connect(cluster.url, user=user).submit(graph, {"x": 0.3}).wait()

    assert saving(lambda x: ls.arange(1 << 13) * 1.0, "repeater", 1 << 20)["state"] == "succeeded"
    assert "quota" in saving(lambda x: x, "scatterer", 100 << 12)["error"]
