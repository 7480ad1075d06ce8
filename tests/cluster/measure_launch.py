"""Times a local cluster's start and a scheduler's replacement, and loses coordinators' disks at random.

usage: measure_launch.py start | failover | disks SECONDS SEED | majorities VOTERS SECONDS SEED | silent TRIALS SEED
"""

import contextlib
import itertools
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import requests
from launch_support import PROGRAM, encode, eventually, machines


def summary(seconds):
    return f"median {statistics.median(seconds):.2f} s, at most {max(seconds):.2f} s, of {len(seconds)}"


def start(root):
    for workers, coordinators in [(4, 1), (64, 1), (256, 1), (4, 3)]:
        seconds = []
        for _ in range(5):
            began = time.monotonic()
            flags = [f"--workers={workers}", f"--coordinators={coordinators}", "--temporary", "--port=0", "--json"]
            with subprocess.Popen([PROGRAM, "up", *flags], stdout=subprocess.PIPE) as process:
                assert process.stdout.readline()
                seconds.append(time.monotonic() - began)
                process.terminate()
        print(f"{workers} workers, {coordinators} coordinators: {summary(seconds)}")


def leads_etcd(machine):
    status = machine.etcd("maintenance/status")
    return status.get("leader") == status["header"]["member_id"]


def time_failover(root, fault, with_etcd_leader):
    with machines(root, 3, workers=1) as group:
        for machine in group:
            machine.start()
        eventually(lambda: all(machine.health()["workers"] == 2 for machine in group[:3]))
        old = next(machine for machine in group[:3] if machine.health()["elected"])
        others = [machine for machine in group[:3] if machine is not old]
        wanted = (old if with_etcd_leader else others[0]).member_id()
        next(filter(leads_etcd, group[:3])).etcd("maintenance/transfer-leadership", targetID=wanted)
        time.sleep(1 + random.random())
        logs = [machine.data / "logs" / "coordinator.log" for machine in others]
        began = time.monotonic()
        old.send(fault)
        eventually(lambda: any("elected as" in log.read_text() for log in logs))
        elected = time.monotonic() - began
        new = next(machine for machine, log in zip(others, logs) if "elected as" in log.read_text())
        eventually(lambda: new.health()["workers"] == 2)
        return elected, time.monotonic() - began


def failover(root):
    for fault, both in itertools.product([signal.SIGKILL, signal.SIGSTOP], [False, True]):
        with contextlib.redirect_stdout(None):
            elected, joined = zip(*(time_failover(root / f"{fault}-{both}-{i}", fault, both) for i in range(4)))
        print(f"{fault.name}, etcd's leader too: {both}; elected: {summary(elected)}; rejoined: {summary(joined)}")


def keep_writing(group, confirmed, stop):
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        with contextlib.suppress(requests.RequestException):
            group[number % len(group)].etcd("kv/put", key=encode(f"test/{number}"))
            confirmed.add(encode(f"test/{number}"))


def all_vote(group):
    members = group[0].etcd("cluster/member/list")["members"]
    voters = {member["ID"] for member in members if not member.get("isLearner")}
    return voters == {machine.member_id() for machine in group}


def assert_on_all(group, confirmed):
    expected = set(confirmed)
    for machine in group:
        found = eventually(lambda: machine.etcd("kv/range", key=encode("test/"), range_end=encode("test0")))
        assert expected <= {entry["key"] for entry in found["kvs"]}


def disks(root, seconds, seed):
    """One disk at a time is lost. Machines are killed at any moment, also all at once while it is being replaced."""
    draw, confirmed, stop, done = random.Random(seed), set(), threading.Event(), Counter()
    with machines(root, 3) as group:
        for machine in group:
            machine.start()
        threading.Thread(target=keep_writing, args=(group, confirmed, stop), daemon=True).start()
        deadline = time.monotonic() + float(seconds)
        while eventually(lambda: all_vote(group)) and time.monotonic() < deadline:
            victim, fault = draw.choice(group), draw.choice(["intact", "empty", "old"])
            if fault == "old" and not (victim.folder / "copy").exists():
                victim.copy_disk()
                continue
            {"intact": victim.kill, "empty": victim.empty_disk, "old": victim.put_old_disk_back}[fault]()
            victim.start()
            time.sleep(draw.uniform(0, 0.6))
            killed = draw.sample(group, draw.randrange(4))
            for machine in killed:
                machine.kill()
            for machine in killed:
                machine.start()
            done.update({fault: 1, "further kills": len(killed)})
        stop.set()
        assert_on_all(group, confirmed)
    print(f"{dict(done)}: all {len(confirmed)} confirmed writes are on every member")


def majorities(root, voters, seconds, seed):
    """One lags, one's disk may go back by a moment, and all end. One of those that were current returns late."""
    draw, confirmed, stop, outages = random.Random(seed), set(), threading.Event(), []
    with machines(root, 3, voter=int(voters) - 3) as group:
        for machine in group:
            machine.start()
        threading.Thread(target=keep_writing, args=(group, confirmed, stop), daemon=True).start()
        deadline, rollbacks = time.monotonic() + float(seconds), 0
        while eventually(lambda: all_vote(group)) and time.monotonic() < deadline:
            time.sleep(3)
            victim, stale, late = draw.sample(group, 3)
            stale.kill()
            victim.put("without one")
            if rolls_back := draw.random() < 0.6:
                victim.copy_running_disk()
            time.sleep(draw.uniform(0.05, 0.5))
            for machine in group:
                machine.kill()
            if rolls_back:
                victim.put_old_disk_back()
            began, early = time.monotonic(), [machine for machine in group if machine is not late]
            for machine in early:
                machine.start()
            if rolls_back:
                rollbacks += 1
                time.sleep(7)
            elif len(group) == 4:
                eventually(early[0].health)
                outages.append(time.monotonic() - began)
            late.start()
            assert_on_all(group, confirmed)
        stop.set()
    print(f"{rollbacks} rollbacks lost none of {len(confirmed)} writes")
    if outages:
        print(f"a majority served after {summary(outages)}")


def silent(root, trials, seed):
    """One of four voters is paused, and another reboots. A write then needs that one's vote."""
    draw, confirmed, stop, outages = random.Random(seed), set(), threading.Event(), []
    with machines(root, 3, voter=1) as group:
        for machine in group:
            machine.start()
        threading.Thread(target=keep_writing, args=(group, confirmed, stop), daemon=True).start()
        for _ in range(int(trials)):
            eventually(lambda: all_vote(group))
            time.sleep(2)
            paused, rebooted = draw.sample(group, 2)
            paused.send(signal.SIGSTOP)
            time.sleep(draw.uniform(0, 2))
            rebooted.kill()
            began = time.monotonic()
            rebooted.start()
            eventually(lambda: rebooted.etcd("kv/put", key=encode("voted")), 300)
            outages.append(time.monotonic() - began)
            print(f"voted after {outages[-1]:.1f} s", flush=True)
            paused.send(signal.SIGCONT)
            assert_on_all(group, confirmed)
        stop.set()
    print(f"none of {len(confirmed)} writes was lost; the rebooted one voted after {summary(outages)}")


if __name__ == "__main__":
    folder = Path(tempfile.mkdtemp(prefix="loomsplit-measure-"))
    commands = {"start": start, "failover": failover, "disks": disks, "majorities": majorities, "silent": silent}
    commands[sys.argv[1]](folder, *sys.argv[2:])
    shutil.rmtree(folder)  # After a failure, the logs stay.
