"""Recoveries that are abandoned or compete, and disks that know less than the store."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import zlib
from unittest import mock

import numpy as np
import psutil
import pytest
from launch_support import (
    API_PORT,
    admin_login,
    encode,
    eventually,
    http,
    kill,
    machines,
    mounted,
    paused,
    run_program,
    start,
)
from operating_support import site_in_use
from testbed import wrong_clock

import loomsplit as ls
from tests.faults.damage import FILES, SECTOR_BYTES

ETCD = shutil.which("etcd")


def tool(name, machine):
    return run_program(name, "--config", machine.folder / "node.toml")


def recover(machine):
    done = tool("recover", machine)
    assert done.returncode == 0, done.stderr


def etcd_of(machine):
    return [child for child in machine.children() if child.name() == "etcd"]


def says_nothing_is_collected(cause, *group):
    logs = "".join((machine.data / "logs/coordinator.log").read_text() for machine in group)
    return f"nothing is collected: {cause}" in logs


def wait_for_ticks(machine, count):
    mark = eventually(lambda: machine.marks().get(machine.host))
    eventually(lambda: machine.marks()[machine.host] >= mark + count)


def clock_off_by(offset):
    return mock.patch.dict(os.environ, wrong_clock(offset), FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")


@pytest.fixture
def cluster(tmp_path):
    with machines(tmp_path, 3) as group:
        start(*group)
        for machine in group:
            machine.put("first")
        assert all(machine.has("first") for machine in group)  # So any disk can be recovered from.
        yield group


@pytest.mark.parametrize("coordinators", [1, 3])
def test_no_cluster_begins_over_a_store_that_is_silent_or_holds_data(tmp_path, coordinators):
    with site_in_use(tmp_path, coordinators, voter=0) as site:
        site.await_repair()
        site.stop()
        (node,) = site.storage
        for machine in site.coordinators:
            machine.data.rename(machine.folder / "copy")
            (machine.folder / "node.started").unlink()
        start(*site.coordinators)
        eventually(lambda: any(each.said("once all storage nodes answer") for each in site.coordinators))
        node.start()
        eventually(lambda: any(each.said(f"{node.host} holds data") for each in site.coordinators))
        assert not any(list(machine.data.rglob("*.wal")) for machine in site.coordinators)
        for machine in site.coordinators:
            machine.put_old_disk_back()
        start(*site.coordinators, *site.workers)
        site.assert_nothing_is_lost()


@pytest.mark.parametrize("how", ["recovered", "resumed"])
def test_an_abandoned_recovery_yields_to_later_work(cluster, how):
    a, b, c = cluster
    kill(*cluster if how == "recovered" else [a])
    recover(a)
    if how == "recovered":
        recover(b)
        start(b, c)
        eventually(lambda: c.said("votes again"))
    wait_for_ticks(b, 5)
    b.put("later")
    kill(b, c)
    start(b, c, a)
    assert all(machine.has("later") for machine in cluster)
    eventually(lambda: f"{a.host} had other records" in "".join(b.health()["warnings"]))


def test_a_recovery_yields_to_those_started_without_it_though_its_clock_was_fast(tmp_path):
    with machines(tmp_path, 3, voter=1) as group:
        a, b, *rest = group
        start(*group)
        for machine in group:
            machine.put("first")
            wait_for_ticks(machine, 1)
        kill(*group)
        with clock_off_by("+1h"):
            recover(a)
        start(b, *rest)
        b.put("later")
        for machine in b, *rest:
            wait_for_ticks(machine, 2)
        kill(*group)
        with clock_off_by("+2h"):  # That hour has passed.
            start(*group)
        eventually(lambda: any(machine.said("votes again") for machine in group))
        assert all(machine.has("later") for machine in group)


def test_an_operator_can_insist_on_a_recovery_after_a_fast_clock_was_set_right(tmp_path):
    with machines(tmp_path, 3) as (a, b, c):
        with clock_off_by("+1h"):
            a.start()
        start(b, c)
        a.put("first")
        wait_for_ticks(a, 2)
        a.kill()
        wait_for_ticks(b, 5)
        b.kill()
        c.empty_disk()
        recover(a)
        start(b, c, a)
        eventually(lambda: a.said("has other records"))
        a.stop()
        kill(b, c)
        recover(a)
        start(a, b, c)
        assert b.has("first")


def standing(machine):
    return json.loads((machine.data / "etcd/standing.json").read_text())


def test_a_disk_that_goes_back_to_a_recovery_before_its_start_does_not_repeat_it(cluster):
    a, b, c = cluster
    kill(*cluster)
    recover(a)
    a.copy_disk()
    start(b, c)
    eventually(lambda: b.said("votes again") and c.said("votes again"))
    b.put("later")
    assert all(machine.has("later") for machine in cluster)
    kill(*cluster)
    a.put_old_disk_back()
    (b.folder / "bin").mkdir()
    (b.folder / "bin/etcd").write_text(f'#!/bin/sh\n[ "$1" = --version ] || /bin/sleep 5\nexec {ETCD} "$@"\n')
    (b.folder / "bin/etcd").chmod(0o700)
    with pytest.MonkeyPatch.context() as patch:  # A recovery always yields to members that work already.
        patch.setenv("PATH", str(b.folder / "bin"), prepend=os.pathsep)
        start(b, c)
    a.start()
    assert all(machine.has("later") for machine in cluster)


def test_a_recovery_that_an_old_disk_repeats_alone_is_another_history(cluster):
    a, b, c = cluster
    kill(*cluster)
    recover(a)
    a.copy_disk()
    start(b, c)
    eventually(lambda: b.said("votes again") and c.said("votes again"))
    b.put("later")
    assert all(machine.has("later") for machine in cluster)
    kill(*cluster)
    a.put_old_disk_back()
    a.start()
    eventually(lambda: not standing(a)["recovering"])
    assert standing(a)["history"]["id"] != standing(b)["history"]["id"]
    start(b, c)
    eventually(lambda: a.said("votes again"))
    assert all(machine.has("later") for machine in cluster)


def test_a_start_is_on_the_disk_as_work_before_etcd_can_confirm_any(cluster):
    kill(*cluster)
    before = [standing(machine)["worked_mark"] for machine in cluster]
    folder = cluster[0].folder / "bin"
    folder.mkdir()
    (folder / "etcd").write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {ETCD} "$@"\n'
                                 f'touch {folder}/launched\nexit 1\n')
    (folder / "etcd").chmod(0o700)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(folder), prepend=os.pathsep)
        start(*cluster)
    eventually((folder / "launched").exists, pause=0.002)
    assert [standing(machine)["worked_mark"] for machine in cluster] != before


def test_a_recovery_forgets_where_the_disk_joined_a_log_that_it_may_have_given_up(cluster):
    a, b, c = cluster
    a.empty_disk()
    a.start()
    eventually(lambda: a.said("votes again"))
    kill(*cluster)
    assert standing(a)["joined_at"]["index"] > 0
    recover(a)
    a.start()
    eventually(lambda: not standing(a)["recovering"])
    assert standing(a)["joined_at"] == {"term": 0, "index": 0}


def test_a_recovery_that_has_run_alone_yields_to_those_that_worked_meanwhile(cluster):
    a, b, c = cluster
    a.kill()
    recover(a)
    wait_for_ticks(b, 5)
    b.put("later")
    kill(b, c)
    a.start()
    eventually(lambda: a.said("can now join"))
    start(b, c)
    eventually(lambda: a.said("votes again"))
    assert a.has("later")


def test_a_recovery_takes_no_change_and_collects_nothing_until_a_majority_has_joined(tmp_path, cluster):
    a, b, _ = cluster
    kill(*cluster)
    recover(a)
    a.start()
    assert "a majority of the coordinators" in "".join(eventually(a.health)["warnings"])
    login = admin_login(tmp_path, f"{a.host}:{API_PORT}")
    reply = http("PUT", login["url"] + "/v1/users/ada", timeout=30, verify=login["ca"], json={},
                 headers={"Authorization": f"Bearer {login['token']}"})
    assert reply.status_code == 503 and "a majority of the coordinators" in reply.text
    eventually(lambda: says_nothing_is_collected(f"the coordinator {a.host}", a))
    eventually(lambda: "a majority of the coordinators" in health_error(a), pause=1)
    b.start()
    assert ls.connect(**login).add_user("ada")
    eventually(lambda: not a.has(f"keeper/holds/{a.host}"))


def ask_api(root, machine, method, path, token=None, **options):
    login = admin_login(root, f"{machine.host}:{API_PORT}")
    return http(method, f"{login['url']}/v1/{path}", timeout=30, verify=login["ca"],
                headers={"Authorization": f"Bearer {token or login['token']}"}, **options)


def test_a_recovery_that_no_majority_has_joined_calls_no_token_wrong(tmp_path, cluster):
    """It can't tell others that are down from others that work beyond a cut."""
    a, b, c = cluster
    a.kill()
    recover(a)
    token = ls.connect(**admin_login(tmp_path, f"{b.host}:{API_PORT}")).add_user("ada")
    wait_for_ticks(b, 5)
    kill(b, c)
    a.start()
    eventually(lambda: ask_api(tmp_path, a, "GET", "runs").ok)
    assert ask_api(tmp_path, a, "GET", "runs", token).status_code == 503
    start(b, c)
    eventually(lambda: ask_api(tmp_path, a, "GET", "runs", token).ok)
    eventually(lambda: ask_api(tmp_path, a, "GET", "runs", "wrong").status_code == 401)


