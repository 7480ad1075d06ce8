"""Programs and files that should work, and need no cluster."""

import numcodecs
import numpy as np
import zarr
from issue_support import heavy_issue, known_issue
from numpy_oracle import run

import loomsplit as ls


@known_issue
def test_map_runs_unused_results():
    def first_results(table, places):
        return ls.map(lambda i: (table[i], table[i + 1]), places)[0]

    assert run(first_results, np.arange(4.0), np.array([0, 3])).tolist() == [0, 3]


@heavy_issue(120)
def test_short_zarr_with_long_chunks_is_called_damaged(tmp_path):
    zarr.open_array(str(tmp_path / "u.zarr"), "w", shape=(3, 384, 384), chunks=(365, 384, 384), dtype="f8",
                    filters=[numcodecs.Shuffle(8)], compressor=numcodecs.Zstd())[:] = 7
    assert ls.file(tmp_path / "u.zarr")[0, 0, 0] == 7
