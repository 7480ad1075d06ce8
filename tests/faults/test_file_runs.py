"""Runs that read and write files, while machines are killed, paused and cut off just as outputs take shape."""

import functools
import glob
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from launch_support import MARKER, marked
from testbed import Cluster, isolated, wait_until, why_no_namespaces

import loomsplit as ls

SHAPE = 1500, 1400


@functools.cache
def graph():
    def step(_, u):
        mixed = 0.9 * u + 0.1 * ls.roll(u, 1, 0)
        return 3.97 * mixed * (1 - mixed)

    return ls.trace(lambda u: {"u": ls.fori_loop(0, 8, step, u) + u}, u=np.empty(SHAPE))


def one_run(client, folder, rng):
    """An output that is seen at any moment is whole, right and there to stay. Only a changed input may fail a run."""
    folder.mkdir()
    source, target = folder / "in.npy", folder / rng.choice(["out.npy", "out.zarr"])
    np.save(source, u := np.random.default_rng(rng.getrandbits(32)).uniform(0.1, 0.9, SHAPE))
    expected, copy, is_changed = ls.run_local(graph(), {"u": u})["u"], rng.random() < 0.25, rng.random() < 0.25
    inputs, options = {"u": ls.file(source, copy=copy)}, {"outputs": {"u": target}, "workers": 6, "key": folder.name}
    run = wait_until(lambda: client.submit(graph(), inputs, **options), 90)
    if is_changed:
        np.load(source, "r+")[::100] = 0.5
    assert wait_until(lambda: target.exists() or run.status()["state"] == "failed", 120), run.status()
    seen = ls.file(target).read() if target.exists() else None
    status = wait_until(lambda: run.wait(120), 120)
    if status["state"] == "failed":
        assert is_changed and not copy and f"{source}: it has changed" in status["error"], status
    else:
        assert np.array_equal(ls.file(target).read(), expected)
    assert seen is None or np.array_equal(seen, expected)
    shutil.rmtree(folder, ignore_errors=True)
    return f"{status['state']} {'at once' if status['attempts'] == 1 else 'after a restart'}"


def kill(machine):
    machine.kill()
    machine.start()


def pause(machine):
    machine.send(signal.SIGSTOP)
    time.sleep(6)
    machine.send(signal.SIGCONT)


def cut_off(machine):
    machine.stop_sending()
    time.sleep(6)
    machine.reconnect()


def campaign(root):
    cluster, shared, rng, is_over = Cluster(root, [2, 2, 2]), root / "shared", random.Random(1), threading.Event()
    outcomes, restarted = [], "succeeded after a restart"
    shared.mkdir()
    cluster.admin.set_folders("admin", write=marked(shared))

    def work(user):
        numbers, own = itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()), random.Random(user)
        for number in numbers:
            outcomes.append(one_run(ls.connect(), shared / f"{user}-{number}", own))

    def await_new(pattern):
        before, deadline = set(glob.glob(f"{shared}/{pattern}")), time.monotonic() + 60
        while set(glob.glob(f"{shared}/{pattern}")) <= before and time.monotonic() < deadline:
            time.sleep(0.0002)

    with ThreadPoolExecutor() as pool:
        users = [pool.submit(work, user) for user in range(3)]
        try:
            # A fault may miss every run, so more follow until one has hit.
            further = itertools.takewhile(lambda _: restarted not in outcomes, [(kill, False)] * 20)
            each_once = itertools.product([kill, pause, cut_off], [False, True])
            for fault, on_scheduler in itertools.chain(each_once, further):
                victim = cluster.scheduler() if on_scheduler else rng.choice(cluster.worker_machines)
                await_new("*/.*/published-*" if on_scheduler else "*/.*/array")
                fault(victim)
                assert wait_until(cluster.is_whole, 120)
        finally:
            is_over.set()
        for user in users:
            user.result()
    print(Counter(outcomes))
    assert restarted in outcomes and not cluster.new_crashes()


def unshared_folder(root):
    cluster, shared = Cluster(root, [1, 1]), root / "shared"
    admin, (sound, bare) = cluster.admin, cluster.worker_machines
    shared.mkdir()
    admin.set_folders("admin", write=marked(shared))

    def submit(name, workers):
        return admin.submit(graph(), {"u": np.full(SHAPE, 0.3)}, outputs={"u": shared / name}, workers=workers)

    def restart(out_of_sight):
        bare.out_of_sight = out_of_sight
        bare.leave()
        bare.start()

    usual = list(bare.out_of_sight)
    for machine in (sound, bare):
        admin.drain(machine.host)
    alone, spread = submit("alone.npy", 1), submit("spread.npy", 2)
    spread.cancel()
    restart([*usual, shared])
    admin.drain(bare.host, False)
    with pytest.raises(ls.RunFailed, match="not all workers share"):
        alone.result(120)
    assert not (shared / "alone.npy").exists()
    admin.drain(sound.host, False)
    assert wait_until(cluster.is_whole, 120)
    with pytest.raises(ls.RunFailed, match="not all workers share"):
        spread.resume().result(120)
    assert not (shared / "spread.npy").exists()
    with pytest.raises(ls.Refused, match="not all workers share"):
        submit("late.npy", 1)
    assert wait_until(lambda: os.listdir(shared) == [MARKER], 120)
    restart(usual)
    assert wait_until(cluster.is_whole, 120)
    assert np.array_equal(*(run.resume().result(120)["u"].read() for run in (alone, spread)))


@pytest.mark.timeout(600)
@pytest.mark.parametrize("scene", [campaign, unshared_folder])
def test_outputs_are_whole_and_right_or_absent(tmp_path, scene):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, scene.__name__, tmp_path), env=environment, check=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