def close_its_way_out(machine):
    """As by a firewall: from its next start, its calls to the other coordinators are refused, and theirs arrive."""
    config = machine.folder / "node.toml"
    head, *entries = config.read_text().split("[[coordinators]]")
    entries = [entry if machine.host in entry else entry.replace("= 707", "= 2107") for entry in entries]
    config.write_text("[[coordinators]]".join([head, *entries]))


def test_a_recovery_that_hears_of_a_working_majority_takes_no_change_itself(tmp_path, cluster):
    a, b, c = cluster
    a.kill()
    recover(a)
    close_its_way_out(a)
    ls.connect(**admin_login(tmp_path, f"{b.host}:{API_PORT}")).add_user("ada")
    a.start()
    eventually(lambda: a.said("a recovery must first hear") or a.said("stopping etcd"))
    reply = eventually(lambda: [ask_api(tmp_path, a, "DELETE", "users/ada")])[0]
    assert reply.status_code == 503 and "recovery" in reply.text
    b.put("later")
    wait_for_ticks(b, 5)
    assert c.has("later") and not a.runs_etcd()


def test_a_recovery_that_has_begun_stops_for_later_records_that_can_only_call_it(cluster):
    a, b, c = cluster
    a.kill()
    recover(a)
    close_its_way_out(a)
    wait_for_ticks(b, 5)
    kill(b, c)
    a.start()
    eventually(lambda: a.said("can now join"))
    start(b, c)
    b.put("later")
    assert c.has("later") and not a.runs_etcd()


