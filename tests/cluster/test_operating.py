"""The procedures of docs/operators/maintenance.md, step by step, with results stored and a run in progress."""

import json
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from launch_support import API_PORT, Machine, admin_login, eventually, http, machines, program_of_another_build
from launch_support import paused, run_program
from operating_support import back_up, restore, site_in_use

import loomsplit as ls

TOKEN_HASH = re.compile("admin_token_hash.*")


@pytest.mark.parametrize("coordinators, keep_the_others_etcd", [(1, False), (3, False), (3, True)])
def test_a_backup_can_be_restored_twice_and_no_id_is_used_again(tmp_path, coordinators, keep_the_others_etcd):
    with site_in_use(tmp_path, coordinators) as site:
        site.start_long_run()
        back_up(site)
        in_backup, lost = dict(site.trips), set()
        for _ in range(2):
            site.assert_nothing_is_lost()
            lost |= site.trips.keys() - in_backup.keys()
            restore(site, keep_the_others_etcd)
            with pytest.raises(ls.Denied):
                site.user().runs()
            site.command("user", "confirm", "ada")
            site.trips = dict(in_backup)
        site.assert_nothing_is_lost()
        assert len(lost) == 2
        for run in lost:
            with pytest.raises(ls.NotFound):
                site.user().run(run).status()


def test_a_restore_brings_back_no_token_and_no_admins_rights(tmp_path):
    def client(token):
        return ls.connect(**{**site.admin, "token": token})

    with site_in_use(tmp_path, coordinators=1, storage=0) as site:
        admin = ls.connect(**site.admin)
        removed, deputy = admin.add_user("removed"), admin.add_user("deputy", admin=True)
        site.start_long_run()
        back_up(site)
        admin.remove_user("removed")
        leaked = site.token
        admin.add_user("ada", replace=True)
        restore(site, keep_the_others_etcd=False)
        assert site.command("user", "list").count("suspended") == 3
        with pytest.raises(ls.Denied, match="confirm"):
            client(deputy).confirm_user("deputy", admin=True)

        site.token = admin.add_user("ada", replace=True)
        site.assert_nothing_is_lost()
        for token in removed, leaked:
            with pytest.raises(ls.Denied):
                client(token).runs()
        admin.confirm_user("deputy")
        assert not list(client(deputy).runs())
        with pytest.raises(ls.Denied):
            client(deputy).add_user("friend")
        with pytest.raises(ls.Invalid, match="isn't suspended"):
            admin.confirm_user("deputy", admin=True)
        with pytest.raises(ls.NotFound):
            admin.confirm_user("nobody")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act for another user")
def test_recovery_leaves_no_file_that_the_service_cannot_read(tmp_path):
    with site_in_use(tmp_path, coordinators=1, storage=0) as site:
        site.stop()
        (coordinator,) = site.coordinators
        shutil.chown(coordinator.data / "etcd/data", "nobody")
        done = run_program("recover", "--config", coordinator.folder / "node.toml")
        assert done.returncode == 1 and "run this as that user" in done.stderr


@pytest.fixture(scope="module")
def another_build(tmp_path_factory):
    with ls.LocalCluster(workers=1) as cluster:
        return program_of_another_build(cluster.health()["build"], tmp_path_factory.mktemp("old"))


def test_an_upgraded_coordinator_costs_the_others_runs_no_attempt(tmp_path, another_build):
    def step(_, x):
        ls.save("x", x)
        return x + 1

    with machines(tmp_path, 3, workers=1) as (upgraded, *others):
        for machine in others:
            machine.start(another_build)
        upgraded.start()
        eventually(lambda: others[0].health()["workers"] == 2)
        cluster, x = ls.connect(**admin_login(tmp_path, f"{others[0].host}:{API_PORT}")), np.arange(20_000.0)
        graph = ls.trace(lambda x: {"y": ls.fori_loop(0, 10, step, x)}, x=x)
        end = time.monotonic() + 5
        while time.monotonic() < end:
            x += 10
            status = cluster.submit(graph, {"x": x}).wait(60)
            assert status["state"] == "succeeded"
            assert not [each for each in status["failures"] if "no storage node confirmed" in each["cause"]]


def test_an_upgraded_coordinator_leaves_the_place_to_a_majority_of_which_one_is_away(tmp_path, another_build):
    with machines(tmp_path, 3) as (upgraded, staying, away):
        staying.start(another_build), away.start(another_build), upgraded.start()
        eventually(lambda: staying.health() and away.health())
        eventually(lambda: upgraded.marks().get(away.host))
        away.stop()
        upgraded.stop(), upgraded.start()
        staying.put("both are back")
        eventually(staying.health)
        time.sleep(10)  # News of the absent one holds for so long.
        with paused([child for child in staying.children() if "coordinator" in child.cmdline()]):
            time.sleep(6)
        assert "elected as the scheduler" not in (upgraded.data / "logs/coordinator.log").read_text()
        assert eventually(staying.health)["scheduler"] == staying.host


