"""Uploads that are too large for the storage nodes to hash, of objects that have rotted in the site's store."""

import re
import time

import numpy as np
import pytest
from launch_support import API_PORT, admin_login, http, machines
from s3_support import FaultyEndpoint
from site_support import SiteBucket
from test_site_store import start_with

# A node looks at 32 objects at once, and hashes for half a second.
CHUNKS, CHUNK_BYTES, SECONDS_A_READ = 36, 4 << 20, 0.6


class SlowBucket:
    """A relay's fault. It changes no ETag."""

    def __init__(self):
        self.rotten, self.is_slow = set(), False

    def __call__(self, request):
        name = re.search(r"\w{64}-\d+-\w{32}", request.path)
        is_read = name and request.command == "GET" and request.headers["range"] != "bytes=0-0"
        time.sleep(SECONDS_A_READ if is_read and self.is_slow else 0)
        start = b"rot" if is_read and name[0] in self.rotten else b""
        request.answer = lambda *reply: type(request).answer(request, *reply[:2], start + reply[2][len(start) :])


@pytest.fixture
def cluster(s3_server, tmp_path):
    with machines(tmp_path / "cluster", 1, workers=1) as group, FaultyEndpoint(s3_server, SlowBucket()) as relay:
        client = start_with(site := SiteBucket(s3_server, relay.endpoint), *group)
        yield client, site, relay.fault, admin_login(tmp_path / "cluster", f"{group[0].host}:{API_PORT}")
        for name in site.objects():
            s3_server.delete(name)


@pytest.mark.parametrize("earlier", ["has just ended", "was given up"])
def test_an_upload_rests_on_no_earlier_uploads_word(cluster, earlier):
    client, site, bucket, login = cluster
    x = np.random.default_rng(0).integers(0, 256, (CHUNKS, CHUNK_BYTES), np.uint8)
    if earlier == "has just ended":
        client.upload(x)
    else:
        headers = {"Authorization": f"Bearer {login['token']}", "Content-Type": "application/octet-stream"}
        for row in x:
            url = f"{login['url']}/v1/chunks"
            http("POST", url, 60, data=row.tobytes(), headers=headers, verify=login["ca"]).raise_for_status()
    names = sorted(name.rpartition("/")[2] for name in site.objects())
    bucket.rotten, bucket.is_slow = set(names[-2:]), True  # A node comes to these last.
    again = client.upload(x)
    bucket.is_slow = False
    assert len(names) == CHUNKS and np.array_equal(again.read(), x)


def test_an_upload_that_cannot_send_again_still_ends(cluster, tmp_path):
    client, _, bucket, _ = cluster
    streamed = np.memmap(tmp_path / "big-endian", ">u4", "w+", shape=CHUNKS * CHUNK_BYTES // 4)
    streamed[:] = np.arange(streamed.size)
    (tmp_path / "big-endian").unlink()
    bucket.is_slow = True
    upload = client.upload(streamed)
    bucket.is_slow = False
    assert np.array_equal(upload.read(), streamed)
