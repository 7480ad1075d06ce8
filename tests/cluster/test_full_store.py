"""A store whose disk is full: a small tmpfs, in a mount namespace of the test's own."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time

import numpy as np
import pytest
from launch_support import eventually, http
from testbed import isolated, run, why_no_namespaces

import loomsplit as ls

MIB = 1 << 20


def logistic(saves):
    def program(x):
        def step(i, x):
            ls.cond(i < saves, lambda: ls.save("x", x), lambda: None)
            return 3.9 * x * (1 - x)

        return {"x": ls.fori_loop(0, 2**60, step, x, name="time")}

    return program


def noise(mib):
    return np.random.default_rng().uniform(0.1, 0.9, int(mib * MIB) // 8)


def one_user_fills_it_and_frees_it(cluster, disk):
    ann, bob = (ls.connect(cluster.url, user=name) for name in ("ann", "bob"))
    kept = bob.upload(values := noise(8))
    x = noise(4)
    filler = ann.submit(ls.trace(logistic(2**60), x=x), {"x": x}, workers=1)
    failure = eventually(lambda: filler.status()["failures"])[0]
    assert failure["worker"] is None and "disk is full" in failure["cause"]
    # Nodes are asked four times a second, and the disk can fill between two questions.
    assert "short of room" in eventually(lambda: cluster.health()["warnings"], seconds=2)[0]
    small = bob.submit(ls.trace(lambda x: {"y": ls.sum(ls.shard(x, axis=0))}, x=values), {"x": kept}, workers=2)
    assert small.wait(60)["placement"]["workers"] == 2

    eventually(lambda: len(filler.saved("x")) >= 30)
    filler.cancel()
    with pytest.raises(ls.Refused, match="disk is full"):
        ann.upload(noise(200))
    saved = len(filler.saved("x"))
    assert np.array_equal(filler.saved("x")[0], x)
    filler.delete()
    eventually(lambda: shutil.disk_usage(disk).free > 4 * saved * MIB, seconds=30)

    def upload(array):
        with contextlib.suppress(ls.Refused):
            return bob.upload(array)

    for large in (noise(3 * saved), noise(3 * saved)):  # The second fits only in the first's room.
        eventually(lambda: upload(large), seconds=30).delete()
    assert np.array_equal(kept.read(), values)


def a_cancelled_run_is_read_and_deleted(cluster, disk):
    x = noise(0.01)
    cancelled = cluster.submit(ls.trace(logistic(5), x=x), {"x": x}, checkpoint_every=0.05)
    eventually(lambda: len(cancelled.saved("x")) == 5 and any(c["durable"] for c in cancelled.status()["checkpoints"]))
    with open(f"{disk}/filler", "wb") as filler:  # What is left is for etcd.
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 10 * MIB)
    cancelled.cancel()
    assert len(cancelled.saved("x")) == 5 and cancelled.state("time").iteration > 0 and not list(cancelled.logs())
    cancelled.delete()
    assert not cluster.runs()


def a_run_waits_for_the_memory_of_a_checkpoint(cluster, disk):
    def submit(size, **options):
        def program(seed):
            return ls.sum(ls.fori_loop(0, 2**60, lambda _, x: 3.9 * x * (1 - x), ls.arange(size) * 1e-8 + seed))

        return cluster.submit(ls.trace(program, seed=0.1), {"seed": 0.1}, workers=2, **options)

    with open(f"{disk}/filler", "wb") as filler:  # What is left is less than a checkpoint.
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 40 * MIB)
    first = submit(8_000_000, checkpoint_every=1)
    had = eventually(lambda: first.status()["checkpoints"])[-1]["iteration"]
    second = submit(24_000_000, checkpoint_every=0)
    first.cancel()
    eventually(lambda: "until the store takes them" in str(second.status().get("queue")))
    assert second.status()["attempts"] == 0
    os.remove(f"{disk}/filler")
    eventually(lambda: second.status()["attempts"], seconds=120)
    second.cancel()
    first.resume()
    assert eventually(lambda: first.status()["resumed_from"])[0]["iteration"] >= had


def a_run_whose_log_has_filled_it_says_so(cluster, disk):
    def iteration():
        return job.status().get("loops", {}).get("steps", {}).get("iteration", 0)

    def stands_still():
        before = iteration()
        time.sleep(2)
        return iteration() == before

    with open(f"{disk}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 100 * MIB)
    x = np.arange(4096.0)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: ls.log("x", x) or x + 1, x, name="steps"), x=x)
    job = cluster.submit(graph, {"x": x}, workers=1)
    eventually(lambda: "short of room" in str(cluster.health()["warnings"]) and stands_still(), seconds=200)
    eventually(lambda: re.search(r"\b(full|room)\b", str(job.status())), seconds=15)


def health_says_so_and_it_starts_again(cluster, disk):
    upload, graph = cluster.upload(noise(20)), ls.trace(lambda x: -x, x=0.0)
    earlier = cluster.submit(graph, {"x": 2.0}, key="earlier").wait(60)["id"]
    with open(f"{disk}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 10 * MIB)
    eventually(lambda: http("GET", f"{cluster.url}/v1/health").status_code == 503)
    cluster.close()
    with ls.LocalCluster(workers=1, dir=f"{disk}/cluster") as again:
        eventually(lambda: http("GET", f"{again.url}/v1/health").status_code == 503)
        with pytest.raises(ls.Refused, match="disk is full"):
            again.submit(graph, {"x": 1.0})
        assert again.submit(graph, {"x": 2.0}, key="earlier").id == earlier
        again.uploaded(upload.id).delete()
        os.remove(f"{disk}/filler")
        eventually(lambda: http("GET", f"{again.url}/v1/health").ok)


SCENES = [
    one_user_fills_it_and_frees_it,
    a_cancelled_run_is_read_and_deleted,
    a_run_waits_for_the_memory_of_a_checkpoint,
    a_run_whose_log_has_filled_it_says_so,
    health_says_so_and_it_starts_again,
]


@pytest.mark.parametrize("scene", SCENES)
def test_on_a_full_disk(tmp_path, scene):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, tmp_path, scene.__name__), env=environment, check=True)


if __name__ == "__main__":
    run("ip", "link", "set", "lo", "up")
    run("mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "disk", sys.argv[1])
    with ls.LocalCluster(workers=2, dir=f"{sys.argv[1]}/cluster", worker_memory="300MB") as started:
        globals()[sys.argv[2]](started, sys.argv[1])
