"""Accepted runs wait for a store that is down, or of the first build of 0.1.0."""

import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from launch_support import API_PORT, PROGRAM, admin_login, eventually, machines

import loomsplit as ls

OLD = Path(os.environ.get("LOOMSPLIT_010", ""))
X, FACTOR, MODULUS, TRIPS = np.arange(1, 20_001), 48271, 2**31 - 1, 30_000
SUBMIT = f"""
import numpy as np, loomsplit as ls
x = np.arange(1, 20_001)
graph = ls.trace(lambda x: dict(y=ls.fori_loop(0, {TRIPS}, lambda i, x: x * {FACTOR} % {MODULUS}, x)), x=x)
print(*(ls.connect().submit(graph, dict(x=x + k)).id for k in range(4)))
"""


def assert_right(job, x):
    assert np.array_equal(job.result(timeout=120)["y"], x * pow(FACTOR, TRIPS, MODULUS) % MODULUS)


def test_a_run_uses_up_no_attempts_while_the_store_is_down(tmp_path):
    graph = ls.trace(lambda x: {"y": ls.fori_loop(0, TRIPS, lambda _, x: x * FACTOR % MODULUS, x)}, x=X)
    with machines(tmp_path, 1, workers=1, storage=1) as everyone:
        coordinator, _, store = everyone
        for machine in everyone:
            machine.start()
        eventually(lambda: coordinator.health()["workers"])
        job = ls.connect(**admin_login(tmp_path, f"{coordinator.host}:{API_PORT}")).submit(graph, {"x": X})
        eventually(lambda: job.status().get("loops"))
        store.kill()
        attempts = eventually(lambda: job.status()["failures"], 120)[0]["attempt"]
        time.sleep(3)
        assert job.status()["attempts"] == attempts
        assert job.status()["queue"]["reason"] == "the store is unavailable"
        store.start()
        assert_right(job, X)


@pytest.mark.skipif("LOOMSPLIT_010" not in os.environ, reason="it needs LOOMSPLIT_010=a built checkout of 0.1.0")
@pytest.mark.timeout(600)
@pytest.mark.parametrize("order", ["all together", "workers, stores, coordinators", "workers, coordinators, stores"])
def test_accepted_runs_outlast_an_upgrade_from_the_first_build(tmp_path, order):
    old_program = OLD / "build/release/loomsplit"
    with machines(tmp_path, 3, workers=1, storage=3, program=old_program) as everyone:
        groups = {"coordinators": everyone[:3], "workers": everyone[3:4], "stores": everyone[4:]}
        admin = admin_login(tmp_path, *(f"{machine.host}:{API_PORT}" for machine in everyone[:3]))
        for machine in everyone:
            machine.start(old_program)
        eventually(lambda: all(machine.health()["workers"] for machine in everyone[:3]))
        variables = {f"LOOMSPLIT_{name.upper()}": str(value) for name, value in admin.items()}
        ids = subprocess.check_output([OLD / ".venv/bin/python", "-c", SUBMIT], env=variables, cwd=OLD, text=True)
        if order == "all together":
            for machine in groups["workers"] + groups["coordinators"] + groups["stores"]:
                machine.stop()
            for machine in everyone:
                machine.start(PROGRAM)
        else:
            for step, group in enumerate(order.split(", ")):
                time.sleep(120 if step == 2 else 0)  # Long enough for 30 attempts to fail.
                for machine in groups[group]:
                    machine.stop()
                    machine.start(PROGRAM)
        eventually(lambda: all(machine.health()["workers"] for machine in everyone[:3]))
        for k, run in enumerate(ids.split()):
            assert_right(ls.connect(**admin).run(run), X + k)
