"""With real processes, what the unit tests of S3's client and the site's store show."""

import threading
import time

import numpy as np
from issue_support import aside, heavy_promise
from launch_support import machines
from s3_support import FaultyEndpoint, S3Server
from site_support import SiteFolder
from test_site_store import start_with
from testbed import wait_until

import loomsplit as ls

ONES = ls.trace(lambda k: {"u": ls.ones(1000) * k}, k=1.0)


@heavy_promise(120)
def test_silent_s3_node_blocks_outputs(tmp_path):
    with S3Server(tmp_path / "s3") as server, FaultyEndpoint(server, lambda _: time.sleep(1000)) as silent:
        cluster = ls.LocalCluster(1, s3=server.write_account(tmp_path / "s3.toml", server.endpoint, silent.endpoint))
        urls = [f"s3://{server.make_bucket()}/u.npy" for _ in range(4)]
        submissions = [aside(lambda url: cluster.submit(ONES, {"k": 1.0}, outputs={"u": url}), url) for url in urls]
        assert wait_until(lambda: all(each.done() and each.result() for each in submissions), 45)


@heavy_promise(120)
def test_a_chunk_without_pointers_is_not_called_lost_while_the_folder_is_away(tmp_path):
    site, away, x = SiteFolder(tmp_path / "site"), tmp_path / "away", np.arange(1e5)
    with machines(tmp_path / "cluster", 1, workers=1) as (coordinator, workers):
        upload = start_with(site, coordinator, workers).upload(x)
        digests = [name.rsplit("/")[-1][:64] for name in site.objects()]
        site.location.rename(away)
        for digest in digests:
            (coordinator.data / "store/chunks" / digest[:2] / digest).unlink()
        threading.Timer(10, away.rename, [site.location]).start()
        assert np.array_equal(upload.read(), x)
