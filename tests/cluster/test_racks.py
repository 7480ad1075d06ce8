"""Machines that name their racks, with real processes."""

import signal
import tomllib

import numpy as np
import pytest
from launch_support import API_PORT, Machine, admin_login, eventually, kill, machines, run_program, start

import loomsplit as ls

LENGTH = 2**23


def count(trips):
    return ls.sum(ls.fori_loop(0, trips, lambda _, x: ls.roll(x, 1) + 1, ls.arange(LENGTH), name="steps"))


def test_a_run_that_loses_a_rack_restarts_from_its_last_quick_checkpoint(tmp_path):
    with machines(tmp_path, 1) as group:
        login = admin_login(tmp_path, f"{group[0].host}:{API_PORT}")
        racks = {f"{group[0].host}{number}": rack for number, rack in enumerate("aabbccdd")}
        for host, rack in racks.items():
            in_file, as_flag = ([], ["--rack", rack]) if rack == "a" else (["--rack", rack], [])
            assert run_program("add-machine", tmp_path, host, "--workers-per-machine", 1, *in_file).returncode == 0
            group.append(Machine(tmp_path, host, "--worker-memory", "1GB", *as_flag))
        start(*group)
        eventually(lambda: group[0].health()["workers"] == len(racks))
        cluster = ls.connect(**login)
        assert {worker["host"]: worker["rack"] for worker in cluster.workers()} == racks

        run = cluster.submit(ls.trace(count, trips=0), {"trips": 2**62}, workers=len(racks), checkpoint_every=0.2)
        (last,) = eventually(lambda: [each for each in run.status()["checkpoints"][-1:] if not each["durable"]])
        lost = [machine for machine in group if racks.get(machine.host) == "b"]
        for machine in lost:
            machine.send(signal.SIGSTOP)
        kill(*lost)

        def has_gone_on():
            status = run.status()
            return status["workers"] == 6 and status["checkpoints"][-1]["attempt"] == status["attempts"] and status

        status = eventually(has_gone_on)
        assert status["resumed_from"][0]["iteration"] >= last["iteration"] and not status["checkpoints_given_up"]
        run.cancel()
        state = run.state("steps")
        assert np.array_equal(state.value, np.roll(np.arange(LENGTH), state.iteration) + state.iteration)


def test_init_puts_machines_in_their_racks(tmp_path):
    done = run_program("init", tmp_path, "--coordinators", "127.0.0.1", "--workers", "w1,w2,w3,w4",
                       "--rack", "a=w1,w3", "--rack", "b=w2")
    assert done.returncode == 0, done.stderr
    files = [tomllib.loads((tmp_path / f"machines/w{number}/node.toml").read_text()) for number in (1, 2, 3, 4)]
    assert [file.get("rack") for file in files] == ["a", "b", "a", None]


@pytest.mark.parametrize("racks, cause", [
    (["a"], "RACK=HOST"), (["a=w9"], "isn't among"), (["a=w1", "b=w1"], "twice"), (["a b=w1"], "a rack's name")])
def test_init_refuses_a_wrong_rack_and_writes_nothing(tmp_path, racks, cause):
    flags = [f"--rack={rack}" for rack in racks]
    done = run_program("init", tmp_path, "--coordinators", "127.0.0.1", "--workers", "w1", *flags)
    assert done.returncode != 0 and cause in done.stderr and not list(tmp_path.iterdir())
