"""Objects of the site's store that can't be read for a while, or that only other disks know."""

import contextlib
import shutil
import time

import numpy as np
from launch_support import eventually, kill, machines, start
from s3_support import FaultyEndpoint
from site_support import SiteBucket, SiteFolder
from test_launch_stores import await_repair, client_of, health_text, tool
from test_site_store import start_with

import loomsplit as ls

X = np.arange(1 << 17)


@contextlib.contextmanager
def upload_whose_reads_get(tmp_path, server, answer):
    with FaultyEndpoint(server) as endpoint, machines(tmp_path / "cluster", 1, workers=1) as everyone:
        client = start_with(SiteBucket(server, endpoint.endpoint), *everyone)
        upload = client.upload(X)
        endpoint.fault = lambda request: answer if f"-{X.nbytes}-" in request.path else None
        yield everyone[0], endpoint, upload


def test_a_run_waits_for_an_unreadable_object_at_no_cost_in_attempts(tmp_path, s3_server):
    with upload_whose_reads_get(tmp_path, s3_server, (403, "InvalidObjectState")) as (coordinator, endpoint, upload):
        job = client_of(coordinator).submit(ls.trace(lambda x: {"sum": x.sum()}, x=upload), {"x": upload})
        eventually(lambda: "it waits for the site's store" in str(job.status().get("queue")))
        attempts = job.status()["attempts"]
        time.sleep(6)
        assert job.status()["attempts"] == attempts and "runs wait for the site's store" in health_text(coordinator)
        endpoint.fault = lambda _: None
        assert job.result(120)["sum"] == X.sum()


def test_a_throttled_object_is_named_and_not_called_lost(tmp_path, s3_server):
    with upload_whose_reads_get(tmp_path, s3_server, (503, "SlowDown")) as (coordinator, endpoint, upload):
        words = tool("await-repair", coordinator).stderr
        assert "fails to give just now" in words and upload.id in words and "no copy left" not in words
        assert "lost" not in health_text(coordinator)
        endpoint.fault = lambda _: None
        eventually(lambda: tool("await-repair", coordinator).returncode == 0)


def test_one_can_go_back_to_the_data_from_before_a_recovery(tmp_path):
    with machines(tmp_path / "cluster", 1, workers=1) as everyone:
        coordinator = everyone[0]
        start_with(SiteFolder(tmp_path / "site"), *everyone)

        def recover_from(disk, aside):
            kill(*everyone)
            coordinator.data.rename(tmp_path / aside)
            shutil.move(disk, coordinator.data)
            assert tool("recover", coordinator).returncode == 0
            start(*everyone)

        coordinator.copy_disk()
        await_repair(coordinator)
        upload = client_of(coordinator).upload(X)
        recover_from(coordinator.folder / "copy", aside="later")
        for _ in range(2):
            await_repair(coordinator)
        recover_from(tmp_path / "later", aside="earlier")
        await_repair(coordinator)
        assert np.array_equal(client_of(coordinator).uploaded(upload.id).read(), X)
