"""Coordinators that come back with their disks intact, empty, old or damaged."""

import json
import shutil
import signal
import time

import pytest
from launch_support import API_PORT, eventually, http, kill, machines, run_program, start


def wait_until_witnessed(machine, witness):
    """Waits until the witness has stored that the machine ran after this moment."""
    mark = machine.marks().get(machine.host, 0)
    eventually(lambda: witness.marks().get(machine.host, 0) > mark)


def assert_no_etcd_starts(*group):
    eventually(lambda: all(machine.said("waiting") for machine in group))
    time.sleep(1)
    assert not any(machine.runs_etcd() for machine in group)


def assert_votes(machine, other, third):
    eventually(lambda: machine.said("votes again"))
    third.kill()
    other.put("needs the replaced member's vote")


@pytest.fixture
def cluster(tmp_path):
    with machines(tmp_path, 3) as group:
        start(*group)
        for machine in group:
            machine.put("first")
        assert all(machine.has("first") for machine in group)  # So any disk can be recovered from.
        yield group


def test_a_new_cluster_waits_for_every_coordinator(tmp_path):
    with machines(tmp_path, 3) as (a, b, c):
        start(a, b)
        assert_no_etcd_starts(a, b)
        c.start()
        a.put("key")
        assert c.has("key")


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_cluster_without_its_disks_begins_again_only_when_told_to(tmp_path, coordinators):
    with machines(tmp_path, coordinators) as group:
        notes = [machine.folder / "node.started" for machine in group]
        start(*group)
        group[0].put("first")
        eventually(lambda: all(note.exists() for note in notes))
        kill(*group)
        for machine in group:
            machine.empty_disk()
        start(*group)
        eventually(lambda: all(machine.said("Are the disks mounted?") for machine in group))
        assert not any(list(machine.data.rglob("*.wal")) for machine in group)

        kill(*group)
        for note in notes:
            note.unlink()
        start(*group)
        assert not group[0].has("first")


def test_an_intact_disk_keeps_its_member(cluster):
    a, b, _ = cluster
    member = a.member_id()
    a.kill()
    b.put("while away")
    a.start()
    assert a.has("while away")
    assert a.member_id() == member


def test_all_come_back_after_all_were_killed(cluster):
    cluster[0].put("last")
    kill(*cluster)
    start(*cluster)
    assert cluster[-1].has("last")
    assert not any(machine.said("afresh") for machine in cluster)


def test_one_of_two_lost_coordinators_waits_for_the_other_and_all_say_why(cluster):
    """To c, this is the same as a cut beyond which a and b went on, and a rollback of a."""
    a, b, c = cluster
    kill(a, b)
    a.start()
    assert_no_etcd_starts(a)
    for machine in (a, c):
        reply = eventually(lambda: [http("GET", f"https://{machine.host}:{API_PORT}/v1/health", timeout=30,
                                         verify=machine.folder / "ca.pem")])[0]
        assert f"the coordinator {a.host} waits: 2 of 3 coordinators answer" in reply.json()["error"]["message"]
    b.start()
    assert c.has("first") and a.has("first")


def test_a_member_waits_for_one_whose_etcd_hangs_since_a_cut_looks_the_same(cluster):
    a, b, _ = cluster
    a.kill()
    (etcd,) = (child for child in b.children() if child.name() == "etcd")
    etcd.suspend()
    a.start()
    assert_no_etcd_starts(a)
    assert a.said("and go first")
    etcd.resume()
    assert a.has("first")


@pytest.mark.parametrize("stale_by", ["stop", "pause"])
def test_a_rolled_back_disk_and_a_stale_one_wait_for_the_third(cluster, stale_by):
    """Nothing on the disks of a and b shows that time has passed."""
    a, b, c = cluster
    b.kill() if stale_by == "stop" else b.send(signal.SIGSTOP)
    a.copy_running_disk()
    a.put("confirmed")
    wait_until_witnessed(a, c)
    wait_until_witnessed(a, c)
    c.kill()
    a.put_old_disk_back()
    time.sleep(2)
    b.start() if stale_by == "stop" else b.send(signal.SIGCONT)
    a.start()
    # A paused witness may yet find the marks that were sent to it.
    eventually(lambda: a.said("a missing one may hold changes" if stale_by == "stop" else "loomsplit recover"))
    time.sleep(2)
    assert not a.runs_etcd()
    c.start()
    assert a.has("confirmed") and b.has("confirmed")


