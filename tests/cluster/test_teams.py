"""Workers whose blocks run on teams of threads."""

import os
import signal

import numpy as np
import psutil
import pytest
import scipy.sparse as sp
from launch_support import eventually
from traffic import explain

import loomsplit as ls
from bench.whole.programs import PROGRAMS


@pytest.fixture(scope="module")
def teams():
    with ls.LocalCluster(workers=5, team=3) as started:
        yield started


@pytest.mark.parametrize("name", PROGRAMS)
def test_solvers_keep_their_bits(teams, name):
    fn, inputs, _ = PROGRAMS[name](ls, "small", 0)
    graph = ls.trace(fn, **inputs)
    expected = ls.run_local(graph, inputs)
    for workers in 3, 5:
        got = teams.submit(graph, inputs, workers=workers).result(120)
        assert all(got[key].tobytes() == expected[key].tobytes() for key in expected)


def test_a_run_chooses_its_teams_or_shows_the_sizes_that_were_weighed():
    inputs = {"x": np.arange(1 << 18, dtype=np.float64)}
    graph = ls.trace(lambda x: {"x": ls.fori_loop(0, 20, lambda _, x: ls.sin(x) + x.sum(), x)}, **inputs)
    expected = ls.run_local(graph, inputs)["x"].tobytes()
    with ls.LocalCluster(workers=2) as cluster:
        for team, sizes in (1, [1, 1]), (2, [2]), (128, [2]):
            run = cluster.submit(graph, inputs, workers=2, team=team, key=f"team {team}")
            assert run.result(60)["x"].tobytes() == expected
            assert [len(each) for each in run.report()["teams"]] == sizes
            assert (run.status()["placement"]["team"], run.status()["placement"]["alternatives"]) == (sizes[0], [])
        placement = cluster.submit(graph, inputs, workers=2).wait(60)["placement"]
        assert sorted(each["team"] for each in [placement, *placement["alternatives"]]) == [1, 2]
        for team in 0, 129:
            with pytest.raises(ls.LoomsplitError, match="team must be from 1 to 128"):
                cluster.submit(graph, inputs, team=team)
        with pytest.raises(ls.LoomsplitError, match="key"):
            cluster.submit(graph, inputs, workers=2, team=2, key="team 1")


def test_the_first_index_out_of_range_fails_the_run(teams):
    inputs = {"x": np.ones(1000), "at": np.zeros(300_000, np.int64)}
    inputs["at"][[199_000, 201_000]] = 1001, 1002
    with pytest.raises(ls.RunFailed, match="take.*index 1001 is out of range"):
        teams.submit(ls.trace(lambda x, at: x[at].sum(), **inputs), inputs, workers=3).result(60)


def test_one_members_failure_stops_the_others_long_operation(teams):
    def fn(x):
        ls.check(x > 1, "never")
        left, right = ls.broadcast_to(x[0], (2000, 1, 4, 4000)), ls.broadcast_to(x[1], (1, 2000, 4000, 8))
        return {"y": (left @ right).max()}

    inputs = {"x": np.ones(100_000, np.int32)}
    with pytest.raises(ls.RunFailed, match="never"):
        teams.submit(ls.trace(fn, **inputs), inputs, workers=3).result(60)


def smoothing(u, trips):
    return {"u": ls.fori_loop(0, trips, lambda _, u: 0.5 * (ls.roll(u, 1) + u) + 1e-9 * u.sum(), u, name="smooth")}


def test_a_resident_loop_is_saved_and_cancelled(teams):
    inputs = {"u": np.random.default_rng(0).random(30_000) - 0.5, "trips": 2**62}
    graph = ls.trace(smoothing, **inputs)
    run = teams.submit(graph, inputs, workers=3, checkpoint_every=0.05)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    state = run.state("smooth")
    assert state.value.tobytes() == ls.run_local(graph, {**inputs, "trips": state.iteration})["u"].tobytes()


def test_a_resident_loop_fails_in_the_right_iteration(teams):
    def reading(u, table):
        return {"u": ls.fori_loop(0, 5000, lambda i, u: ls.roll(u, 1) + table[i], u, name="reading")}

    inputs = {"u": np.ones(30_000), "table": np.ones(777)}
    with pytest.raises(ls.RunFailed, match="iteration 777.*index 777 is out of range"):
        teams.submit(ls.trace(reading, **inputs), inputs, workers=3).result(60)


