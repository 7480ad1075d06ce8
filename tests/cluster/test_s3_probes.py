"""S3 servers that don't do what we rely on, and balancers with clocks of their own."""

import email.utils
import itertools
import time
from datetime import datetime
from urllib.parse import parse_qs

import numpy as np
import pytest
from launch_support import eventually, machines
from s3_support import FaultyEndpoint, S3Server, is_a_probe
from site_support import SiteBucket
from test_signed_urls import upload_more
from test_site_store import start_with

import loomsplit as ls

pytestmark = pytest.mark.xdist_group("s3_probes")
FILL = ls.trace(lambda k: {"u": ls.ones(9) * k}, k=1.0)


def never_refusing(method, refusal):
    """A relay's fault: the server seems to have carried out what it refused with that code."""

    def fault(request):
        def answer(status, headers, body):
            if request.command == method and refusal in body:
                body = b"<CompleteMultipartUploadResult/>"
                status, headers = 200, [("content-length", len(body))]
            type(request).answer(request, status, headers, body)

        request.answer = answer

    return fault


def every_other_time(fault):
    turns = itertools.count()

    def balance(request):
        vars(request).pop("answer", None)  # It may be left from the connection's last request.
        return fault(request) if "if-none-match" in request.headers and next(turns) % 2 else None

    return balance


def dating(seconds_ahead, seen):
    def fault(request):
        def answer(status, headers, body):
            date = email.utils.formatdate(time.time() + seconds_ahead, usegmt=True)
            others = [header for header in headers if header[0].lower() != "date"]
            type(request).answer(request, status, [*others, ("Date", date)], body)

        seen.append((request.command, request.path))
        request.answer = answer

    return fault


REPLACING = never_refusing("PUT", b"PreconditionFailed")


@pytest.fixture
def endpoint(s3_server):
    with FaultyEndpoint(s3_server) as endpoint:
        yield endpoint


@pytest.fixture
def start(s3_server, endpoint, tmp_path):
    return lambda *more: ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", *more, endpoint.endpoint))


def submit(cluster, bucket, name="u.npy"):
    return cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/{name}"})


def first_refusal(cluster, bucket):
    """A node that is slow to answer the probe is only left out at first."""

    def refusal():
        try:
            submit(cluster, bucket, f"{time.time()}.npy")
        except ls.Invalid as error:
            return str(error)

    return eventually(refusal)


@pytest.mark.parametrize(
    "fault, cause",
    [
        (REPLACING, "ignores If-None-Match on a PUT"),
        (every_other_time(REPLACING), "ignores If-None-Match on a PUT"),
        (never_refusing("POST", b"PreconditionFailed"), "ignores If-None-Match when it completes"),
        (never_refusing("PUT", b"BadDigest"), "ignores Content-MD5"),
        (never_refusing("GET", b"has expired"), "signature that has expired"),
    ],
)
def test_a_server_with_a_flaw_gets_no_outputs(start, endpoint, s3_server, fault, cause):
    endpoint.fault, bucket = fault, s3_server.make_bucket()
    with start() as cluster:
        for name in "u.npy", "u.zarr":
            with pytest.raises(ls.Invalid, match=f"{name}: the S3 server at {endpoint.endpoint} .*{cause}"):
                submit(cluster, bucket, name)
        eventually(lambda: not s3_server.sizes(bucket))


def test_nor_does_one_with_a_flaw_in_one_node(start, endpoint, s3_server):
    endpoint.fault, bucket = REPLACING, s3_server.make_bucket()
    with start(s3_server.endpoint) as cluster:
        assert f"{endpoint.endpoint} is unsafe" in first_refusal(cluster, bucket)


def test_endpoints_that_are_different_servers_are_refused(start, s3_server, tmp_path):
    other, bucket = S3Server(tmp_path / "other"), s3_server.make_bucket()
    other.access_key, other.secret_key = s3_server.access_key, s3_server.secret_key
    with other, start(other.endpoint) as cluster:
        other.put(bucket)
        assert "doesn't show an object that has just been written" in first_refusal(cluster, bucket)


def test_a_node_that_has_not_passed_publishes_nothing(start, endpoint, s3_server):
    completions, bucket = [], s3_server.make_bucket()

    def dodge_the_probe(request):
        if is_a_probe(request) and "if-none-match" in request.headers:
            return 503, "SlowDown"
        if request.command == "POST" and "uploadId" in request.path:
            completions.append(request.path)

    endpoint.fault = dodge_the_probe
    with start(s3_server.endpoint) as cluster:
        for run in [submit(cluster, bucket, f"{number}.zarr") for number in range(6)]:
            run.result(60)
    assert not completions


def test_a_flaw_that_shows_only_after_the_submission_fails_the_run(start, endpoint, s3_server):
    bucket = s3_server.make_bucket()
    endpoint.fault = lambda request: (503, "SlowDown") if "/loomsplit-probe" in request.path else None
    with start() as cluster:
        run = submit(cluster, bucket)
        endpoint.fault = REPLACING
        with pytest.raises(ls.RunFailed, match="ignores If-None-Match"):
            run.result(60)
        assert s3_server.load(f"s3://{bucket}/u.npy") is None
        endpoint.fault = lambda request: vars(request).pop("answer", None) and None
        assert list(run.resume().result(60)["u"].read()) == [7] * 9


def test_a_sites_store_that_ignores_checksums_is_named_and_not_used(s3_server, endpoint, tmp_path):
    endpoint.fault = never_refusing("PUT", b"BadDigest")
    with machines(tmp_path, 1, 1) as group:
        client = start_with(site := SiteBucket(s3_server, endpoint.endpoint), *group)
        eventually(lambda: upload_more(client) and "ignores Content-MD5" in str(client.health()), pause=1)
        assert not site.objects()


@pytest.mark.parametrize("seconds_ahead", [-3600, -90, 90, 3600])
def test_a_balancers_clock_neither_stops_an_output_nor_lengthens_a_signature(start, endpoint, s3_server, seconds_ahead):
    endpoint.fault, bucket = dating(seconds_ahead, seen := []), s3_server.make_bucket()
    with start() as cluster:
        for name in "u.npy", "u.zarr":
            assert list(submit(cluster, bucket, name).result(60)["u"].read()) == [7] * 9
    query = parse_qs(next(path for method, path in seen if method == "PUT" and "/.zattrs" in path).partition("?")[2])
    signed = datetime.strptime(query["X-Amz-Date"][0], "%Y%m%dT%H%M%S%z").timestamp()
    assert signed <= time.time() and query["X-Amz-Expires"] == ["45"]


def test_a_fast_balancer_does_not_end_the_wait_for_a_write_that_may_land(start, endpoint, s3_server):
    dated, bucket = dating(600, []), s3_server.make_bucket()

    def lose_the_naming(request):
        dated(request)
        return (504, "GatewayTimeout") if request.command == "PUT" and "/.zattrs" in request.path else None

    endpoint.fault = lose_the_naming
    with start() as cluster:
        run = submit(cluster, bucket, "u.zarr")
        eventually(lambda: "may be on its way" in str(run.status()), 40)


def test_a_balancers_clock_does_not_stop_the_sites_store(s3_server, endpoint, tmp_path):
    endpoint.fault = dating(-600, [])
    with machines(tmp_path, 1, 1) as group:
        client = start_with(site := SiteBucket(s3_server, endpoint.endpoint), *group)
        eventually(lambda: upload_more(client) and site.objects())
        assert np.array_equal(client.upload(x := np.random.rand(1 << 17)).read(), x)
