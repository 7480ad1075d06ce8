"""Storage that hangs or fails holds up only the runs that use it."""

import contextlib
import os
import signal
import time

import numpy as np
import pytest
from issue_support import Network, aside, elusive_issue, has_ended, heavy_issue, iterating, known_issue, reach
from launch_support import machines, paused, processes
from s3_support import FaultyEndpoint, S3Server
from site_support import SiteBucket
from test_launch_stores import tool
from test_site_store import start_with
from testbed import run, wait_until

import loomsplit as ls

ONES = ls.trace(lambda k: {"u": ls.ones(1000) * k}, k=1.0)


@contextlib.contextmanager
def hung(folder, *prefix):
    """Each use of it blocks, as on a hard mount whose server is away. It is FUSE, which nobody serves."""
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("it needs /dev/fuse")
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        run(*prefix, "mount", "-inc", "-t", "fuse", "-o", options, "hung", folder, pass_fds=[device.fileno()])
        yield


def stirring(size):
    def program(trips):
        return {"u": ls.fori_loop(0, trips, lambda _, x: ls.sin(ls.roll(x, 1)), ls.arange(size) * 1.0, name="steps")}

    return ls.trace(program, trips=1)


@known_issue
def test_hung_folder_stops_all_users_files(tmp_path):
    def write(client, path):
        return client.submit(ONES, {"k": 1.0}, outputs={"u": path}).wait()

    cluster, folders = Network(tmp_path, [1]), [tmp_path / "ada", tmp_path / "bob"]
    ada, bob = (folder.mkdir() or cluster.user(folder.name, folder) for folder in folders)
    with hung(folders[0], "nsenter", "-m", "-t", cluster.worker_machines[0].process.pid):
        for number in range(4):
            aside(write, ada, folders[0] / f"{number}.npy")
        time.sleep(5)
        assert wait_until(aside(write, bob, folders[1] / "u.npy").done, 15)


@heavy_issue(300)
def test_one_hung_mount_hangs_the_run(tmp_path):
    cluster = Network(tmp_path, [1, 1])
    (folder := tmp_path / "ada").mkdir()
    ada = cluster.user("ada", folder)
    job = ada.submit(stirring(10**6), {"trips": 4000}, outputs={"u": folder / "u.npy"}, workers=2)
    iterating(job)
    with hung(folder, "nsenter", "-m", "-t", cluster.crew(job)[0].process.pid):
        assert wait_until(lambda: has_ended(job), 160)


@heavy_issue(240)
def test_paused_machine_stalls_publishing(tmp_path):
    cluster = Network(tmp_path, [4, 8], 400 << 20)
    (folder := tmp_path / "ada").mkdir()
    ada, unused = cluster.user("ada", folder), cluster.worker_machines[1]
    cluster.admin.drain(unused.host)
    jobs = ada.sweep(stirring(20_000), [{"trips": 20_000}] * 24, outputs={"u": f"{folder}/{{}}.npy"}, workers=1)
    reach(lambda: any(folder.glob("*.npy")))
    cluster.admin.drain(unused.host, False)
    unused.send(signal.SIGSTOP)
    statuses = [job.wait(120) for job in jobs]
    assert max(each["seconds"]["store"] for each in statuses if each["attempts"] == 1) < 8


@elusive_issue
def test_silent_s3_node_blocks_outputs(tmp_path):
    with S3Server(tmp_path / "s3") as server, FaultyEndpoint(server, lambda _: time.sleep(1000)) as silent:
        cluster = ls.LocalCluster(1, s3=server.write_account(tmp_path / "s3.toml", server.endpoint, silent.endpoint))
        urls = [f"s3://{server.make_bucket()}/u.npy" for _ in range(4)]
        submissions = [aside(lambda url: cluster.submit(ONES, {"k": 1.0}, outputs={"u": url}), url) for url in urls]
        assert wait_until(lambda: all(each.done() and each.result() for each in submissions), 45)


@contextlib.contextmanager
def upload_whose_reads_get(tmp_path, answer):
    with S3Server(tmp_path / "s3") as server, FaultyEndpoint(server) as endpoint, \
            machines(tmp_path / "cluster", 1, workers=1) as everyone:
        client = start_with(SiteBucket(server, endpoint.endpoint), *everyone)
        upload = client.upload(np.random.rand(1 << 17))
        endpoint.fault = lambda request: answer if "-1048576-" in request.path else None
        yield everyone[0], client, upload


@heavy_issue(300)
def test_unreadable_object_uses_up_attempts(tmp_path):
    with upload_whose_reads_get(tmp_path, (403, "InvalidObjectState")) as (_, client, upload):
        job = client.submit(ls.trace(lambda x: x.sum(), x=upload), {"x": upload})
        assert not wait_until(lambda: job.status()["state"] == "failed", 130)


@heavy_issue(200)
def test_throttled_bucket_is_called_lost(tmp_path):
    with upload_whose_reads_get(tmp_path, (503, "SlowDown")) as (coordinator, _, _):
        assert "no copy left" not in tool("await-repair", coordinator, "--timeout", 25).stderr


@heavy_issue(240)
def test_finished_run_waits_for_the_store_past_its_time_limit():
    cluster, trips = ls.LocalCluster(1), 10**7
    job = cluster.submit(stirring(16), {"trips": trips}, time_limit=30, checkpoint_every=0)
    iterating(job)
    with paused(processes(cluster, "store")):
        reach(lambda: job.status()["loops"]["steps"]["iteration"] == trips)
        assert wait_until(lambda: has_ended(job), 60)