def test_a_rollback_too_short_for_the_marks_loses_nothing_when_all_restart(cluster):
    a, b, c = cluster
    b.kill()
    a.put("while b is away")
    c.process.send_signal(signal.SIGSTOP)  # Its keeper hears no further marks, and its etcd goes on.
    a.copy_running_disk()
    a.put("confirmed")
    kill(a, c)
    a.put_old_disk_back()
    start(*cluster)
    assert all(machine.has("confirmed") for machine in cluster)


def test_a_member_that_has_come_to_differ_is_named_and_its_records_are_kept(cluster):
    """Two disks are rolled back, and the third has forgotten their marks, so nothing could prevent it."""
    a, b, c = cluster
    kill(*cluster)
    for machine in cluster:
        shutil.copytree(machine.data, machine.folder / "copy")
    start(*cluster)
    c.put("confirmed")
    assert all(machine.has("confirmed") for machine in cluster)
    kill(*cluster)
    (c.data / "etcd").rename(c.folder / "later")
    for machine in cluster:
        machine.put_old_disk_back()
    start(*cluster)
    for number in range(300):
        a.put(f"another history {number}")
    c.kill()
    shutil.rmtree(c.data / "etcd" / "data")
    (c.folder / "later" / "data").rename(c.data / "etcd" / "data")
    pass_for_current(c)
    c.start()
    eventually(lambda: f"{c.host} had other records" in "".join(a.health()["warnings"]))
    assert any(b"confirmed" in log.read_bytes() for log in c.data.glob("etcd/differed/member/wal/*.wal"))
    shutil.rmtree(c.data / "etcd" / "differed")
    eventually(lambda: not a.health()["warnings"])


def pass_for_current(machine):
    """Without its seal, the standing has the form of release 0.1.0."""
    file = machine.data / "etcd" / "standing.json"
    standing = json.loads(file.read_text())
    file.write_text(json.dumps({key: standing[key] for key in standing.keys() - {"seal", "checksum"}}))


def test_recover_ends_the_wait_for_a_coordinator_that_is_gone(cluster):
    a, b, _ = cluster
    kill(*cluster)
    start(a, b)
    assert_no_etcd_starts(a, b)
    kill(a, b)
    assert run_program("recover", "--config", a.folder / "node.toml").returncode == 0
    start(a, b)
    assert b.has("first")


def test_an_empty_disk_joins_afresh(cluster):
    a, b, c = cluster
    member = a.member_id()
    a.empty_disk()
    a.start()
    assert a.has("first")
    assert a.member_id() != member
    assert_votes(a, b, c)


def test_every_disk_can_be_replaced_in_turn(cluster):
    for machine in cluster:
        machine.empty_disk()
        machine.start()
        eventually(lambda: machine.said("votes again"))
    kill(*cluster)
    start(*cluster)
    assert all(machine.has("first") for machine in cluster)


def test_a_finished_replacement_survives_an_immediate_loss_of_power_and_of_another_disk(tmp_path):
    with machines(tmp_path, 3, voter=1) as cluster:
        a, b, *_ = cluster
        start(*cluster)
        for machine in cluster:
            machine.put("first")
            eventually(lambda: machine.marks().get(machine.host))
        a.empty_disk()
        a.start()
        eventually(lambda: a.said("votes again"))
        for machine in cluster:
            machine.send(signal.SIGSTOP)
        kill(*cluster)
        b.empty_disk()
        start(*cluster)
        assert b.has("first")


def test_an_old_disk_cannot_outvote_a_confirmed_write(cluster):
    """Only a and c have the write. With its old disk, a must not form a majority with b."""
    a, b, c = cluster
    member = a.member_id()
    a.copy_disk()
    wait_until_witnessed(a, b)
    b.kill()
    a.put("confirmed")
    c.kill()
    a.put_old_disk_back()
    start(a, b)
    assert_no_etcd_starts(a, b)
    c.start()
    assert a.has("confirmed") and b.has("confirmed")
    assert a.member_id() != member
    assert_votes(a, b, c)


