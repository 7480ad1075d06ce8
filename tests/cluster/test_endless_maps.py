"""A map that never ends hides no failure, holds up no other run, and stops with its run."""

import numpy as np
import pytest
from launch_support import eventually, processes
from mapping_programs import guarded_maps, square_root

import loomsplit as ls


@pytest.fixture(params=[1, 4], ids=["apart", "team"])
def four(request):
    """Workers of a test's own, which must be idle afterwards."""
    with ls.LocalCluster(workers=4, team=request.param) as cluster:
        workers = processes(cluster, "worker")
        assert len(workers) == 4
        yield cluster
        eventually(lambda: all(each.cpu_percent(0.2) < 10 for each in workers), 8)


def outcome(compute):
    try:
        return compute()["total"].tobytes()
    except ls.RunFailed as error:
        return str(error)


def endless_run(cluster, rows=100, **options):
    x = np.append(np.full(rows - 1, 2.0), -2)
    run = cluster.submit(ls.trace(lambda x: ls.map(square_root, x), x=x), {"x": x}, workers=4, **options)
    eventually(lambda: run.status()["computing"] or run.status()["state"] == "failed")
    return run


def test_random_programs_end_as_in_run_local(four):
    failures = 0
    for seed in range(40):
        graph, inputs = guarded_maps(seed)
        expected = outcome(lambda: ls.run_local(graph, inputs))
        run = four.submit(graph, inputs, workers=1 + seed % 4)
        assert outcome(lambda: run.result(60)).endswith(expected), seed
        failures += isinstance(expected, str)
    assert 10 < failures < 35


@pytest.mark.parametrize("rows", [1, 100])
def test_others_run_beside_it_and_a_cancel_stops_it(four, rows):
    runs = [endless_run(four, rows) for _ in range(2)]
    x = np.ones(100_000)
    assert four.submit(ls.trace(lambda x: x.sum(), x=x), {"x": x}, workers=4).result(30) == len(x)
    for run in runs:
        run.cancel()


def test_a_time_limit_stops_it(four):
    assert "time limit" in endless_run(four, time_limit=1).wait(60)["error"]


def test_a_cancel_stops_maps_that_have_no_loop_but_far_more_work_than_their_estimate(four):
    def nested(x, depth, a):
        return ls.sin(a) if depth == 0 else ls.map(lambda b: nested(x, depth - 1, a + b), x).sum()

    x = np.ones(1500)
    run = four.submit(ls.trace(lambda x: nested(x, 4, 0.0), x=x), {"x": x})
    eventually(lambda: run.status()["computing"])
    run.cancel()


def test_a_failed_row_stops_the_later_ones(four):
    x = np.full(400_000, 2.0)
    x[[len(x) // 3, -1]] = 1000, -2
    graph = ls.trace(lambda x: ls.map(lambda a: (ls.check(a < 100, "too large"), square_root(a))[1], x), x=x)
    with pytest.raises(ls.RunFailed, match="too large"):
        four.submit(graph, {"x": x}, workers=4).result(60)