@pytest.mark.parametrize("member", [0, 1])
def test_a_run_keeps_its_bits_when_a_head_or_a_lender_is_killed(member):
    inputs = {"u": np.random.default_rng(0).random(400_000) - 0.5, "trips": 2**62}
    graph = ls.trace(smoothing, **inputs)
    with ls.LocalCluster(workers=4, team=2) as cluster:
        run = cluster.submit(graph, inputs, workers=4, checkpoint_every=0.05)
        eventually(lambda: run.status()["checkpoints"])
        report = run.report()
        assert [len(team) for team in report["teams"]] == [2, 2] and report["placement"]["workers"] == 4
        for by_worker in report["computing"], report["peak_memory_bytes"], report["loops"]["smooth"]["workers"]:
            assert sorted(by_worker) == sorted(report["workers"]) == sorted(sum(report["teams"], []))

        victim = report["teams"][1][member]
        os.kill(next(worker["pid"] for worker in cluster.workers() if worker["id"] == victim), signal.SIGKILL)
        eventually(lambda: any(checkpoint["attempt"] > 1 for checkpoint in run.status()["checkpoints"]))
        status = run.cancel()
        assert status["failures"][0]["worker"] == victim and status["resumed_from"]
        state = run.state("smooth")
        assert state.value.tobytes() == ls.run_local(graph, {**inputs, "trips": state.iteration})["u"].tobytes()


def test_every_coordinator_reports_a_running_teams_members():
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**60, lambda _, x: ls.sin(x), x), x=(x := np.ones(1 << 16)))
    with ls.LocalCluster(workers=2, team=2, coordinators=3) as cluster:
        run = cluster.submit(graph, {"x": x}, workers=2)
        eventually(lambda: run.report()["workers"])
        for url in cluster.url.split(","):
            assert [len(team) for team in ls.connect(url).run(run.id).report()["teams"]] == [2]


def plan_of_multigrid(side, folder, machines=1, team=None):
    line = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side))
    inputs = {"A": sp.kronsum(line, line, "csr"), "b": np.ones(side**2)}
    graph = ls.trace(lambda A, b: ls.solvers.cg(A, b, M=ls.solvers.amg(A))[0], **inputs)
    return explain(graph, inputs, 8 * machines, folder, "--cores", "8", "--machines", str(machines), team=team)


@pytest.mark.parametrize("machines", [1, 2])
def test_a_team_shares_the_tables_that_workers_would_each_gather(tmp_path, machines):
    assert [worker["team"] for worker in plan_of_multigrid(1000, tmp_path, machines)["workers"]] == [8] * machines


def test_of_two_plans_that_do_not_fit_the_smaller_is_named(tmp_path):
    inputs = {"x": np.ones(1 << 22)}
    graph = ls.trace(lambda x: ls.fori_loop(0, 999, lambda _, x: x + ls.roll(x, 1), x), **inputs)

    def memory(team):
        plan = explain(graph, inputs, 8, tmp_path, "--cores", "8", "--memory", "1MiB", team=team)
        return max(worker["memory_bytes"] / worker["team"] for worker in plan["workers"])

    assert memory(None) == min(memory(1), memory(8))


def test_the_price_of_a_product_in_strips_grows_as_its_rows_do(tmp_path):
    small, large = (plan_of_multigrid(side, tmp_path, team=8)["placement"]["iteration_seconds"] for side in (700, 1400))
    assert large < 6 * small


def test_a_large_team_links_a_long_transform_in_little_processor_time():
    def program(trips):
        start = ls.arange(1 << 24).astype("float32")
        return ls.fori_loop(0, trips, lambda _, u: ls.sin(ls.fft.irfft(ls.fft.rfft(u * u))), start)[5]

    with ls.LocalCluster(32, worker_memory=200 << 20, team=32) as cluster:
        run = cluster.submit(ls.trace(program, trips=1), {"trips": 0}, workers=32)
        assert run.result(200) == 5
        ((head, *_),) = run.report()["teams"]
        pid = next(each["pid"] for each in cluster.workers() if each["id"] == head)
        assert psutil.Process(pid).cpu_times().user < 6
