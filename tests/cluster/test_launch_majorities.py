"""No machine vouches for its own disk, and three of four serve after any restart."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest
from launch_support import (PROGRAM, Machine, alive, encode, eventually, kill, machines, mounted, paused, run_program,
                            start)
from test_launch_disks import assert_no_etcd_starts, wait_until_witnessed
from test_launch_recovery import wait_for_ticks


def assert_served(key, *group):
    """Within 30 s in all."""

    def serves(machine):
        return machine.etcd("kv/range", key=encode(key)) and machine.health()

    eventually(lambda: all(map(serves, group)), 30)
    assert all(machine.has(key) for machine in group)


def begin(group, program=PROGRAM, **options):
    for machine in group:
        machine.start(program, **options)
    for machine in group:
        machine.put("first")
        eventually(lambda: machine.marks().get(machine.host))
    return group


@pytest.fixture
def three(tmp_path):
    with machines(tmp_path, 3) as group:
        yield begin(group)


@pytest.fixture
def four(tmp_path):
    with machines(tmp_path, 3, storage=1) as group:
        yield begin(group)


def crash_the_supervisor(machine):
    everything = psutil.Process(machine.process.pid).children(recursive=True)
    machine.process.kill()
    machine.process.wait()
    eventually(lambda: not alive(everything))


@contextlib.contextmanager
def begun_by_a_user_who_is_not_root(voter=None):
    """Yields the voters, and what starts one again."""
    user = {"user": "nobody"} if os.geteuid() == 0 else {}
    with tempfile.TemporaryDirectory(dir="/tmp") as folder, machines(Path(folder), 3, voter=voter) as group:
        program = shutil.copy(PROGRAM, folder)
        for path in [folder, *Path(folder).rglob("*")] if user else []:
            shutil.chown(path, **user)
        yield begin(group, program, **user), lambda machine: machine.start(program, **user)


def test_three_of_four_serve_after_restarts_and_crashes():
    with begun_by_a_user_who_is_not_root(voter=1) as ((away, a, b, _), restart):
        away.kill()
        endings = [(Machine.stop, [a]), (crash_the_supervisor, [b]), (Machine.kill, [a, b]), (Machine.stop, [a])]
        for number, (end, group) in enumerate(endings):
            a.put(f"before {number}")
            for machine in group:
                end(machine)
            for machine in group:
                restart(machine)
            assert_served(f"before {number}", a, b)
        etcd_of(a).kill()
        a.put("after etcd's own crash")


def test_two_of_three_serve_after_restarts_that_the_other_has_seen():
    with begun_by_a_user_who_is_not_root() as ((away, a, b), restart):
        away.kill()
        for machine in a, b:
            machine.stop()
            restart(machine)
            machine.put("after a stop")
        etcd_of(a).kill()
        a.put("after etcd's own crash")
        assert_served("first", a, b)


def program_with_memory_of_its_own(root):
    """Its /dev/shm is `root`/memory."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("this user can't mount")
    (root / "memory").mkdir()
    steps = f'mount --bind {root}/memory /dev/shm && exec {PROGRAM} "$@"'
    (root / "loomsplit").write_text(f"#!/bin/sh\nexec unshare --mount /bin/sh -c '{steps}' loomsplit \"$@\"\n")
    (root / "loomsplit").chmod(0o700)
    return root / "loomsplit"


def test_a_machine_that_goes_back_with_its_memory_does_not_vote(three):
    a, b, c = three
    program, snapshot = program_with_memory_of_its_own(a.folder), a.folder.with_name("snapshot")
    a.stop()
    a.start(program)
    a.put("restarted")
    b.stop()
    a.stop()
    shutil.copytree(a.folder, snapshot)
    a.start(program)
    a.put("confirmed")
    kill(a, c)
    shutil.rmtree(a.folder)
    snapshot.rename(a.folder)
    a.start(program)
    assert_it_waits_and_loses_nothing(a, b, c)


@pytest.mark.parametrize("how", ["paused", "killed", "stopped"])
def test_an_old_disk_waits_beside_an_empty_one_and_a_peer_that_was_away(three, how):
    old, stale, emptied = three
    {"paused": lambda: stale.send(signal.SIGSTOP), "killed": stale.kill, "stopped": stale.stop}[how]()
    old.copy_running_disk()
    old.put("confirmed")
    mark = old.marks()[old.host]
    eventually(lambda: how != "paused" or old.marks()[old.host] > mark + 5)
    emptied.empty_disk()
    old.put_old_disk_back()
    stale.send(signal.SIGCONT) if how == "paused" else stale.start()
    start(old, emptied)
    eventually(lambda: old.said("loomsplit recover") or member_of(old))
    assert not old.runs_etcd()


