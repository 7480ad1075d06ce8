"""An output appears where its user looks for it."""

import itertools

import requests
from issue_support import at_worst, elusive_issue, known_issue, reach
from s3_support import FaultyEndpoint, S3Server
from testbed import run as command
from testbed import wait_until

import loomsplit as ls

GRAPH = ls.trace(lambda k: {"u": ls.ones(9) * k}, k=1.0)


@known_issue
def test_no_output_lands_under_a_mount_point_on_a_local_cluster(tmp_path):
    with ls.LocalCluster(1) as cluster:
        state = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": tmp_path / "u.npy"}).wait()["state"]
    command("mount", "-t", "tmpfs", "late", tmp_path)
    assert state != "succeeded" or (tmp_path / "u.npy").exists()


@known_issue
def test_no_output_appears_after_its_run_has_ended(tmp_path):
    held = []

    def hold_the_completion(request):
        if request.command == "POST" and "/u.npy?" in request.path and "uploadId" in request.path and not held:
            held.append(dict(url=endpoint.endpoint + request.path, data=request.body, headers=dict(request.headers)))
        return (504, "GatewayTimeout") if held else None

    with S3Server(tmp_path) as s3_server, FaultyEndpoint(s3_server, hold_the_completion) as endpoint:
        url = f"s3://{s3_server.make_bucket()}/u.npy"
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            run = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": url})
            reach(lambda: held)
            reach(lambda: run.cancel()["state"] == "cancelled" and s3_server.load(url) is None)
        endpoint.fault = lambda request: None
        requests.post(**held[0], timeout=60)
        late = s3_server.load(url)
        reach(lambda: late is None or list(late) == [7] * 9, 1)  # It is whole and right.
        assert late is None


@elusive_issue
def test_a_half_made_store_is_removed_through_a_balancer_with_one_bad_node(tmp_path):
    held, turns = [], itertools.count()

    def hold_the_metadata(request):
        if request.command == "POST" and "/.zarray?" in request.path and "uploadId" in request.path:
            held.append(request.path)
            return 503, "SlowDown"

    def alternate(request):
        return (503, "XMinioServerNotInitialized") if next(turns) % 2 else hold_the_metadata(request)

    with S3Server(tmp_path) as s3_server, FaultyEndpoint(s3_server, hold_the_metadata) as endpoint:
        store = f"{s3_server.make_bucket()}/u.zarr"
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            run = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": f"s3://{store}"})
            reach(lambda: held)
            endpoint.fault = alternate
            run.cancel()
            is_removed = wait_until(lambda: not s3_server.sizes(f"{store}/"), 20)
            at_worst(not s3_server.sizes(f"{store}/.zarray"), "it opens")
    assert is_removed
