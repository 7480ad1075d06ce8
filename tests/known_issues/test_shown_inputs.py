"""What the status, and so the web page, tells of a run's inputs."""

import numpy as np
from issue_support import known_issue

import loomsplit as ls


@known_issue
def test_inputs_from_files_are_neither_shown_nor_counted(tmp_path):
    np.save(tmp_path / "x.npy", np.arange(3.0))
    x = ls.file(tmp_path / "x.npy")
    with ls.LocalCluster(workers=1) as cluster:
        status = cluster.submit(ls.trace(lambda x: x + 1, x=x), {"x": x}).wait(60)
    assert len(status["small_inputs"]) + status["small_inputs_left_out"] == 1