@pytest.mark.parametrize("hears_them", [True, False])
def test_a_recovery_with_a_fast_clock_yields_to_those_that_were_not_stopped_for_it(cluster, hears_them):
    recover_too_early_with_a_fast_clock(*cluster, hears_them)
    with clock_off_by("+2h"):  # That hour has passed.
        start(*cluster)
    eventually(lambda: any(machine.said("votes again") for machine in cluster))
    assert all(machine.has("later") for machine in cluster)


def test_a_recovery_yields_to_unheard_work_that_every_clock_calls_earlier(cluster):
    """As does a command with a fast clock beyond a cut, after a boot."""
    a, b, c = cluster
    wait_for_ticks(a, 2)
    a.kill()
    b.put("unheard")
    wait_for_ticks(b, 7)
    kill(b, c)
    with clock_off_by("+1h"):
        recover(a)
    with clock_off_by("+2h"):
        start(*cluster)
    eventually(lambda: any((machine.data / "etcd/differed").exists() for machine in cluster))
    assert all(machine.has("unheard") for machine in cluster)


def recover_beyond_a_cut_just_before_the_others_stop(a, b, c):
    """Their keepers stand still, so that the command needn't follow the stop within a second."""
    for machine in a, b, c:
        eventually(machine.health)
    wait_for_ticks(a, 2)
    config = (a.folder / "node.toml").read_text()
    with paused([psutil.Process(machine.process.pid) for machine in (b, c)]):
        a.kill()
        close_its_way_out(a)
        recover(a)
    b.put("after the command")
    kill(b, c)
    (a.folder / "node.toml").write_text(config)


def test_a_recovery_beyond_a_cut_yields_to_the_others_last_seconds(cluster):
    a, b, c = cluster
    recover_beyond_a_cut_just_before_the_others_stop(a, b, c)
    start(*cluster)
    eventually(lambda: any(machine.said("votes again") for machine in cluster))
    assert b.has("after the command")


