"""A site's store in a folder."""

import threading

import numpy as np
import psutil
from issue_support import elusive_issue, known_issue
from launch_support import machines
from site_support import SiteFolder
from test_site_store import start_with


@known_issue
def test_a_worker_with_the_nodes_account_can_read_an_upload_in_the_sites_folder(tmp_path):
    site = SiteFolder(tmp_path / "site")
    with machines(tmp_path / "cluster", 1, workers=1) as (coordinator, workers):
        start_with(site, coordinator, workers).upload(np.arange(1e5))
        owners = {(site.location / name).stat().st_uid for name in site.objects()}
        assert psutil.Process(workers.process.pid).uids().effective not in owners


@elusive_issue
def test_a_chunk_without_pointers_is_called_lost_while_the_folder_is_away(tmp_path):
    site, away, x = SiteFolder(tmp_path / "site"), tmp_path / "away", np.arange(1e5)
    with machines(tmp_path / "cluster", 1, workers=1) as (coordinator, workers):
        upload = start_with(site, coordinator, workers).upload(x)
        digests = [name.rsplit("/")[-1][:64] for name in site.objects()]
        site.location.rename(away)
        for digest in digests:
            (coordinator.data / "store/chunks" / digest[:2] / digest).unlink()
        threading.Timer(10, away.rename, [site.location]).start()
        assert np.array_equal(upload.read(), x)
