"""A part of an object on S3 has no checksum."""

import numpy as np
from issue_support import known_issue, reach
from s3_support import S3Server
from test_damaged_answers import X, damaging, double_through


@known_issue
def test_equal_damage_in_every_answer_gives_no_wrong_value(tmp_path):
    np.save(tmp_path / "x.npy", X)
    with S3Server(tmp_path / "s3") as s3_server:
        doubled = double_through(damaging(X[-9], times=np.inf), s3_server, tmp_path / "x.npy")
    reach(lambda: np.count_nonzero(doubled != 2 * X) <= 1, 1)  # Only what was damaged is wrong.
    assert np.array_equal(doubled, 2 * X)