def test_a_recovery_that_was_killed_and_repeated_yields_to_the_others_last_seconds(cluster):
    """The first command's entries stay in the log, with the terms and indices that the others have used too."""
    leader = cluster[0].etcd("maintenance/status")["leader"]
    a, b, c = sorted(cluster, key=lambda machine: machine.member_id() != leader)
    wait_for_ticks(a, 2)
    with paused([psutil.Process(machine.process.pid) for machine in (b, c)]):
        a.kill()
        b.put("last")
    kill(b, c)
    just_past_the_exchange = standing(a) | {"old": True}
    del just_past_the_exchange["checksum"], just_past_the_exchange["seal"]
    recover(a)
    (a.data / "etcd/standing.json").write_text(json.dumps(just_past_the_exchange))
    recover(a)
    start(*cluster)
    eventually(lambda: any(machine.said("votes again") for machine in cluster))
    assert b.has("last")


def test_only_a_second_command_gives_up_a_change_of_the_last_seconds(cluster):
    a, b, c = cluster
    recover_beyond_a_cut_just_before_the_others_stop(a, b, c)
    c.empty_disk()
    start(b, c, a)
    eventually(lambda: a.said("has other records") or b.said("votes again"))
    assert not b.said("votes again")
    a.stop()
    kill(b, c)
    recover(a)
    start(*cluster)
    eventually(lambda: b.said("votes again"))
    assert b.has("first") and (b.data / "etcd/differed").exists()


def recover_too_early_with_a_fast_clock(a, b, c, hears_them):
    wait_for_ticks(a, 2)
    a.kill()
    config = (a.folder / "node.toml").read_text()
    if not hears_them:
        close_its_way_out(a)
    with clock_off_by("+1h"):
        recover(a)
    (a.folder / "node.toml").write_text(config)
    b.put("later")
    wait_for_ticks(b, 5 if hears_them else 7)
    kill(b, c)


def test_recoveries_of_all_coordinators_become_one(cluster):
    kill(*cluster)
    for machine in cluster:
        recover(machine)
    *earlier, latest = cluster
    latest.start()
    eventually(lambda: (latest.folder / "output").read_text().count("has started") == 2)
    start(*earlier)
    eventually(lambda: sum(machine.said("votes again") for machine in cluster) == 2)
    assert [machine.said("only source") for machine in cluster] == [False, False, True]
    assert all(machine.has("first") for machine in cluster)


def test_recoveries_that_start_together_become_one_whichever_goes_ahead(cluster):
    kill(*cluster)
    for machine in cluster:
        recover(machine)
    start(*cluster)
    eventually(lambda: sum(machine.said("votes again") for machine in cluster) >= 2)
    for machine in cluster:
        machine.put(machine.host)
    assert all(machine.has(key) for machine in cluster for key in ["first", *(each.host for each in cluster)])


def test_a_recovery_waits_for_a_machine_that_runs_unheard(cluster):
    a, b, _ = cluster
    kill(*cluster)
    recover(a)
    b.start()
    eventually(lambda: b.said("waiting"))
    b.process.send_signal(signal.SIGSTOP)  # Its storage node goes on.
    a.start()
    eventually(lambda: a.said("whose machine runs"))
    assert not a.runs_etcd()
    b.process.send_signal(signal.SIGCONT)
    assert b.has("first")


def test_a_machine_that_missed_a_restore_joins_it_and_keeps_its_records(cluster):
    a, b, c = cluster
    kill(*cluster)
    shutil.copytree(a.data, a.folder / "copy")
    for number in (1, 2):
        recover(a)
        start(*cluster)
        eventually(lambda: all((m.folder / "output").read_text().count("votes again") == number for m in (b, c)))
        kill(*cluster)
    a.put_old_disk_back()
    b.empty_disk()
    recover(a)
    start(a, b)
    b.put("after the restore")
    c.start()
    assert c.has("after the restore")
    assert (c.data / "etcd/differed").exists()


@contextlib.contextmanager
def unable_to_save_its_standing(machine):
    """No file can be renamed onto a mount point."""
    file = machine.data / "etcd/standing.json"
    if subprocess.run(["mount", "--bind", file, file]).returncode != 0:
        pytest.skip("this user can't mount a file")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", file], check=True)


