"""Five coordinators survive the loss of two."""

import numpy as np
from launch_support import eventually, kill, machines, start
from test_launch_stores import client_of

import loomsplit as ls


def test_an_upload_and_new_runs_outlast_two_machines(tmp_path):
    x = np.arange(8e6)
    with machines(tmp_path, 5, workers=1) as group:
        start(*group)
        eventually(lambda: group[0].health()["workers"] == 2)
        upload = client_of(group[0]).upload(x)
        kill(*group[:2])
        client = client_of(group[2])
        eventually(group[2].health)
        run = client.submit(ls.trace(lambda x: {"y": 2 * x}, x=x), {"x": client.uploaded(upload.id)})
        assert np.array_equal(run.result(120)["y"], 2 * x)
