"""Runs whose large data is in the site's store, while machines, disks and that store fail."""

import contextlib
import functools
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from injector import KINDS, Scene
from s3_support import S3Server
from site_support import SiteBucket, SiteFolder
from testbed import NETWORK, Cluster, isolated, run, wait_until, why_no_namespaces

import loomsplit as ls
from loomsplit.cluster import find_program

SIZE = 1 << 18
FAULTS = {
    "folder": ["worker_machine_crash", "old_disk", "scheduler_crash", "corrupt_chunks", "everything_crashes"],
    "bucket": ["worker_cut", "empty_disk", "scheduler_pause", "clocks_ahead"],
}


@functools.cache
def graph(size=SIZE):
    def stage(_, x):
        x = ls.fori_loop(0, 200, lambda _, x: 3.97 * x * (1 - x), 0.9 * x + 0.1 * ls.roll(x, 1))
        ls.save("stage", x)
        return x

    return ls.trace(lambda x, stages: {"x": ls.fori_loop(0, stages, stage, x)}, x=np.empty(size), stages=0)


def inputs(seed, size=SIZE):
    return {"x": np.random.default_rng(seed).uniform(0.1, 0.9, size), "stages": 2}


@functools.cache
def counter():
    def count(x):
        return ls.fori_loop(0, 2**50, lambda _, x: ls.roll(x, 1) + 1, x, name="count")

    return ls.trace(count, x=np.arange(SIZE))


def insist(call):
    return wait_until(lambda: [call()], 300)[0]


def check(job, seed):
    expected = ls.run_local(graph(), inputs(seed))["x"]
    assert np.array_equal(insist(lambda: job.result(300)["x"]), expected)
    assert np.array_equal(insist(lambda: job.saved("stage")[-1]), expected)


def count_of(endless):
    """The iterations of its durable checkpoint, which must be a true state."""
    with contextlib.suppress(ls.NotFound):
        state = endless.state("count")
        assert np.array_equal(state.value, np.roll(np.arange(SIZE), state.iteration) + state.iteration)
        return state.iteration


def traffic_of(machines):
    lines = (run(*each.inside("grep", "eth0", "/proc/net/dev")).split() for each in machines)
    return sum(int(line[1]) + int(line[9]) for line in lines)


def check_that_bytes_pass_the_nodes_by(cluster):
    large, admin = inputs(0, 16 * SIZE), cluster.admin
    upload, before = admin.upload(large["x"]), traffic_of(cluster.coordinators)
    assert admin.submit(graph(16 * SIZE), {"x": upload, "stages": 1}, workers=4).wait(300)["state"] == "succeeded"
    assert traffic_of(cluster.coordinators) - before < large["x"].nbytes / 2


@contextlib.contextmanager
def server_paused(site):
    site.server.process.send_signal(signal.SIGSTOP)
    yield
    site.server.process.send_signal(signal.SIGCONT)


def campaign(kind, root):
    cluster, is_over = Cluster(root, [2, 2, 1]), threading.Event()
    scene = Scene(cluster, random.Random(1))
    if kind == "folder":
        site, outages = SiteFolder(root / "site"), [SiteFolder.outage]
    else:
        server = S3Server(root / "site", f"{NETWORK}.254")
        server.start()
        site, outages = SiteBucket(server), [SiteBucket.outage, server_paused]
    for machine in cluster.coordinators:
        site.configure(machine.config)
        machine.leave()
        machine.start()
        assert wait_until(cluster.is_whole, 120)
    assert wait_until(lambda: site.is_labelled() and all(not each.health()["warnings"] for each in cluster.direct), 120)
    check_that_bytes_pass_the_nodes_by(cluster)
    endless = cluster.admin.submit(counter(), {"x": np.arange(SIZE)}, workers=2, checkpoint_every=1)
    assert wait_until(lambda: count_of(endless), 300)
    shutil.rmtree(scene.old_data)
    scene.copy_disk(scene.old_data)  # It points to objects that will be gone.

    def work(user):
        client, jobs = ls.connect(), []
        for seed in itertools.takewhile(lambda _: not is_over.wait(0.5), itertools.count(user * 10_000 + 1)):
            jobs.append((insist(lambda: client.submit(graph(), inputs(seed), workers=3, key=str(seed))), seed))
            check(*jobs[-1])
        return jobs

    with ThreadPoolExecutor() as pool:
        users = [pool.submit(work, user) for user in range(2)]
        try:
            for fault in [KINDS[name].inject(scene) for name in FAULTS[kind]] + [outage(site) for outage in outages]:
                known = set(site.objects())
                assert wait_until(lambda: set(site.objects()) - known, 120)
                with fault:
                    time.sleep(4)
                assert wait_until(cluster.is_whole, 300)
        finally:
            is_over.set()
        jobs = [job for user in users for job in user.result()]
    insist(endless.cancel)
    run(find_program(), "await-repair", "--config", cluster.coordinators[0].config)
    assert count_of(endless) and len(jobs) > len(FAULTS[kind])
    for job, seed in jobs:
        check(cluster.admin.run(job.id), seed)
    assert not cluster.new_crashes()


@pytest.mark.timeout(900)
@pytest.mark.parametrize("kind", FAULTS)
def test_nothing_in_the_sites_store_is_lost_or_wrong(tmp_path, kind):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    if kind == "bucket":
        S3Server(tmp_path)  # It skips the test if there is none.
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, kind, tmp_path), env=environment, check=True)
    shutil.rmtree(tmp_path / "site")


if __name__ == "__main__":
    campaign(sys.argv[1], Path(sys.argv[2]))
