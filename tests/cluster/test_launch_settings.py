"""Coordinators whose node.toml differ, as after one was replaced from `init`'s folder."""

import hashlib
import re
import time

import numpy as np
from launch_support import API_PORT, admin_login, eventually, http, machines, paused, start
from test_launch_majorities import begin

import loomsplit as ls


def coordinator_of(machine):
    (process,) = (child for child in machine.children() if "coordinator" in child.cmdline())
    return process


def test_a_coordinator_with_old_settings_erases_nothing_early_and_lets_no_old_token_in(tmp_path):
    with machines(tmp_path, 3, workers=1) as (old, *edited, worker):
        for machine in old, *edited:
            file = machine.folder / "node.toml"
            text = file.read_text().replace("[policy]", f"[policy]\nretention = {1 if machine is old else 86400}")
            digest = hashlib.sha256(b"old token").hexdigest()
            file.write_text(re.sub("(admin_token_hash = ).*", rf'\1"{digest}"', text) if machine is old else text)
        start(old, *edited, worker)
        eventually(lambda: sum("differ in" in each for each in old.health()["warnings"]) == 2)
        reply = http("GET", f"https://{old.host}:{API_PORT}/v1/users", 60, verify=tmp_path / "ca.pem",
                     headers={"Authorization": "Bearer old token"})
        assert reply.status_code == 503 and "admin_token_hash" in reply.text

        client = ls.connect(**admin_login(tmp_path, f"{edited[0].host}:{API_PORT}"))
        run = client.submit(ls.trace(lambda x: {"y": x + 1}, x=1.0), {"x": np.float64(1)})
        run.result(120)
        with paused([coordinator_of(machine) for machine in edited]):
            eventually(lambda: old.health()["scheduler"] == old.host)
            time.sleep(5)
        assert client.run(run.id).result(120)["y"] == 2


def test_a_shorter_retention_takes_effect_after_restarts_one_at_a_time(tmp_path):
    with machines(tmp_path, 3, workers=1) as (*group, worker):
        for machine in begin(group):
            file = machine.folder / "node.toml"
            file.write_text(file.read_text().replace("[policy]", "[policy]\nretention = 1"))
            eventually(machine.health)
            machine.stop()
            eventually(group[group.index(machine) - 1].health)
            machine.start()
            machine.put("again")
        worker.start()
        client = ls.connect(**admin_login(tmp_path, f"{group[0].host}:{API_PORT}"))
        client.submit(ls.trace(lambda x: {"y": x + 1}, x=1.0), {"x": np.float64(1)})
        eventually(lambda: client.runs() == [])


def test_a_coordinator_that_joins_anew_keeps_its_settings(tmp_path):
    with machines(tmp_path, 3) as group:
        replaced, *_ = begin(group)
        replaced.empty_disk()
        replaced.start()
        replaced.put("again")
        eventually(lambda: not any("differ in" in str(machine.health()) for machine in group), 20)
        assert ls.connect(**admin_login(tmp_path, f"{replaced.host}:{API_PORT}")).runs() == []


def test_a_voter_that_only_one_configuration_names_is_not_adopted(tmp_path):
    with machines(tmp_path, 3) as group:
        a, b, _ = begin(group)
        b.stop()
        with open(b.folder / "node.toml", "a") as file:
            file.write(f'\n[voter]\nname = "phantom"\nhost = "{b.host}0"\n')
        mark = b.marks()[b.host]
        b.start()
        eventually(lambda: a.marks().get(b.host, 0) > mark + 3)
        assert "phantom" not in (a.data / "etcd/standing.json").read_text()
