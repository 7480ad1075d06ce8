"""`loomsplit init`, `add-machine` and `node`."""

import re
import signal
import socket
import subprocess
import time

import psutil
import pytest
import requests
from launch_support import API_PORT, ETCD_PORT, PROGRAM, Machine, admin_login, alive, eventually, http, machines
from launch_support import paused, run_program
from testbed import isolated, why_no_namespaces

import loomsplit as ls

WORKERS_PORT = 7071


def test_machines_join_and_leave(tmp_path):
    with machines(tmp_path, 1, workers=1) as group:
        coordinator, first = group
        coordinator.start()
        first.start()
        eventually(lambda: coordinator.health()["workers"] == 2)

        assert run_program("add-machine", tmp_path, "pool", "--shared").returncode == 0
        for name in ("job-1", "job-2"):
            group.append(Machine(tmp_path, "pool", "--name", name, "--workers", "1", "--worker-port", "0"))
            group[-1].start()
        eventually(lambda: coordinator.health()["workers"] == 4)

        workers = first.children()
        first.stop()
        assert not alive(workers)
        eventually(lambda: coordinator.health()["workers"] == 2)


def test_the_api_needs_a_token_and_etcd_a_coordinators_certificate(tmp_path):
    with machines(tmp_path, 1, 1) as (coordinator, worker), machines(tmp_path / "other", 1) as (stranger,):
        coordinator.start()
        eventually(coordinator.health)
        ca, url = tmp_path / "ca.pem", f"https://{coordinator.host}:{API_PORT}/v1/workers"
        token = (tmp_path / "admin" / "token").read_text().strip()
        assert http("GET", url, verify=ca).status_code == 401
        assert http("GET", url, verify=ca, headers={"Authorization": f"Bearer {token}"}).status_code == 200

        assert coordinator.etcd("kv/range", key="AA==")
        for other in (stranger, worker):
            with pytest.raises(requests.ConnectionError):
                coordinator.etcd("kv/range", identity=other.folder, key="AA==")
        with pytest.raises(requests.ConnectionError):
            http("POST", f"https://{coordinator.host}:{ETCD_PORT}/v3/kv/range", json={"key": "AA=="}, verify=ca)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_workers_follow_a_new_scheduler(tmp_path, fault):
    with machines(tmp_path, 3, workers=1) as group:
        for machine in group:
            machine.start()
        eventually(lambda: group[0].health()["workers"] == 2)
        old = eventually(lambda: [machine for machine in group[:3] if machine.health()["elected"]])[0]
        old.send(fault)
        other = next(machine for machine in group if machine is not old)
        eventually(lambda: (health := other.health())["scheduler"] != old.host and health["workers"] == 2)


def test_a_machine_has_one_link_and_is_lost_while_its_supervisor_is_paused(tmp_path, job):
    def connections(process):
        return [each for each in process.connections() if each.raddr == (coordinator.host, WORKERS_PORT)]

    with machines(tmp_path, 1, workers=1) as (coordinator, worker):
        client = ls.connect(**admin_login(tmp_path, f"{coordinator.host}:{API_PORT}"))
        worker.flags = "--workers", "3"
        coordinator.start(), worker.start()
        eventually(lambda: coordinator.health()["workers"] == 3)
        supervisor = psutil.Process(worker.process.pid)
        eventually(lambda: len(connections(supervisor)) == 2)
        assert not any(map(connections, worker.children()))
        run = client.submit(job.graph, job.endless, workers=2)
        eventually(lambda: run.status()["attempts"])
        with paused([supervisor]):
            eventually(lambda: coordinator.health()["workers"] == 0)
        eventually(lambda: coordinator.health()["workers"] == 3 and run.report()["workers"])


def test_a_second_machine_of_one_name_waits_until_the_first_has_gone(tmp_path, job):
    with machines(tmp_path, 1, workers=1) as group:
        coordinator, first = group
        group.append(second := Machine(tmp_path, first.host, "--dir", tmp_path / "second", "--worker-port", "0"))
        client = ls.connect(**admin_login(tmp_path, f"{coordinator.host}:{API_PORT}"))
        coordinator.start(), first.start()
        eventually(lambda: coordinator.health()["workers"] == 2)
        run = client.submit(job.graph, job.endless, workers=2)
        eventually(lambda: run.status()["attempts"])
        second.start()
        assert "name" in eventually(lambda: coordinator.health()["warnings"])[0]
        assert not run.status()["failures"]
        first.kill()
        own = {child.pid for child in second.children()}
        eventually(lambda: {worker["pid"] for worker in client.workers()} == own)
        assert not coordinator.health()["warnings"]


