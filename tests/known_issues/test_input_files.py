"""A run reads the values that its input has."""

import numpy as np
from issue_support import at_worst, known_issue
from s3_support import FaultyEndpoint, S3Server

import loomsplit as ls


@known_issue
def test_damage_that_is_the_same_in_every_answer_from_s3_goes_unnoticed(tmp_path):
    def damage(request):
        def answer(status, headers, body):
            type(request).answer(request, status, headers, body.replace(x[7].tobytes(), damaged[7].tobytes()))

        request.answer = answer

    np.save(tmp_path / "x.npy", x := np.arange(100.0))
    damaged = np.where(x == 7, 0.5, x)
    with S3Server(tmp_path / "s3") as server, FaultyEndpoint(server, damage) as proxy:
        url = server.copy_in(tmp_path / "x.npy", server.make_bucket())
        with ls.LocalCluster(1, s3=server.write_account(tmp_path / "s3.toml", proxy.endpoint)) as cluster:
            job = cluster.submit(ls.trace(lambda x: x + 1, x=x), {"x": cluster.file(url)})
            got = job.result() - 1 if job.wait(120)["state"] == "succeeded" else None
    at_worst(got is None or ((got == x) | (got == damaged)).all(), got)
    assert got is None or np.array_equal(got, x)
