"""Fixtures for tests with real processes."""

import os
import subprocess

import numpy as np
import pytest

import loomsplit as ls
from loomsplit.cluster import find_program


@pytest.fixture(scope="session", autouse=True)
def no_outside_cluster():
    """A developer's own settings must never point a test at a real cluster."""
    with pytest.MonkeyPatch.context() as patch:
        for name in ("URL", "TOKEN", "CA", "USER"):
            patch.delenv(f"LOOMSPLIT_{name}", raising=False)
        yield


@pytest.fixture(scope="session")
def program():
    return find_program()


@pytest.fixture(scope="session")
def cluster():
    """Four workers, shared by the tests that do them no harm."""
    with ls.LocalCluster(workers=4) as started:
        yield started


@pytest.fixture
def cli(program, tmp_path):
    """Runs `loomsplit` in the test's folder, and checks its exit code. Keywords set LOOMSPLIT_ variables."""

    def run(*arguments, code=0, **variables):
        environment = {**os.environ, **{f"LOOMSPLIT_{name.upper()}": str(value) for name, value in variables.items()}}
        done = subprocess.run(
            [program, *map(str, arguments)], cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=120
        )
        assert done.returncode == code, done.stderr
        return done

    return run


def _halve(x, trips):
    def body(_, parts):
        new = []
        for d, part in enumerate(parts):
            with ls.device(d):
                new.append(part * 0.5 + parts[d - 1] * 0.25)
        return new

    return {"x": ls.stack(ls.fori_loop(0, trips, body, [x[0], x[1]], name="halve")), "trips": trips}


class Job:
    """A loop over two devices, with an input that no other test has uploaded."""

    def __init__(self):
        self.x = np.random.default_rng().random((2, 50))
        self.graph = ls.trace(_halve, x=self.x, trips=0)
        self.inputs = {"x": self.x, "trips": 5}
        self.endless = {"x": self.x, "trips": 2**62}

    def check(self, outputs, **changed):
        """Asserts that the outputs have the bits of the single-machine run."""
        expected = ls.run_local(self.graph, {**self.inputs, **changed})
        bits = [{name: (a.dtype, a.shape, a.tobytes()) for name, a in each.items()} for each in (outputs, expected)]
        assert bits[0] == bits[1]


@pytest.fixture
def job():
    return Job()
