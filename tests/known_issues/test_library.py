"""Programs that should work, and need no cluster."""

import numpy as np
from issue_support import known_issue
from numpy_oracle import run

import loomsplit as ls


@known_issue
def test_map_runs_unused_results():
    def first_results(table, places):
        return ls.map(lambda i: (table[i], table[i + 1]), places)[0]

    assert run(first_results, np.arange(4.0), np.array([0, 3])).tolist() == [0, 3]
