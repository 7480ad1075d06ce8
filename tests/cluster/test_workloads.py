"""Small workloads have the same bits however they are split, overlapped and connected."""

import numpy as np
import pytest
from workload_support import Case

import loomsplit as ls
from bench.catalog import ALL, MAIN, Problem
from bench.peers.numpy_peer import Eager

TRANSPORTS = [pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in ("auto", "tcp")]


@pytest.fixture(scope="module", params=TRANSPORTS)
def wide_cluster(request):
    with ls.LocalCluster(workers=64, transport=request.param) as cluster:
        yield cluster


@pytest.mark.parametrize("window", [1, 2, 32])
@pytest.mark.parametrize("name", ALL)
def test_any_number_of_workers_gives_the_local_bits(wide_cluster, name, window):
    case = Case(Problem(name, size={**ALL[name].small, "window": window}))
    for workers in (1, 2, 7, 64):
        _, report = case.run_and_check(wide_cluster, workers)
        assert all(loop["window"] == window for loop in report["loops"].values())
        if name in MAIN:
            assert len(report["workers"]) == workers


@pytest.mark.parametrize("name", ALL)
def test_the_local_run_agrees_with_numpy(name):
    problem = Problem(name, 6, ALL[name].small)
    fn, inputs = problem.build(Eager())
    outputs = Case(problem).expected
    for key, expected in fn(**inputs).items():
        np.testing.assert_allclose(outputs[key], expected, rtol=1e-7, atol=1e-12, err_msg=key)
