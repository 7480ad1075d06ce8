"""A plain request that its client gave up on during an outage doesn't undo what the client did afterwards."""

import signal

import pytest
import requests

import loomsplit as ls
from launch_support import API_PORT, admin_login, eventually, machines


@pytest.fixture
def coordinators(tmp_path):
    with machines(tmp_path / "cluster", coordinators=3) as everyone:
        for machine in everyone:
            machine.start()
        for machine in everyone:
            eventually(machine.health)
        scheduler = everyone[0].health()["scheduler"]
        yield sorted(everyone, key=lambda machine: machine.host != scheduler)


def login_at(machine):
    return admin_login(machine.folder.parent.parent, f"{machine.host}:{API_PORT}")


def give_up_on(machine, method, path, body):
    login = login_at(machine)
    with requests.Session() as session, pytest.raises(requests.ReadTimeout):
        session.trust_env = False
        headers = {"Authorization": f"Bearer {login['token']}"}
        session.request(method, login["url"] + path, json=body, headers=headers, verify=login["ca"], timeout=(30, 0.5))


def await_end_of(machine, route):
    """Gives the status with which the first such request ended."""
    log = machine.data / "logs" / "coordinator.log"
    return int(eventually(lambda: log.read_text().partition(f'route="{route}" status=')[2][:3]))


def test_a_write_that_waited_for_a_majority_is_dropped(coordinators):
    *paused, asked = coordinators
    for machine in paused:
        machine.send(signal.SIGSTOP)
    give_up_on(asked, "PUT", "/v1/users/late", {"token_hash": "ab" * 32})
    for machine in paused:
        machine.send(signal.SIGCONT)

    assert await_end_of(asked, "PUT /v1/users/{name}") == 503
    ls.connect(**login_at(asked)).add_user("late")  # The name is still free.


def test_a_call_that_waited_for_an_election_is_dropped(coordinators):
    scheduler, _, asked = coordinators
    scheduler.kill()
    give_up_on(asked, "PUT", "/v1/users/late/limits", {"max_queued": 7})

    assert await_end_of(asked, "PUT /v1/users/{name}/limits") == 503
    assert ls.connect(**login_at(asked)).limits("late")["max_queued"] != 7
