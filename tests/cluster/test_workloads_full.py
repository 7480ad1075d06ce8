"""The seven workloads at full size on 64 workers. A small machine runs the same graphs for fewer trips."""

import os

import pytest
from workload_support import Case

import loomsplit as ls
from bench.catalog import MAIN, Problem

pytestmark = pytest.mark.every_core

FEWER_TRIPS = {"tidewell": {"limit": 20, "steps": 2, "newton_limit": 2}, "nested": {"limit": 20}, "beam": {}}


@pytest.fixture(scope="module")
def wide_cluster():
    with ls.LocalCluster(workers=64) as cluster:
        yield cluster


@pytest.mark.parametrize("name", MAIN)
def test_a_workload_gives_the_local_bits_and_the_known_answer(wide_cluster, name):
    problem = Problem(name, size={} if len(os.sched_getaffinity(0)) >= 8 else FEWER_TRIPS.get(name, {"limit": 200}))
    outputs, report = Case(problem).run_and_check(wide_cluster, 64)
    assert len(report["workers"]) == 64
    innermost = max(each["iterations"] for loop in report["loops"].values() for each in loop["workers"].values())
    assert innermost == outputs["iterations"]
    if problem.is_full_size:
        problem.check_known_answer(outputs)