def test_a_rollback_that_no_witness_can_see_is_repaired_too(cluster):
    a, b, c = cluster
    a.copy_disk()
    a.put("later")
    a.kill()
    shutil.copy(a.data / "etcd" / "standing.json", a.folder / "copy" / "etcd")
    a.put_old_disk_back()
    a.start()
    assert a.has("later")


def test_a_log_that_lost_its_end_cannot_outvote_a_confirmed_write(cluster):
    """etcd alone would take a sector of zeros for a torn write."""
    a, b, c = cluster
    key = "confirmed" * 200
    b.kill()
    a.put(key)
    a.put("later")
    for _ in range(2):
        wait_until_witnessed(a, c)
    kill(a, c)
    (log,) = a.data.glob("etcd/data/member/wal/*.wal")
    with open(log, "r+b") as file:
        file.seek(file.read(1 << 20).index(b"confirmed"))
        file.write(bytes(1 << 20))
    start(*cluster)
    assert a.has(key) and b.has(key)
    assert a.said("log has lost or changed entries")


def damage_log(machine):
    for log in (machine.data / "etcd" / "data" / "member" / "wal").glob("*.wal"):
        with open(log, "r+b") as file:
            file.seek(40)
            file.write(b"damage" * 20)


def test_a_damaged_log_is_replaced(cluster):
    a, b, c = cluster
    a.kill()
    damage_log(a)
    a.start()
    assert a.has("first")
    assert_votes(a, b, c)


def test_a_recovery_from_a_damaged_disk_fails_and_spares_the_others(cluster):
    a = cluster[0]
    kill(*cluster)
    damage_log(a)
    done = run_program("recover", "--config", a.folder / "node.toml")
    a.start()
    eventually(lambda: a.said("waiting") or a.said("only source"))
    start(*cluster[1:])
    assert a.has("first")
    assert done.returncode == 1 and "etcd can't use" in done.stderr


def test_a_needless_recovery_loses_nothing(cluster):
    a, b, _ = cluster
    a.kill()
    b.put("while away")
    assert run_program("recover", "--config", a.folder / "node.toml").returncode == 0
    a.start()
    assert a.has("while away")


def test_an_emptied_majority_waits_until_the_survivor_is_told_to_recover(cluster):
    a, b, c = cluster
    wait_until_witnessed(c, a)
    c.kill()
    a.empty_disk()
    b.empty_disk()
    start(a, b)
    assert_no_etcd_starts(a, b)
    c.start()
    eventually(lambda: a.said("loomsplit recover"))
    assert_no_etcd_starts(a, b)

    assert "in use" in run_program("recover", "--config", c.folder / "node.toml").stderr
    c.kill()
    assert run_program("recover", "--config", c.folder / "node.toml").returncode == 0
    c.start()
    assert a.has("first") and b.has("first")
    eventually(lambda: b.said("votes again"))
    assert_votes(a, b, c)


def test_a_cluster_is_restored_from_copies_taken_at_different_times(cluster):
    a, b, c = cluster
    for machine in cluster:
        machine.copy_disk()
        machine.put(f"after the copy of {machine.host}")
    kill(*cluster)
    for machine in cluster:
        machine.put_old_disk_back()
    assert run_program("recover", "--config", c.folder / "node.toml").returncode == 0
    c.start()
    eventually(lambda: c.said("recovered"))
    start(a, b)
    assert all(machine.has(f"after the copy of {a.host}") for machine in cluster)


def test_five_coordinators_replace_a_disk_while_another_machine_is_down(tmp_path):
    with machines(tmp_path, 5) as (a, b, c, d, e):
        start(a, b, c, d, e)
        for machine in (a, b, c, d, e):
            machine.put("first")
        e.kill()
        a.empty_disk()
        a.start()
        assert a.has("first")
        assert_votes(a, b, c)