def test_the_first_change_after_a_restore_outlasts_a_disk_that_goes_back_at_once(tmp_path, cluster):
    a, b, c = cluster
    a.kill()
    wait_for_ticks(b, 5)
    kill(b, c)
    b.data.rename(b.folder / "copy")
    recover(a)
    a.start()
    eventually(lambda: a.said("can now join"))
    with unable_to_save_its_standing(a):
        b.start()
        eventually(lambda: b.said("votes again") and not standing(b)["history"]["tentative"])
        reply = ask_api(tmp_path, b, "PUT", "users/ada", json={"token_hash": "0" * 64})
        assert reply.status_code == 503 and "a majority of the coordinators" in reply.text
    ls.connect(**admin_login(tmp_path, f"{a.host}:{API_PORT}")).add_user("ada")
    kill(a, b)
    b.put_old_disk_back()
    start(*cluster)
    eventually(lambda: b.runs_etcd() or c.said("has other records"))
    assert not b.runs_etcd()
    kill(*cluster)
    recover(a)
    start(*cluster)
    assert all(machine.has("api/users/ada") for machine in cluster)


def test_a_disk_that_goes_back_across_a_restore_makes_no_majority_with_one_that_missed_it(cluster):
    a, b, c = cluster
    kill(*cluster)
    shutil.copytree(a.data, a.folder / "copy")
    recover(a)
    start(*cluster)
    eventually(lambda: b.said("votes again") and c.said("votes again"))
    eventually(lambda: not any(standing(machine)["history"]["tentative"] for machine in cluster))
    kill(*cluster)
    b.data.rename(b.folder / "copy")
    a.put_old_disk_back()
    recover(a)
    start(a, b)
    b.put("after the restore")
    eventually(lambda: not standing(a)["history"]["tentative"])
    assert a.has("after the restore")
    kill(a, b)
    b.put_old_disk_back()
    with clock_off_by("+1h"):  # Its records look the older.
        a.start()
    start(b, c)
    eventually(lambda: b.runs_etcd() or all(machine.said("of another recovery") for machine in (b, c)))
    assert not b.runs_etcd()
    eventually(lambda: len(standing(a)["rival_marks"]) == 2)
    kill(*cluster)
    recover(a)
    start(*cluster)
    assert all(machine.has("after the restore") for machine in cluster)


def test_recover_keeps_the_last_write(tmp_path):
    """Only a later entry makes etcd save that the last one was committed."""
    with machines(tmp_path, 3) as group:
        start(*group)
        group[0].put("first")
        coordinators = [child for each in group for child in each.children() if "coordinator" in child.cmdline()]
        for process in coordinators:
            process.suspend()
        for machine in group:
            wait_for_ticks(machine, 2)
        group[0].put("the very last")
        kill(*group)
        source = next(each for each in group if b"the very last" in next(each.data.glob(FILES["log"])).read_bytes())
        recover(source)
        source.start()
        assert source.has("the very last")


def test_a_learner_that_is_gone_makes_way_and_joins_later(cluster):
    a, b, c = cluster
    kill(*cluster)
    recover(a)
    a.start()
    eventually(lambda: a.said("can now join"))
    a.etcd("cluster/member/add", peerURLs=[f"https://{b.host}:7075"], isLearner=True)
    c.start()
    eventually(lambda: c.said("votes again"))
    b.start()
    eventually(lambda: b.said("votes again"))


def test_a_backup_is_refused_where_etcd_lags(cluster):
    a = cluster[0]
    eventually(a.health)
    with paused(etcd_of(a)):
        done = tool("hold-store", a)
    assert done.returncode == 1 and "could lack changes" in done.stderr
    assert tool("hold-store", a).returncode == 0


def test_differing_records_stop_collection_and_a_plain_move_goes_back_to_them(cluster):
    a, b, c = cluster
    a.put("only in the kept records")
    a.kill()
    shutil.copytree(a.data / "etcd/data", a.data / "etcd/differed")
    a.start()
    eventually(lambda: b.etcd("kv/deleterange", key=encode("only in the kept records")))
    assert not a.has("only in the kept records")
    eventually(lambda: says_nothing_is_collected(f"the coordinator {a.host}", *cluster))
    kill(*cluster)
    shutil.move(a.data / "etcd/differed", a.data / "etcd/data")
    recover(a)
    start(*cluster)
    assert c.has("only in the kept records")
    eventually(lambda: not c.has(f"keeper/holds/{a.host}"))


