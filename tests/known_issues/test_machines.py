"""Restarting machines."""

import contextlib

import numpy as np
import requests
from issue_support import known_issue, reach
from launch_support import API_PORT, PROGRAM, admin_login, kill, machines
from test_launch_majorities import begin
from testbed import run, wait_until

import loomsplit as ls


def health(machine):
    """Empty unless the coordinator serves."""
    with contextlib.suppress(requests.RequestException):
        return machine.health()
    return {}


def login(root, coordinators):
    return admin_login(root, *(f"{machine.host}:{API_PORT}" for machine in coordinators))


def start(everyone, program=PROGRAM):
    for machine in everyone:
        machine.start(program)


@known_issue
def test_lone_coordinator_serves_a_rolled_back_disk(tmp_path):
    """The machine's folder is on that disk too."""
    with machines(tmp_path, 1) as (coordinator,):
        coordinator.start()
        reach(lambda: health(coordinator))
        coordinator.copy_disk()
        coordinator.put("acknowledged")
        coordinator.put_old_disk_back()
        (coordinator.folder / "node.revision").unlink()
        coordinator.start()
        assert not wait_until(lambda: health(coordinator), 60) or coordinator.has("acknowledged")


@known_issue
def test_health_is_ok_on_a_recovered_coordinator_alone(tmp_path):
    with machines(tmp_path, 3) as everyone:
        start(everyone)
        reach(lambda: all(map(health, everyone)))
        for machine in everyone:
            machine.kill()
        survivor, takes_uploads = everyone[0], False
        run(PROGRAM, "recover", "--config", survivor.folder / "node.toml")
        survivor.start()
        is_healthy = bool(wait_until(lambda: health(survivor), 60))  # It may no longer be when the upload gives up.
        with contextlib.suppress(ls.Unavailable):
            takes_uploads = bool(ls.connect(**login(tmp_path, [survivor])).upload(np.arange(20_000.0)))
        assert is_healthy == takes_uploads


@known_issue
def test_stopped_coordinator_waits_for_its_trustee_though_the_third_has_run_throughout(tmp_path):
    with machines(tmp_path, 3) as everyone:
        a, trustee, _ = begin(everyone)
        a.stop()
        trustee.kill()
        a.start()
        assert not wait_until(lambda: a.said("2 of 3 coordinators answer"), 60)


@known_issue
def test_five_coordinators_wait_after_a_restart_with_two_empty_disks(tmp_path):
    with machines(tmp_path, 5) as everyone:
        begin(everyone)[0].put("confirmed")
        kill(*everyone)
        for machine in everyone[3:]:
            machine.empty_disk()
        start(everyone)
        assert not wait_until(lambda: everyone[0].said("has the newest data"), 60)
