"""A site's store in a folder."""

import numpy as np
import psutil
from issue_support import known_issue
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
