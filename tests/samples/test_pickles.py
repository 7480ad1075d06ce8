"""What a user pickled with release 0.3.0 or later still loads."""

import pickle
from pathlib import Path

import numpy as np
import pytest

import loomsplit as ls


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.4.1"])
def test_pickles_of_an_earlier_release_load(release):
    kept = pickle.loads((Path(__file__).parent / release / "objects.pickle").read_bytes())
    classes = dict(client=ls.Client, upload=ls.UploadedArray, run=ls.Run, output=ls.RunOutput, saved=ls.SavedValues)
    assert {name: type(kept[name]) for name in classes} == classes
    assert [entry.value for entry in kept["logged"]] == [6, 10]
    assert kept["result"]["pair"].high == 5
    assert ls.run_local(kept["graph"], {"x": np.arange(4.0)})["y"].tolist() == kept["result"]["y"].tolist()