def test_what_only_differing_records_name_is_repaired(tmp_path, cluster):
    def chunks(machine):
        return {path.name for path in machine.data.glob("store/chunks/*/*") if path.stat().st_size == x.nbytes}

    def await_repair():
        done = tool("await-repair", a)
        assert done.returncode == 0, done.stderr

    a, b, c = cluster
    x = np.arange(100_000)
    eventually(a.health)
    upload = ls.connect(**admin_login(tmp_path, f"{b.host}:{API_PORT}")).upload(x)
    await_repair()
    a.kill()
    shutil.copytree(a.data / "etcd/data", a.data / "etcd/differed")
    a.start()
    eventually(lambda: b.has(f"keeper/holds/{a.host}"))
    await_repair()
    upload.delete()
    c.empty_disk()
    c.start()
    await_repair()
    assert chunks(c) == chunks(a) != set()


def test_one_good_database_heals_two_damaged_ones(tmp_path):
    with site_in_use(tmp_path, storage=0) as site:
        upload = site.user().upload(np.arange(5), name="needle-in-a-record")
        good, *damaged = sorted(site.coordinators, key=leads)
        for machine in site.coordinators:
            eventually(lambda: b"needle-in-a-record" in (machine.data / FILES["database"]).read_bytes())
        with paused([process for machine in damaged for process in etcd_of(machine)]):
            for machine in damaged:
                overwrite(machine.data / FILES["database"], b"needle-in-a-record", b"o")
        eventually(lambda: all(machine.said("votes again") for machine in damaged), seconds=150)
        assert not good.said("afresh")
        assert np.array_equal(site.user().uploaded(upload.id).read(), np.arange(5))


def leads(machine):
    status = eventually(lambda: machine.etcd("maintenance/status"))
    return status.get("leader") == status["header"]["member_id"]


def overwrite(path, marker, replacement):
    with open(path, "r+b") as file:
        contents, at = file.read(), 0
        while (at := contents.find(marker, at + 1)) > 0:
            file.seek(at)
            file.write(replacement)


def health_error(machine):
    reply = http("GET", f"https://{machine.host}:{API_PORT}/v1/health", timeout=30, verify=machine.folder / "ca.pem")
    return json.dumps(reply.json().get("error"))


def test_the_only_coordinator_serves_nothing_after_its_log_has_lost_an_answer(tmp_path):
    with machines(tmp_path, 1) as (only,):
        only.start()
        eventually(only.health)
        with ls.connect(**admin_login(tmp_path, f"{only.host}:{API_PORT}")) as client:
            only.copy_disk()
            for number in range(20):
                client.add_user(f"user{number}")
        only.kill()
        shutil.rmtree(only.data / "etcd/data")  # The same as a log without its end, and a database that is no further.
        (only.folder / "copy/etcd/data").rename(only.data / "etcd/data")
        only.start()
        eventually(lambda: "lost changes that were acknowledged" in health_error(only))
        only.kill()
        recover(only)
        only.start()
        eventually(only.health)


