"""What stands for an array elsewhere is never taken for its values, nor its path for another."""

import os

import numpy as np
import pytest

import loomsplit as ls

LABELS = np.array([0])


@pytest.mark.parametrize("kind", ["file", "cluster's file", "upload", "output"])
@pytest.mark.parametrize("use", [lambda a: a == 3, lambda a: 0 != a, lambda a: a == a, lambda a: 1 if a else 0])
def test_it_is_not_compared_as_an_object(cluster, tmp_path, kind, use):
    np.save(path := tmp_path / "labels.npy", LABELS)
    labels = {
        "file": lambda: ls.file(path),
        "cluster's file": lambda: cluster.file(path),
        "upload": lambda: cluster.upload(LABELS),
        "output": lambda: cluster.submit(ls.trace(lambda x: {"x": x}, x=LABELS), {"x": LABELS}).output("x"),
    }[kind]()
    with pytest.raises(ls.Invalid, match="read"):
        ls.trace(lambda x: x * use(labels), x=np.ones(3))


def test_numpy_gets_the_values_of_outputs_and_uploads(cluster):
    x = np.array([3, 0, 3])
    run = cluster.submit(ls.trace(lambda x: {"x": x, "all": x.all()}, x=x), {"x": x})
    for labels in run.output("x"), cluster.upload(x):
        assert np.argmin(labels) == 1 and np.array_equal(labels, x)
    assert list(run.output("x")) == [3, 0, 3]
    with pytest.raises(TypeError, match="without axes"):
        all(run.output("all"))


@pytest.mark.parametrize("option, text", [("--write", "y={}"), ("-i", "x=file:{}")])
def test_a_path_that_is_not_utf8_is_refused(cluster, cli, tmp_path, option, text):
    ls.trace(lambda x: {"y": x * 2}, x=0.0).save(tmp_path / "graph")
    np.save(tmp_path / "entr\ufffde.npy", 1.0)
    name = os.fsdecode(b"entr\xe9e.npy" if option == "-i" else b"r\xe9sultat.npy")
    inputs = [] if option == "-i" else ["-i", "x=1"]
    done = cli("run", "graph", "-o", "rest.npz", *inputs, option, text.format(name), url=cluster.url, code=2)
    assert "must be UTF-8" in done.stderr
