"""Chunks that no upload or run names yet."""

import os

from issue_support import known_issue
from launch_support import http

import loomsplit as ls


@known_issue
def test_chunks_that_nothing_names_pass_the_quota():
    headers = {"Loomsplit-User": "ada", "Content-Type": "application/octet-stream"}
    with ls.LocalCluster(1) as cluster:
        cluster.set_limits("ada", max_bytes=1 << 20)
        url = f"{cluster.url}/v1/chunks"
        assert not all(http("POST", url, 60, data=os.urandom(4 << 20), headers=headers).ok for _ in range(8))
