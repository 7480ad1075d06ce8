"""Copies and disks that are sound are used, once a fault has ended."""

import contextlib
import time

import numpy as np
from issue_support import Network, churn, iterating, known_issue, reach, traced
from launch_support import machines
from test_machines import health, login, start
from testbed import run, wait_until

import loomsplit as ls


@known_issue
def test_cut_discards_quick_checkpoint(tmp_path):
    """An earlier cut of the third machine has healed, when the run's two machines lose each other."""
    cluster = Network(tmp_path, [2, 2, 2])
    graph, inputs = traced(lambda x, trips: churn(ls.shard(x, 12), trips), 1 << 22)
    first, second, third = cluster.worker_machines
    earlier = cluster.admin.submit(graph, inputs, workers=6)
    iterating(earlier)
    third.stop_hearing(first.host, second.host)
    wait_until(lambda: len(earlier.status()["failures"]) > 1, 9)
    third.reconnect()
    earlier.cancel()
    job = cluster.admin.submit(graph, inputs, workers=4, checkpoint_every=2)
    taken = reach(lambda: job.status()["checkpoints"])[-1]["iteration"]
    used = sorted({machine.host for machine in cluster.crew(job)})
    cluster.machine(used[-1]).stop_hearing(used[0])
    resumed_from = iterating(job, attempt=2)["resumed_from"]
    assert max((point["iteration"] for point in resumed_from), default=0) >= taken


@known_issue
def test_disks_that_drop_in_turn_stop_the_cluster(tmp_path):
    with machines(tmp_path, 3) as everyone:
        disks = {machine.folder / "disk": machine.data for machine in everyone[:2]}
        for disk, data in disks.items():
            disk.mkdir()
            data.mkdir(mode=0o700)
            run("mount", "-t", "tmpfs", "-o", "mode=700", "disk", disk)
            run("mount", "--bind", disk, data)
        start(everyone)
        reach(lambda: all(map(health, everyone)))
        for data in disks.values():
            run("umount", "--lazy", data)
            time.sleep(12)
        for disk, data in disks.items():
            run("mount", "--bind", disk, data)
        time.sleep(5)
        assert wait_until(lambda: all(map(health, everyone)), 40)


@known_issue
def test_stores_mounted_late_lose_an_upload(tmp_path):
    with machines(tmp_path, 3) as everyone:
        start(everyone)
        reach(lambda: all(map(health, everyone)))
        for machine in everyone:
            machine.kill()
            run("mount", "-t", "tmpfs", "-o", "mode=700", "bare-mount-point", machine.data / "store")
        start(everyone)
        wait_until(lambda: all(map(health, everyone)), 20)
        acknowledged = None
        with contextlib.suppress(ls.Unavailable):
            acknowledged = ls.connect(**login(tmp_path, everyone)).upload(np.arange(20_000.0))
        assert acknowledged is None


@known_issue
def test_hung_etcd_stops_all_collection(tmp_path):
    """An etcd that keeps crashing counts as hung. No node frees room while a coordinator has `etcd/differed`."""
    with machines(tmp_path, 3) as everyone:
        start(everyone)
        reach(lambda: all(map(health, everyone)))
        victim = everyone[0]
        time.sleep(5)
        victim.stop()
        with open(victim.data / "etcd/data/member/snap/db", "r+b") as database:
            database.write(b"x" * 8192)
        victim.start()
        reach(lambda: victim.said("votes again"), 80)
        assert not (victim.data / "etcd" / "differed").exists()
