"""An output appears where its user looks for it, and only before its run ends."""

from issue_support import known_issue, reach
from s3_support import FaultyEndpoint, S3Server
from testbed import run as command

import loomsplit as ls

GRAPH = ls.trace(lambda k: {"u": ls.ones(9) * k}, k=1.0)


@known_issue
def test_a_run_that_ends_in_an_outage_writes_nothing_afterwards(tmp_path):
    def refuse_the_metadata(request):
        return (403, "AccessDenied") if request.command == "PUT" and "/.zarray" in request.path else None

    with S3Server(tmp_path) as s3_server, FaultyEndpoint(s3_server, refuse_the_metadata) as endpoint:
        store = f"{s3_server.make_bucket()}/u.zarr"
        with ls.LocalCluster(1, s3=s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)) as cluster:
            cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": f"s3://{store}"}).wait()
            at_its_end = s3_server.sizes(store).keys()
            endpoint.fault = lambda request: None
            reach(lambda: not s3_server.sizes(store.replace("u.zarr", ".loomsplit-")))
        assert s3_server.sizes(store).keys() <= at_its_end


@known_issue
def test_no_output_lands_under_a_mount_point_that_no_machine_knows_of(tmp_path):
    with ls.LocalCluster(1) as cluster:
        state = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": tmp_path / "u.npy"}).wait()["state"]
    command("mount", "-t", "tmpfs", "late", tmp_path)
    assert state != "succeeded" or (tmp_path / "u.npy").exists()
