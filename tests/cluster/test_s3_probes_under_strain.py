"""A server that is slow, throttled or closed during a probe isn't thereby a bad one, nor a good one."""

import re
import time
from datetime import datetime
from urllib.parse import parse_qs, urlsplit

import pytest
from launch_support import eventually, machines
from s3_support import FaultyEndpoint
from site_support import SiteBucket
from test_launch_recovery import clock_off_by
from test_s3_probes import FILL, dating, never_refusing, submit
from test_signed_urls import upload_more
from test_site_store import start_with

import loomsplit as ls

pytestmark = pytest.mark.xdist_group("s3_probes_under_strain")


def probed_object(request):
    found = re.search(r"loomsplit-probe-\w+", request.path)
    return found and found[0]


def test_a_throttled_server_gets_its_output_and_keeps_no_probe(s3_server, tmp_path):
    bucket, first_seen = s3_server.make_bucket(), {}

    def throttle(request):
        if (name := probed_object(request)) and (request.command == "DELETE" or "if-none-match" in request.headers):
            began = first_seen.setdefault((name, request.command == "DELETE"), time.monotonic())
            return (503, "SlowDown") if time.monotonic() < began + 3.5 else None

    with FaultyEndpoint(s3_server, throttle) as endpoint:
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            assert list(submit(cluster, bucket).result(60)["u"].read()) == [7] * 9
            eventually(lambda: list(s3_server.sizes(bucket)) == [f"{bucket}/u.npy"])


def test_a_sweep_does_not_wait_for_a_probe_of_each_case(s3_server, tmp_path):
    bucket, probes = s3_server.make_bucket(), set()

    def turn_probes_away(request):
        if name := probed_object(request):
            probes.add(name)
            return 503, "SlowDown"

    with FaultyEndpoint(s3_server, turn_probes_away) as endpoint:
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            runs = cluster.sweep(FILL, [{"k": float(k)} for k in range(8)], outputs={"u": f"s3://{bucket}/{{}}.npy"})
            assert len(probes) < len(runs)
            endpoint.fault = lambda request: None
            assert [run.result(60)["u"][0] for run in runs] == list(range(8))


def test_a_flaw_that_is_slow_to_show_is_named_all_the_same(s3_server, tmp_path):
    ignore_checksums = never_refusing("PUT", b"BadDigest")

    def delay_the_listing(request):
        ignore_checksums(request)
        if probed_object(request) and "list-type" in request.path:
            time.sleep(3)

    with FaultyEndpoint(s3_server, delay_the_listing) as endpoint, machines(tmp_path, 1, 1) as group:
        client = start_with(SiteBucket(s3_server, endpoint.endpoint), *group)
        eventually(lambda: "ignores Content-MD5" in str(client.health()), 40)


@pytest.mark.parametrize("balancer, own", [(3600, "+0"), (0, "+1h"), (-600, "+1h")])
def test_no_wrong_clock_lengthens_a_workers_url(s3_server, tmp_path, balancer, own):
    with FaultyEndpoint(s3_server, dating(balancer, seen := [])) as endpoint, machines(tmp_path, 1, 1) as group:
        with clock_off_by(own):
            client = start_with(site := SiteBucket(s3_server, endpoint.endpoint), *group)
        eventually(lambda: upload_more(client) and site.objects())
    path = next(path for method, path in seen if method == "PUT" and re.search(r"/\w{64}-", path))
    query = parse_qs(urlsplit(path).query)
    signed = datetime.strptime(query["X-Amz-Date"][0], "%Y%m%dT%H%M%S%z").timestamp()
    assert signed + int(query["X-Amz-Expires"][0]) <= time.time() + 5 * 60