def test_the_build_of_most_coordinators_takes_runs_and_the_other_says_that_it_does_not(tmp_path, another_build):
    """LOOMSPLIT_OLD_BIN may name the program of an earlier release."""
    old_program = os.environ.get("LOOMSPLIT_OLD_BIN", another_build)
    with machines(tmp_path, 3, program=old_program) as group:
        for machine in group:
            machine.start(old_program)
        scheduler = eventually(group[0].health)["scheduler"]
        first, second, last = sorted(group, key=lambda machine: machine.host == scheduler)

        def health_of(machine):
            url = f"https://{machine.host}:{API_PORT}/v1/health"
            return http("GET", url, timeout=30, verify=machine.folder / "ca.pem").json()

        first.stop(), first.start()
        eventually(lambda: "has another build" in health_of(first).get("error", {}).get("message", ""))
        assert eventually(last.health)["scheduler"] == scheduler
        second.stop(), second.start()
        assert eventually(second.health)["warnings"].count(f"the coordinator {last.host} has another build") == 1
        eventually(lambda: not health_of(last)["ok"])

        x = np.ones(100_000)
        login = admin_login(tmp_path, *(f"{machine.host}:{API_PORT}" for machine in group))
        graph = ls.trace(lambda x: {"y": x}, x=x)
        with ThreadPoolExecutor() as pool:  # Each client starts at a coordinator of its choice.
            runs = pool.map(lambda n: ls.connect(**login).submit(graph, {"x": x + n}), range(8))
        assert len({run.id for run in runs}) == 8


@pytest.mark.parametrize("all_at_once", [True, False])
def test_an_upgrade(tmp_path, all_at_once, another_build):
    """The .deb restarts each machine as it is installed, so machines may also change one by one."""
    with site_in_use(tmp_path, program=another_build) as site:
        site.start_long_run()
        if all_at_once:
            site.stop()
            site.start()
        else:
            for machine in site.everyone:
                machine.stop()
                machine.start()
        site.assert_nothing_is_lost()
        assert site.coordinators[0].health()["build"] in site.command("health")

        # The old certificates still tell coordinators from workers.
        config = site.coordinators[0].folder / "node.toml"
        site.command("hold-store", "--config", config)
        done = run_program("hold-store", "--config", shutil.copy(config, site.workers[0].folder / "borrowed.toml"))
        assert done.returncode == 1 and "only a coordinator" in done.stderr


def test_a_worker_machine_is_replaced(tmp_path):
    with site_in_use(tmp_path, coordinators=1, storage=0) as site:
        (old,) = site.workers
        site.start_long_run()
        new = Machine(tmp_path, old.host + "0")
        site.command("add-machine", tmp_path, new.host, "--workers-per-machine", 2)
        site.everyone.append(new)
        new.start()
        site.command("drain", old.host)

        def states():
            return {each["state"] for each in json.loads(site.command("workers", "--json")) if each["host"] == old.host}

        eventually(lambda: states() == {"drained"})
        old.stop()
        site.assert_nothing_is_lost()


def test_coordinators_and_storage_nodes_are_replaced_in_turn(tmp_path):
    """In the end no disk of the first ones is left, so all that is read has been repaired."""
    with site_in_use(tmp_path) as site:
        for machine in site.storage + site.coordinators:
            site.start_long_run()
            machine.stop()
            done = run_program("await-repair", "--config", site.coordinators[0].folder / "node.toml", "--timeout", 0)
            assert done.returncode == 1 and machine.host in done.stderr
            shutil.rmtree(machine.data)
            (machine.folder / "node.started").unlink(missing_ok=True)
            machine.start()
            site.await_repair()
        site.assert_nothing_is_lost()


def test_the_keys_are_changed(tmp_path):
    with site_in_use(tmp_path / "old", workers=2) as site:
        site.start_long_run()
        site.stop()
        expelled = site.workers.pop()
        roles = {"--coordinators": site.coordinators, "--workers": site.workers, "--storage": site.storage}
        site.command("init", tmp_path / "new", *(f"{f}={','.join(m.host for m in ms)}" for f, ms in roles.items()))
        site.root = tmp_path / "new"
        for machine in site.coordinators + site.workers + site.storage:
            for name in ("ca.pem", "certificate.pem", "key.pem", "secret"):
                shutil.copy(site.root / "machines" / machine.host / name, machine.folder)
        for machine in site.coordinators:
            old, new = machine.folder / "node.toml", site.root / "machines" / machine.host / "node.toml"
            old.write_text(TOKEN_HASH.sub(TOKEN_HASH.search(new.read_text())[0], old.read_text()))
        expelled.start()
        site.start()
        site.assert_nothing_is_lost()
        eventually(lambda: any("other credentials" in log.read_text() for log in expelled.data.glob("logs/worker-*")))
        assert site.workers[0].host in (listed := site.command("workers")) and expelled.host not in listed


def test_a_hold_takes_new_chunks_until_the_slowest_stop_has_ended(tmp_path):
    """The operator has two minutes to begin it, and the coordinator's records grow until its end."""
    service = (Path(__file__).parents[2] / "deploy/loomsplit.service").read_text()
    with machines(tmp_path, 1) as (only,):
        only.start()
        eventually(only.health)
        assert run_program("hold-store", "--config", only.folder / "node.toml").returncode == 0
        takes_new_for = int((only.data / "store/HOLD").read_text().split()[-1])
    assert takes_new_for >= 120 + int(re.search(r"TimeoutStopSec=(\d+)", service)[1])
