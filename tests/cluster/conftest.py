"""Fixtures for tests with real processes."""

import os
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
from launch_support import PROGRAM, admin_login, free_ports

import loomsplit as ls
from bench.reference import digest


@pytest.fixture(scope="session")
def program():
    return PROGRAM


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


@pytest.fixture(scope="module")
def secure(program, tmp_path_factory):
    """One machine with TLS and tokens, on the address that a browser may reach."""
    root, machine = tmp_path_factory.mktemp("secure"), f"127.0.0.1:{free_ports()}"
    subprocess.run([program, "init", root, "--coordinators", machine, "--workers", machine], check=True)
    (config,) = root.glob("machines/*/node.toml")
    admin = admin_login(root, machine)
    with subprocess.Popen([program, "node", "--config", config, "--dir", root / "data", "--workers", "2"]) as node:
        try:
            ls.connect(**admin).health()
            yield SimpleNamespace(admin=admin, data=root / "data")
        finally:
            node.terminate()


@pytest.fixture
def add_user(secure, cli):
    """Gives the arguments of `ls.connect` for a new user."""

    def add(name, *options):
        return {**secure.admin, "token": cli("user", "add", name, *options, **secure.admin).stdout.strip()}

    return add


@pytest.fixture(scope="module")
def shared_browser():
    from browser_support import open_browser  # Only some environments have Selenium.

    with open_browser() as started:
        yield started


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    shared_browser.get("about:blank")
    shared_browser.errors()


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
        assert digest(outputs) == digest(ls.run_local(self.graph, {**self.inputs, **changed}))


@pytest.fixture
def job():
    return Job()