def test_a_call_that_a_paused_peer_reads_late_vouches_for_no_disk(three):
    old, stale, emptied = three
    wait_for_ticks(old, 2)
    stale.send(signal.SIGSTOP)
    wait_for_ticks(old, 12)  # Past the marks of the calls that lie in its socket.
    old.copy_running_disk()
    old.put("confirmed")
    emptied.empty_disk()
    old.put_old_disk_back()
    start(old, emptied)
    eventually(lambda: old.said("2 of 3 coordinators answer"))
    stale.send(signal.SIGCONT)
    eventually(lambda: old.said("another's disk is empty") or old.runs_etcd())
    assert_no_etcd_starts(old)


@pytest.mark.parametrize("how", ["backup", "last moment", "under a running etcd"])
def test_a_disk_that_went_back_does_not_vote(three, how):
    a, b, c = three
    b.stop()
    if how == "backup":
        a.stop()
        shutil.copytree(a.data, a.folder / "copy")
        a.start()
    else:
        a.copy_running_disk()
    a.put("confirmed")
    c.kill()
    if how == "under a running etcd":
        a.send(signal.SIGSTOP)
        eventually(lambda: all(child.status() == psutil.STATUS_STOPPED for child in alive(a.children())))
    else:
        a.kill()
    in_place = [] if how == "last moment" else ["--remove-destination"]
    subprocess.run(["cp", "-aT", *in_place, a.folder / "copy", a.data], check=True)
    a.kill()
    start(a, b)
    assert_no_etcd_starts(a)
    c.start()
    assert a.has("confirmed") and b.has("confirmed")


def log_of(folder):
    (log,) = folder.rglob("wal/*.wal")
    return log


def etcd_of(machine):
    (etcd,) = (child for child in alive(machine.children()) if child.name() == "etcd")
    return etcd


def confirm_unseen_by_the_keeper(a, b, c):
    """Leaves `a` frozen, with a copy from before a write that only it and the dead `c` have."""
    b.stop()
    os.kill(a.process.pid, signal.SIGSTOP)
    shutil.copytree(a.data / "etcd", a.folder / "copy", ignore=shutil.ignore_patterns("[0-9].tmp"))
    a.put("confirmed")
    c.kill()
    a.send(signal.SIGSTOP)
    eventually(lambda: all(child.status() == psutil.STATUS_STOPPED for child in alive(a.children())))


def assert_it_waits_and_loses_nothing(a, b, c):
    b.start()
    assert_no_etcd_starts(a)
    c.start()
    assert a.has("confirmed") and b.has("confirmed")


@pytest.mark.parametrize("how", ["every file", "the log with its times", "the log", "the log, and still open"])
def test_a_log_that_was_overwritten_before_its_keeper_saw_it_grow_does_not_vote(three, how):
    a, b, c = three
    confirm_unseen_by_the_keeper(a, b, c)
    copy, log = log_of(a.folder / "copy"), log_of(a.data)
    with contextlib.ExitStack() as stack:
        if how == "every file":
            subprocess.run(["cp", "-rT", a.folder / "copy", a.data / "etcd"], check=True)
        elif how == "the log, and still open":
            stack.enter_context(open(log, "r+b", buffering=0)).write(copy.read_bytes())
        else:
            (shutil.copyfile if how == "the log" else shutil.copy2)(copy, log)
        a.kill()
    a.start()
    assert_it_waits_and_loses_nothing(a, b, c)


@pytest.mark.parametrize("ending", ["a stop", "a crash of etcd alone"])
def test_a_keeper_that_wakes_up_to_an_overwritten_log_does_not_vouch_for_it(three, ending):
    a, b, c = three
    confirm_unseen_by_the_keeper(a, b, c)
    shutil.copyfile(log_of(a.folder / "copy"), log_of(a.data))
    if ending == "a stop":
        a.send(signal.SIGCONT)
        a.stop()
        a.start()
    else:
        etcd = etcd_of(a)
        etcd.kill()
        eventually(lambda: not alive([etcd]))
        a.send(signal.SIGCONT)
    assert_it_waits_and_loses_nothing(a, b, c)


def member_of(machine):
    for child in machine.children():
        with contextlib.suppress(psutil.Error):
            if "--pre-vote" in child.cmdline():
                return child


