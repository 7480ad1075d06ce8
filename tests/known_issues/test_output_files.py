"""An output appears where its user looks for it."""

import requests
from issue_support import known_issue, reach
from s3_support import FaultyEndpoint, S3Server
from testbed import run as command

import loomsplit as ls

GRAPH = ls.trace(lambda k: {"u": ls.ones(9) * k}, k=1.0)


@known_issue
def test_no_output_lands_under_a_mount_point_that_no_machine_knows_of(tmp_path):
    with ls.LocalCluster(1) as cluster:
        state = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": tmp_path / "u.npy"}).wait()["state"]
    command("mount", "-t", "tmpfs", "late", tmp_path)
    assert state != "succeeded" or (tmp_path / "u.npy").exists()


@known_issue
def test_no_write_that_s3_held_for_long_takes_the_path(tmp_path):
    held = []

    def hold_the_name(request):
        if request.command == "PUT" and "/.zattrs" in request.path and not held:
            held.append(dict(url=endpoint.endpoint + request.path, data=request.body, headers=dict(request.headers)))
            return 504, "GatewayTimeout"

    with S3Server(tmp_path) as s3_server, FaultyEndpoint(s3_server, hold_the_name) as endpoint:
        store = f"{s3_server.make_bucket()}/u.zarr"
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": f"s3://{store}"}).result()
        for path in s3_server.sizes(store):
            s3_server.delete(path)
        requests.put(**held[0], timeout=60)
        reach(lambda: s3_server.sizes(store).keys() <= {f"{store}/.zattrs"})  # No array comes back.
        assert not s3_server.sizes(store)
