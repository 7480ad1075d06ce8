"""A URL that lets a worker write one object can't be made to copy another."""

import contextlib
import http.client
import re
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from launch_support import eventually, machines
from s3_support import FaultyEndpoint
from site_support import SiteBucket
from test_site_store import start_with

import loomsplit as ls

COPY_SOURCE = "x-amz-copy-source"
SEVENS = ls.trace(lambda k: {"u": ls.ones(1 << 21) * k}, k=7.0)


def like_amazon(request):
    signed = parse_qs(urlsplit(request.path).query).get("X-Amz-SignedHeaders", [""])[0]
    return (403, "AccessDenied") if (COPY_SOURCE in request.headers) != (COPY_SOURCE in signed) else None


def with_no_guard(request):
    return (403, "SignatureDoesNotMatch") if re.search(f"[?&]{COPY_SOURCE}=", request.path) else None


def upload_more(client):
    return client.upload(np.random.rand(1 << 17)).id


def write_sevens(cluster, server, url):
    cluster.submit(SEVENS, {"k": 7.0}, outputs={"u": url}).wait(120)
    assert np.array_equal(server.load(url), np.full(1 << 21, 7.0))


@contextlib.contextmanager
def trying_copies(s3_server, server):
    """An endpoint that first tries each write as a copy, and the statuses that those get."""
    bucket, statuses = s3_server.make_bucket(), set()
    s3_server.put(f"{bucket}/private", b"only for Bob")

    def try_as_a_copy(request):
        kind = re.search(r"unfinished|uploadId|/\w{64}-", request.path)
        if request.command == "PUT" and kind and "probe" not in request.path:
            headers = {name: value for name, value in request.headers.items() if name.lower() != "content-length"}
            for path in request.path, request.path.replace(f"&{COPY_SOURCE}=none", ""):
                with contextlib.closing(http.client.HTTPConnection(*behind.server_address)) as connection:
                    connection.request("PUT", path, b"", {**headers, COPY_SOURCE: f"/{bucket}/private"})
                    statuses.add((connection.getresponse().status, kind[0] if kind[0].isalpha() else "chunk"))
        return server(request)

    with FaultyEndpoint(s3_server, server) as behind, FaultyEndpoint(s3_server, try_as_a_copy) as endpoint:
        yield endpoint.endpoint, statuses


@pytest.mark.parametrize("server", [lambda request: None, like_amazon], ids=["MinIO", "Amazon"])
def test_no_write_of_an_output_becomes_a_copy(s3_server, tmp_path, server):
    with trying_copies(s3_server, server) as (endpoint, statuses):
        with ls.LocalCluster(workers=2, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint)) as cluster:
            write_sevens(cluster, s3_server, f"s3://{s3_server.make_bucket()}/u.npy")
    assert statuses == {(403, "unfinished"), (403, "uploadId")}


def test_no_write_to_the_sites_store_becomes_a_copy(s3_server, tmp_path):
    with trying_copies(s3_server, lambda request: None) as (endpoint, statuses), machines(tmp_path, 1, 1) as group:
        client = start_with(site := SiteBucket(s3_server, endpoint), *group)
        eventually(lambda: upload_more(client) and site.objects())
    assert statuses == {(403, "chunk")}


def test_a_sites_store_that_cannot_be_guarded_is_named_and_not_used(s3_server, tmp_path):
    with FaultyEndpoint(s3_server, with_no_guard) as endpoint, machines(tmp_path, 1, 1) as group:
        client = start_with(site := SiteBucket(s3_server, endpoint.endpoint), *group)
        eventually(lambda: upload_more(client) and "trusted_workers" in str(client.health()), pause=1)
        assert not site.objects()


def test_a_server_that_cannot_be_guarded_needs_the_admins_word(s3_server, tmp_path):
    url = f"s3://{s3_server.make_bucket()}/u.npy"
    with FaultyEndpoint(s3_server, with_no_guard) as endpoint:
        account = s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)
        with ls.LocalCluster(workers=1, s3=account) as cluster, pytest.raises(ls.Denied, match="trusted_workers"):
            write_sevens(cluster, s3_server, url)
        account.write_text(account.read_text() + "trusted_workers = true\n")
        with ls.LocalCluster(workers=1, s3=account) as cluster:
            write_sevens(cluster, s3_server, url)