def test_a_waiting_namesake_takes_no_name_at_an_election(tmp_path):
    with machines(tmp_path, 1, workers=1) as group:
        coordinator, first = group
        coordinator.start(), first.start()
        eventually(lambda: coordinator.health()["workers"] == 2)
        group.append(second := Machine(tmp_path, first.host, "--dir", tmp_path / "second", "--worker-port", "0"))
        second.start()
        own = {child.pid for child in first.children()}
        # Until a worker has been told so, it is a newcomer like any other.
        for log in (tmp_path / f"second/logs/worker-{index}.log" for index in range(2)):
            eventually(lambda: log.exists() and "another machine has this name" in log.read_text())
        for _ in range(8):
            coordinator.stop(), coordinator.start()
            eventually(lambda: (health := coordinator.health())["warnings"] and health["workers"] == 2)
            client = ls.connect(**admin_login(tmp_path, f"{coordinator.host}:{API_PORT}"))
            assert {worker["pid"] for worker in client.workers()} <= own


def test_a_larger_machine_of_one_name_waits_whole_though_it_shares_the_folder(tmp_path):
    with machines(tmp_path, 1) as group:
        assert run_program("add-machine", tmp_path, "pool", "--shared").returncode == 0
        flags = "--name", "twin", "--worker-port", "0", "--workers"
        group += [Machine(tmp_path, "pool", *flags, count) for count in ("1", "3")]
        coordinator, first, second = group
        coordinator.start(), first.start()
        eventually(lambda: coordinator.health()["workers"] == 1)
        second.start()
        for _ in range(30):
            assert "name" in eventually(lambda: coordinator.health()["warnings"])[0]
            assert coordinator.health()["workers"] == 1
            time.sleep(0.1)
        first.kill()
        eventually(lambda: coordinator.health()["workers"] == 3)


def test_a_machines_folder_serves_under_no_other_name(tmp_path):
    with machines(tmp_path, 1, workers=1) as (coordinator, worker):
        done = run_program("node", "--config", worker.folder / "node.toml", "--name", "another")
        assert done.returncode == 1 and "can't serve as another" in done.stderr

        coordinator.start(), worker.start()
        eventually(lambda: coordinator.health()["workers"] == 2)
        text = (worker.data / "running.toml").read_text()
        for key, value in {"name": "'another'", "count": 1, "first_port": 0}.items():
            text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text, count=1)
        (tmp_path / "renamed.toml").write_text(text)
        model = worker.children()[0]
        with open(f"/proc/{model.pid}/fd/0", "r+b") as scoreboard:
            unchecked = subprocess.Popen([PROGRAM, *model.cmdline()[1:3], tmp_path / "renamed.toml"], stdin=scoreboard)
        try:
            eventually(lambda: "gave another name" in (coordinator.data / "logs/coordinator.log").read_text())
            assert coordinator.health()["workers"] == 2
        finally:
            unchecked.kill()
            unchecked.wait()


def test_an_empty_disk_begins_no_cluster_if_that_cant_be_noted(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    with machines(tmp_path, 1) as (machine,):
        shell = 'ip link set lo up && mount --bind -o ro "$1" "$1" && exec "$0" node --config "$1/node.toml" --dir "$2"'
        command = isolated("sh", "-c", shell, PROGRAM, machine.folder, tmp_path / "data")
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert done.returncode != 0 and "node.started can't be written" in done.stderr


def test_a_taken_port_is_named(tmp_path):
    with machines(tmp_path, 1) as (coordinator,), socket.create_server((coordinator.host, ETCD_PORT)):
        done = run_program("node", "--config", coordinator.folder / "node.toml")
        assert done.returncode == 1
        assert f"can't listen on {coordinator.host}:{ETCD_PORT}" in done.stderr


def test_another_coordinators_disk_is_refused(tmp_path):
    with machines(tmp_path, 3) as (a, b, _):
        a.start()
        eventually((a.data / "etcd" / "standing.json").exists)
        a.kill()
        done = run_program("node", "--config", b.folder / "node.toml", "--dir", a.data)
        assert done.returncode == 1
        assert f"holds the data of the coordinator {a.host}" in done.stderr