def restart_with_a_late_etcd(a, b, c, monkeypatch):
    """Gives an etcd whose log the keeper has judged, and the file that lets it go on to read that.

    It is left with `b`, which lacks the write.
    """
    a.send(signal.SIGCONT)
    a.stop()
    go, late_etcd = a.folder / "go", a.folder / "bin/etcd"
    late_etcd.parent.mkdir()
    late_etcd.write_text(f"""#!/bin/sh
case "$*" in *--data-dir*) trap "exit 1" USR1; until [ -e {go} ]; do sleep 0.02; done; esac
exec {shutil.which("etcd")} "$@"
""")
    late_etcd.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(late_etcd.parent), prepend=":")
        start(a, b, c)
    late = {each: eventually(lambda: member_of(each)) for each in (a, c)}

    def lets_b_start():
        with contextlib.suppress(psutil.Error):
            if failing := member_of(c):
                failing.send_signal(signal.SIGUSR1)
        return member_of(b)

    eventually(lets_b_start)
    c.kill()
    return late[a], go


def test_a_log_that_goes_back_as_etcd_starts_does_not_vote_though_its_keeper_is_paused(three, monkeypatch):
    a, b, c = three
    confirm_unseen_by_the_keeper(a, b, c)
    _, go = restart_with_a_late_etcd(a, b, c, monkeypatch)
    supervisor = psutil.Process(a.process.pid)
    with paused([supervisor]):
        threads = [psutil.Process(each.id) for each in supervisor.threads()]
        eventually(lambda: all(each.status() == psutil.STATUS_STOPPED for each in alive(threads)))
        shutil.copytree(a.folder / "copy/data", a.data / "etcd/data", dirs_exist_ok=True)
        go.touch()
        eventually(lambda: a.runs_etcd() and b.runs_etcd())
        with pytest.raises(AssertionError, match="never happened"):
            eventually(lambda: b.etcd("kv/range", key=encode("confirmed")), 8)
    c.start()
    assert a.has("confirmed") and b.has("confirmed")


@pytest.mark.parametrize("how", ["in place", "by another folder"])
def test_an_etcd_whose_log_goes_back_before_it_has_read_it_does_not_vote(three, how, monkeypatch):
    a, b, c = three
    confirm_unseen_by_the_keeper(a, b, c)
    late, go = restart_with_a_late_etcd(a, b, c, monkeypatch)
    copy, log = log_of(a.folder / "copy"), log_of(a.data)
    if how == "in place":
        shutil.copyfile(copy, log)
    else:
        log.parent.rename(a.folder / "newer")
        shutil.copytree(copy.parent, log.parent)
    eventually(lambda: not alive([late]), 10)
    go.touch()
    b.kill()
    assert_it_waits_and_loses_nothing(a, b, c)


@pytest.mark.parametrize("voters, end", [("three", Machine.stop), ("four", Machine.kill)])
def test_a_log_that_went_on_in_another_file_votes(request, voters, end):
    a, _, away, *_ = request.getfixturevalue(voters)
    away.kill()
    while len(list(a.data.rglob("wal/*.wal"))) < 2:
        eventually(lambda: a.etcd("kv/put", key=encode("large"), value=encode("x" * (1 << 20))))
    a.put("last")
    end(a)
    a.start()
    assert a.has("last")


def test_any_three_of_four_serve_after_a_loss_of_power(tmp_path):
    with machines(tmp_path, 3, voter=1) as group:
        a, b, c, voter = begin(group)
        for away in a, voter:
            b.put(f"before {away.host}")
            kill(*group)
            start(*(machine for machine in group if machine is not away))
            assert_served(f"before {away.host}", *(machine for machine in (a, b, c) if machine is not away))
            if away is a:
                a.start()
                assert a.has("first")
        eventually(lambda: f"the voter {voter.host} doesn't answer" in b.health()["warnings"])
        assert not any(machine.said("afresh") for machine in group)


def test_a_rollback_that_no_mark_shows_loses_nothing_among_three_of_four(four):
    a, stale, away, voter = four
    stale.kill()
    a.put("while one is away")
    for machine in away, voter:
        machine.process.send_signal(signal.SIGSTOP)  # Its keeper hears no further marks, and its etcd goes on.
    a.copy_running_disk()
    a.put("confirmed")
    term = int(eventually(lambda: voter.etcd("maintenance/status"))["raftTerm"])
    kill(*four)
    a.put_old_disk_back()
    start(a, stale, voter)
    assert all(machine.has("confirmed") for machine in (a, stale, voter))
    assert int(eventually(lambda: a.etcd("maintenance/status"))["raftTerm"]) > term