def lose_the_end_of_the_log(machine):
    machine.start()
    eventually(machine.health)
    machine.put("the log ends here")
    for number in range(200):
        machine.put(f"later {number}")
    machine.stop()
    with open(next(machine.data.glob(FILES["log"])), "r+b") as log:
        log.seek((log.read(1 << 20).index(b"the log ends here") // SECTOR_BYTES + 1) * SECTOR_BYTES)
        log.write(bytes(SECTOR_BYTES))


@pytest.mark.parametrize("coordinators", [1, 3])
def test_recover_mends_a_log_that_is_far_behind_its_database(tmp_path, coordinators):
    with machines(tmp_path, coordinators) as (only, *lost):
        start(*lost)
        lose_the_end_of_the_log(only)
        kill(*lost)
        with etcd_after(tmp_path, f"echo >> {tmp_path}/starts"):
            recover(only)
        assert (tmp_path / "starts").read_text() == "\n", "later releases of etcd don't survive a start on that log"
        only.start()
        assert only.has("later 199")


def etcd_after(folder, commands):
    """Runs them before each start of etcd, with its data directory in $data."""
    (folder / "etcd").write_text(f"""#!/bin/sh
for flag; do case $flag in --data-dir=*) data=${{flag#*=}};; esac; done
if [ "$data" ]; then {commands}; fi
exec {ETCD} "$@"
""")
    (folder / "etcd").chmod(0o700)
    return mock.patch.dict(os.environ, PATH=f"{folder}{os.pathsep}{os.environ['PATH']}")


def contents(folder):
    return {path: zlib.crc32(path.read_bytes()) for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("ending", ["exit 1", "kill -9 $PPID; exit 1"])
def test_a_recovery_that_fails_or_is_killed_leaves_the_data_as_it_was(tmp_path, ending):
    with machines(tmp_path, 1) as (only,):
        only.start()
        only.put("first")
        only.kill()
        before = contents(only.data / "etcd/data/member")
        with etcd_after(tmp_path, f'for log in "$data"/member/wal/*.wal; do echo spoilt > "$log"; done; {ending}'):
            assert tool("recover", only).returncode != 0
        assert contents(only.data / "etcd/data/member") == before
        recover(only)
        assert [path.name for path in (only.data / "etcd/data").iterdir()] == ["member"]
        only.start()
        assert only.has("first")


def test_a_disk_whose_recovery_has_failed_still_votes(tmp_path, cluster):
    a = cluster[0]
    member = a.member_id()
    kill(*cluster)
    with etcd_after(tmp_path, "exit 1"):
        assert "etcd can't use" in tool("recover", a).stderr
    start(*cluster)
    assert a.member_id() == member


def test_a_recovery_that_cannot_exchange_its_copy_leaves_a_disk_that_votes(tmp_path, cluster):
    a = cluster[0]
    member, folder = a.member_id(), a.data / "etcd/data/member"
    kill(*cluster)
    with etcd_after(tmp_path, f"mv {folder} {tmp_path}/away"):
        assert "with --dir" in tool("recover", a).stderr
    (tmp_path / "away").rename(folder)
    start(*cluster)
    assert a.member_id() == member


@pytest.mark.parametrize("kept", ["etcd/differed", "etcd/data/differed"])
def test_a_recovery_that_fails_beside_kept_records_changes_nothing(tmp_path, cluster, kept):
    a = cluster[0]
    kill(*cluster)
    shutil.copytree(a.data / "etcd/data/member", a.data / kept / "member")
    before = contents(a.data / "etcd/data"), standing(a)
    with etcd_after(tmp_path, "exit 1"):
        assert "etcd can't use" in tool("recover", a).stderr
    assert (contents(a.data / "etcd/data"), standing(a)) == before


def test_a_recovery_names_the_room_that_it_lacks(tmp_path):
    with machines(tmp_path, 1) as (only,), mounted(only, only.data, "-t", "tmpfs", "-o", "size=170m", "tmpfs"):
        only.start()
        only.put("first")
        only.kill()
        assert "MiB free" in tool("recover", only).stderr
        subprocess.run(["mount", "-o", "remount,size=300m", only.data], check=True)
        recover(only)


def test_a_start_removes_the_copy_of_a_recovery_that_was_killed(tmp_path):
    with machines(tmp_path, 1) as (only,):
        only.start()
        only.put("first")
        only.kill()
        with etcd_after(tmp_path, "kill -9 $PPID; exit 1"):
            assert tool("recover", only).returncode == -signal.SIGKILL
        only.start()
        assert only.has("first")
        assert [path.name for path in (only.data / "etcd/data").iterdir()] == ["member"]


def cut_log_before_its_members(machine):
    """Leaves the three records that etcd writes as it makes the file."""
    with open(next(machine.data.glob(FILES["log"])), "r+b") as log:
        for _ in range(3):
            word = int.from_bytes(log.read(8), "little")
            log.seek(word % 2**56 + (word >> 56) % 8, os.SEEK_CUR)
        log.truncate()
    shutil.rmtree(machine.data / "etcd/data/member/snap")


def test_a_first_start_that_was_cut_short_is_made_again(tmp_path, monkeypatch):
    with machines(tmp_path, 1) as (only,):
        unreachable = tmp_path / "etcd"
        unreachable.write_text(f'#!/bin/sh\nexec {ETCD} "$@" --listen-client-urls=https://{only.host}:0\n')
        unreachable.chmod(0o700)
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
            only.start()
        eventually((only.folder / "node.started").exists)
        only.kill()
        cut_log_before_its_members(only)
        only.start()
        eventually(only.health)


def test_coordinators_whose_first_logs_name_no_members_begin_again(tmp_path, monkeypatch):
    def is_sleep(child):
        with contextlib.suppress(psutil.NoSuchProcess):  # The one that gives the version ends at once.
            return child.name() == "sleep"

    with machines(tmp_path, 3) as group:
        (tmp_path / "etcd").write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {ETCD} "$@"\nexec /bin/sleep 600\n')
        (tmp_path / "etcd").chmod(0o700)
        with machines(tmp_path / "model", 1) as (model,):
            model.start()
            model.put("any")
            model.kill()
            cut_log_before_its_members(model)
            shutil.copytree(model.data / "etcd/data", tmp_path / "stillborn")
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
            start(*group)
        eventually(lambda: all(any(map(is_sleep, each.children())) for each in group))
        kill(*group)
        for machine in group:
            shutil.copytree(tmp_path / "stillborn", machine.data / "etcd/data")
        start(*group)
        group[0].put("first")


@contextlib.contextmanager
def disks_away(*group):
    for machine in group:
        machine.data.rename(machine.folder / "away")
        machine.data.mkdir(exist_ok=True)
        for process in etcd_of(machine):
            process.kill()
    yield
    for machine in group:
        machine.send(signal.SIGSTOP)
        eventually(lambda: psutil.Process(machine.process.pid).status() == psutil.STATUS_STOPPED)
        machine.data.rename(machine.folder / "bare")
        (machine.folder / "away").rename(machine.data)
        machine.send(signal.SIGCONT)


def test_the_only_coordinator_begins_no_cluster_while_its_disk_is_away(tmp_path):
    with machines(tmp_path, 1) as (only,):
        only.start()
        eventually(only.health)
        only.put("first")
        with disks_away(only):
            eventually(lambda: only.said("Is the disk mounted?"))
            assert not list(only.data.rglob("*.wal"))
        assert only.has("first")


def test_two_disks_that_come_back_whole_vote_again(cluster):
    a, b, _ = cluster
    with disks_away(a, b):
        eventually(lambda: all((machine.data / "etcd/standing.json").exists() for machine in (a, b)))
    a.put("later")
    assert b.has("first")


def test_a_bare_mount_point_never_takes_the_place_of_a_disk_that_dropped_out(cluster):
    a, b, _ = cluster
    member = a.member_id()
    with disks_away(a):
        eventually(lambda: f"{a.host} can't start its etcd" in "".join(b.health()["warnings"]) and a.said("mounted?"))
        assert not list(a.data.rglob("*.wal"))
    assert a.member_id() == member


def test_a_database_that_etcd_cannot_open_does_not_count_as_other_records(cluster):
    a, b, _ = cluster
    a.kill()
    with open(a.data / FILES["database"], "r+b") as database:
        database.write(b"\xa5" * 8192)
    a.start()
    eventually(lambda: a.said("votes again"))
    assert (a.data / "etcd/replaced").exists() and not (a.data / "etcd/differed").exists()
    assert not b.has(f"keeper/holds/{a.host}")


@pytest.mark.parametrize("folder", [".", "etcd"])
def test_two_sound_disks_serve_after_a_restart_though_the_third_is_full(tmp_path, folder):
    with machines(tmp_path, 3) as (a, b, full):
        volume = full.data / folder
        with mounted(full, volume, "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs"):
            start(a, b, full)
            a.put("first")
            a.kill()
            full.put("while a is away")
            kill(b, full)
            subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=1M"], capture_output=True)
            start(a, b, full)
            assert a.has("first")


def test_the_only_coordinator_notes_its_recovery_and_refuses_a_disk_from_before_it(tmp_path):
    with machines(tmp_path, 1) as (only,):
        only.start()
        only.put("first")
        only.copy_disk()
        eventually(only.health)
        client = ls.connect(**admin_login(tmp_path, f"{only.host}:{API_PORT}"))
        for length in range(10):
            client.upload(np.arange(100.0 + length))
        only.kill()
        shutil.copytree(only.data, tmp_path / "before")
        only.put_old_disk_back()
        with mounted(only, tmp_path / "view", "--bind", "-o", "ro", only.folder):
            done = run_program("recover", "--config", tmp_path / "view/node.toml", "--dir", only.data)
        assert done.returncode == 1 and "node.revision can't be written" in done.stderr
        assert tool("recover", only).returncode == 0
        only.start()
        eventually(only.health)
        assert only.has("first")

        (tmp_path / "before").rename(only.folder / "copy")
        only.put_old_disk_back()
        only.start()
        health = f"https://{only.host}:{API_PORT}/v1/health"
        eventually(lambda: "lost changes" in http("GET", health, timeout=20, verify=only.folder / "ca.pem").text)
