"""An output appears where its user looks for it."""

from issue_support import known_issue
from testbed import run as command

import loomsplit as ls

GRAPH = ls.trace(lambda k: {"u": ls.ones(9) * k}, k=1.0)


@known_issue
def test_no_output_lands_under_a_mount_point_that_no_machine_knows_of(tmp_path):
    with ls.LocalCluster(1) as cluster:
        state = cluster.submit(GRAPH, {"k": 7.0}, outputs={"u": tmp_path / "u.npy"}).wait()["state"]
    command("mount", "-t", "tmpfs", "late", tmp_path)
    assert state != "succeeded" or (tmp_path / "u.npy").exists()
