"""A user's folder or S3 that hangs, for one machine or for all, holds up only the runs that use it."""

import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from launch_support import marked
from s3_support import S3Server
from stalling_mount import OPEN, READ, stalling
from testbed import NETWORK, Cluster, hung, isolated, wait_until, why_no_namespaces

import loomsplit as ls

X = np.arange(1e6)
NUMBERS = itertools.count()
#: Less than storage may be silent, so a run that waits for another's fails the test.
BYSTANDERS_SECONDS = 18


def double_on_both(x):
    outputs = {}
    for device, name in enumerate("yz"):
        with ls.device(device):
            outputs[name] = x * 2 + device
    return outputs


DOUBLE = ls.trace(double_on_both, x=X)


class User:
    def __init__(self, cluster, name, *more):
        self.folder = cluster.root / name
        self.folder.mkdir()
        np.save(self.folder / "x.npy", X)
        self.client = ls.connect(token=cluster.admin.add_user(name))
        cluster.admin.set_folders(name, write=[marked(self.folder), *more])

    def submit(self, place, reads=True):
        x = self.client.file(f"{place}/x.npy") if reads else X
        outputs = {name: f"{place}/{next(NUMBERS)}.npy" for name in "yz"}
        return self.client.submit(DOUBLE, {"x": x}, outputs=outputs, workers=2)

    def expect_a_quick_run(self):
        run = ThreadPoolExecutor().submit(lambda: expect_right(self.submit(self.folder)))
        assert run.exception(BYSTANDERS_SECONDS) is None, run.exception()


def expect_right(job):
    assert np.array_equal(job.result(150)["y"].read(), 2 * X)


def mounts_of(machine):
    return "nsenter", "-m", "-t", machine.process.pid


def warnings_of(cluster):
    return " ".join(cluster.admin.health()["warnings"])


@contextlib.contextmanager
def held_in_the_queue(cluster):
    for machine in cluster.worker_machines:
        cluster.admin.drain(machine.host)
    yield
    for machine in cluster.worker_machines:
        cluster.admin.drain(machine.host, False)


def ask_in_vain(client, path):
    with contextlib.suppress(ls.Unavailable):
        client.file(path)


def check_outages(cluster, place, name, hanging_for):
    ada, bob = User(cluster, "ada", place), User(cluster, "bob")
    with contextlib.ExitStack() as faults:
        with held_in_the_queue(cluster):
            jobs = [ada.submit(place, reads) for reads in (False, True)]
            faults.enter_context(hanging_for(cluster.worker_machines[0]))
        bob.expect_a_quick_run()
        for job in jobs:
            expect_right(job)
            assert str(place) in job.status()["failures"][0]["cause"]

        with held_in_the_queue(cluster):
            jobs = [ada.submit(place, reads) for reads in (False, True)]
            faults.enter_context(hanging_for(cluster.worker_machines[1]))
        for number in range(12):
            threading.Thread(target=ask_in_vain, args=[ada.client, f"{place}/{number}.zarr"], daemon=True).start()

        def all_wait():
            bob.expect_a_quick_run()
            ada.expect_a_quick_run()
            return all(name in str(job.status().get("queue")) for job in jobs) and name in warnings_of(cluster)

        assert wait_until(all_wait, 150)
    for job in jobs:
        expect_right(job)
    assert "avoided" not in warnings_of(cluster) and not cluster.new_crashes()


def folder(root):
    (place := root / "scratch").mkdir()
    marked(place)
    np.save(place / "x.npy", X)
    check_outages(Cluster(root, [1, 1]), place, f"the file system at {place}", lambda on: hung(place, *mounts_of(on)))


def bucket(root):
    @contextlib.contextmanager
    def hanging_for(machine):
        machine.stop_hearing_port(server.port)
        yield
        machine.reconnect()

    server = S3Server(root / "s3", f"{NETWORK}.254", 9000)
    cluster = Cluster(root, [1, 1], ["--s3", server.write_account(root / "s3.toml")])
    with server:
        np.save(root / "x.npy", X)
        place = server.copy_in(root / "x.npy", server.make_bucket()).removesuffix("/x.npy")
        check_outages(cluster, place, f"the bucket {place}", hanging_for)


def open_files(root):
    """Closing such a file hangs too, also for a process that merely inherits it, or has been killed."""
    cluster, places = Cluster(root, [1]), {OPEN: root / "opened", READ: root / "read"}
    ada, bob = User(cluster, "ada", *places.values()), User(cluster, "bob")
    for last, place in places.items():
        place.mkdir()
        marked(place)
        np.save(place / "x.npy", X)
        with contextlib.ExitStack() as faults:
            with held_in_the_queue(cluster):
                job = ada.submit(place)
                has_stalled = faults.enter_context(stalling(place, last, *mounts_of(cluster.worker_machines[0])))
            assert has_stalled.wait(60)
            job.cancel()
            bob.expect_a_quick_run()
            assert wait_until(lambda: [each["state"] for each in cluster.admin.workers()] == ["idle"], 18)
    assert not cluster.new_crashes()


def slow_calls(root):
    cluster = Cluster(root, [1])
    ada = User(cluster, "ada")
    x = ls.file(ada.folder / "x.npy")
    with hung(ada.folder, *mounts_of(cluster.worker_machines[0])):
        submission = ThreadPoolExecutor().submit(ada.client.submit, DOUBLE, {"x": x})
        time.sleep(26)
        assert not submission.done(), submission.exception()


@pytest.mark.timeout(600)
@pytest.mark.parametrize("case", ["folder", "bucket", "open_files", "slow_calls"])
def test_only_the_runs_that_use_it_are_held_up(tmp_path, case):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    if case == "bucket":
        S3Server.expect_installed()
    elif not os.access("/dev/fuse", os.W_OK):
        pytest.skip("it needs /dev/fuse")
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, case, tmp_path), env=environment, check=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
