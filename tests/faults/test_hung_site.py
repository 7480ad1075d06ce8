"""A site's store that hangs, for one machine or for all, holds up only the runs whose data nobody reaches."""

import contextlib
import itertools
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from s3_support import S3Server
from site_support import SiteBucket, SiteFolder
from testbed import NETWORK, Cluster, hung, isolated, wait_until, why_no_namespaces

import loomsplit as ls

SEEDS = itertools.count()


def fresh_array():
    return np.random.default_rng(next(SEEDS)).random(1 << 18)


def double(client, x):
    return client.submit(ls.trace(lambda x: {"x": x * 2}, x=x), {"x": x}, workers=2, progress=False)


def seconds_for_a_run(client):
    x, began = fresh_array(), time.monotonic()
    job = double(client, x)
    assert np.array_equal(job.result(120)["x"], x * 2)
    assert not [each for each in job.status()["failures"] if "store" in each["cause"]]
    return time.monotonic() - began


@contextlib.contextmanager
def hanging_for(site, machines):
    with contextlib.ExitStack() as faults:
        for machine in machines:
            if isinstance(site, SiteFolder):
                faults.enter_context(hung(site.location, "nsenter", "-m", "-t", machine.process.pid))
            else:
                machine.stop_hearing_port(site.server.port)
                faults.callback(machine.reconnect)
        yield


def start_with_site(kind, root):
    cluster = Cluster(root, [1, 1])
    if kind == "folder":
        site = SiteFolder(root / "site")
    else:
        server = S3Server(root / "site", f"{NETWORK}.254")
        server.start()
        site = SiteBucket(server)
    for machine in cluster.coordinators:
        site.configure(machine.config)
        machine.leave()
        machine.out_of_sight = [cluster.worker_machines[0].disk]  # That gives it mounts of its own.
        machine.start()
        assert wait_until(cluster.is_whole, 120)
    assert wait_until(lambda: site.is_labelled() and not warnings_of(cluster), 120)
    return cluster, site


def warnings_of(cluster):
    return " ".join(warning for each in cluster.direct for warning in each.health()["warnings"])


def check_that_other_runs_keep_their_pace(cluster):
    """The first may wait until the silence is noticed. Without a memory of it, one in every 10 s would."""
    seconds_for_a_run(cluster.admin)
    assert wait_until(lambda: "site's store" in warnings_of(cluster), 60)
    for _ in range(4):
        assert seconds_for_a_run(cluster.admin) < 20
        time.sleep(4)


def check(kind, root):
    cluster, site = start_with_site(kind, root)
    client, x = cluster.admin, fresh_array()
    upload = client.upload(x)
    assert site.objects()

    with hanging_for(site, [cluster.worker_machines[0], cluster.coordinators[2]]):
        check_that_other_runs_keep_their_pace(cluster)
        assert f"{cluster.worker_machines[0].host} can't use the site's store" in warnings_of(cluster)

    with hanging_for(site, cluster.machines):
        waiter = double(client, upload)
        check_that_other_runs_keep_their_pace(cluster)
        assert wait_until(lambda: "waits for the site's store" in str(waiter.status().get("queue")), 120)
        assert "runs wait for the site's store" in warnings_of(cluster) and "avoided" not in warnings_of(cluster)
    assert np.array_equal(waiter.result(120)["x"], x * 2)

    before = set(site.objects())
    assert wait_until(lambda: client.upload(fresh_array()) and set(site.objects()) - before, 60)
    assert not cluster.new_crashes()


@pytest.mark.timeout(600)
@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_only_runs_whose_data_nobody_reaches_wait(tmp_path, kind):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    if kind == "bucket":
        S3Server(tmp_path)  # It skips the test if there is none.
    elif not os.access("/dev/fuse", os.W_OK):
        pytest.skip("it needs /dev/fuse")
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, kind, tmp_path), env=environment, check=True)


if __name__ == "__main__":
    check(sys.argv[1], Path(sys.argv[2]))