def test_a_voters_old_disk_catches_up_before_it_votes_and_can_then_rebuild_the_cluster(four):
    a, b, away, voter = four
    voter.copy_running_disk()
    wait_until_witnessed(voter, a)
    a.put("confirmed")
    away.kill()
    voter.put_old_disk_back()
    voter.start()
    assert_no_etcd_starts(voter)
    away.start()
    eventually(lambda: voter.said("votes again"))

    kill(*four)
    a.empty_disk()
    b.empty_disk()
    done = run_program("recover", "--config", voter.folder / "node.toml")
    assert done.returncode == 0, done.stderr
    start(voter, a, b)
    assert a.has("confirmed") and b.has("confirmed")


def test_a_running_cluster_adds_a_voter_with_one_command(tmp_path):
    """LOOMSPLIT_OLD_BIN may name the program of an earlier release."""
    old_program = os.environ.get("LOOMSPLIT_OLD_BIN", PROGRAM)
    with machines(tmp_path, 3, program=old_program) as group:
        a, b, c = begin(group, old_program)
        for machine in group if old_program != PROGRAM else []:
            machine.stop()
            machine.start()
            machine.put("upgraded")
        voter = Machine(tmp_path, c.host + "0")
        done = run_program("add-voter", tmp_path, voter.host)
        assert done.returncode == 0, done.stderr
        group.append(voter)
        voter.start()
        eventually(lambda: voter.said("votes again"))

        b.empty_disk()  # It learns of the voter again.
        b.start()
        eventually(lambda: b.said("votes again"))
        for machine in group:
            machine.put("last")
        kill(*group)
        start(b, c, voter)
        assert_served("last", b, c)
        a.start()
        assert a.has("last")
        voter.kill()
        command = "await-repair", "--config", a.folder / "node.toml", "--timeout", 0
        eventually(lambda: f"voter {voter.host}" in run_program(*command).stderr)


def test_a_keeper_that_cannot_save_still_reaches_a_replacement(tmp_path):
    disk = "-t", "tmpfs", "-o", "size=400m,nr_inodes=2000,mode=700", "disk"
    with machines(tmp_path, 3) as group, mounted(group[0], group[0].data / "etcd", *disk):
        full, replaced, _ = begin(group)

        def fails_to_save():
            with contextlib.suppress(OSError):
                while True:
                    os.close(tempfile.mkstemp(dir=full.data / "etcd")[0])
            return full.said("No space")

        eventually(fails_to_save)
        replaced.empty_disk()
        replaced.start()
        eventually(lambda: replaced.said("votes again"))


def test_only_a_trusted_machine_becomes_the_voter(tmp_path):
    def init(name, *flags):
        return run_program("init", tmp_path / name, "--workers=w,both", *flags)

    def voters(name):
        files = (tmp_path / name).glob("machines/*/node.toml")
        return {file.parent.name for file in files if "[voter]" in file.read_text()} - {"a", "b", "c"}

    three = "--coordinators=a,b,c"
    assert "s is the fourth voter" in init("default", three, "--storage=both,s").stdout and voters("default") == {"s"}
    assert "has a fourth voter already" in run_program("add-voter", tmp_path / "default", "v").stderr
    assert "w is a worker machine" in init("refused", three, "--voter=w").stderr
    assert "votes already" in init("refused", three, "--voter=a").stderr
    assert "only three coordinators" in init("refused", "--coordinators=a", "--voter=v").stderr

    assert init("none", three, "--storage=s", "--no-voter").returncode == 0 and not voters("none")
    assert "w is a worker machine" in run_program("add-voter", tmp_path / "none", "w").stderr
    file = tmp_path / "none/machines/s/node.toml"
    file.write_text("# An operator's own words\n" + file.read_text())
    for _ in range(2):
        assert run_program("add-voter", tmp_path / "none", "s").returncode == 0
    assert file.read_text().startswith("# An") and file.read_text().count("[voter]") == 1


def test_a_follower_that_has_only_forgotten_its_last_entries_keeps_no_records_aside(tmp_path):
    with machines(tmp_path, 3) as three:
        begin(three)
        leader = eventually(lambda: three[0].etcd("maintenance/status").get("leader"))
        follower = next(machine for machine in three if machine.member_id() != leader)
        os.kill(follower.process.pid, signal.SIGSTOP)  # So it tells no later mark.
        with paused([etcd := etcd_of(follower)]):
            eventually(lambda: etcd.status() == psutil.STATUS_STOPPED)
            shutil.copytree(follower.data / "etcd", follower.folder / "copy")
        follower.put("confirmed")
        follower.kill()
        shutil.rmtree(follower.data / "etcd")
        (follower.folder / "copy").rename(follower.data / "etcd")
        follower.start()
        assert follower.has("confirmed")
        assert not (follower.data / "etcd/differed").exists()
