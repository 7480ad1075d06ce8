"""Uploads that expire, or that many clients make at once."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from launch_support import eventually

import loomsplit as ls


def test_many_jobs_that_upload_one_array_change_it_once(cluster):
    def upload(_):
        return ls.connect(cluster.url, user="many-jobs").upload(np.arange(1000.0), name="mesh").expires_at

    with ThreadPoolExecutor(32) as pool:
        assert len(set(pool.map(upload, range(32)))) == 1


def test_an_expired_upload_is_erased_by_the_next_pass_and_can_be_made_again(cluster):
    client, x = ls.connect(cluster.url, user="expiring"), np.arange(500_000.0)
    client.upload(x, name="label", keep_for=1e-6)
    client.upload(np.ones(3))
    assert eventually(lambda: client.limits("expiring")["stored_bytes"], 120, pause=0.2) < x.nbytes
    assert client.upload(x).name == ""


def test_an_array_that_must_be_sent_again_counts_once():
    x = np.arange(1 << 20)
    with ls.LocalCluster(workers=1) as cluster:
        client = ls.connect(cluster.url, user="modest")
        cluster.set_limits("modest", max_bytes=3 * x.nbytes // 2)
        client.upload(x)
        eventually(lambda: client.limits("modest")["stored_bytes"] >= x.nbytes, 120, pause=0.2)
        for file in cluster.dir.glob("**/chunks/*/*"):
            if file.stat().st_size == x.nbytes // 2:
                file.write_bytes(bytes(x.nbytes // 2))
        time.sleep(2)  # For so long, a coordinator believes what the store last said.
        assert np.array_equal(client.upload(x).read(), x)
