"""What a client keeps on its user's machine stays whole."""

import gc
import subprocess

import numpy as np
import pytest

import loomsplit as ls


def test_a_local_cluster_outlives_its_last_name():
    cluster = ls.LocalCluster(workers=1)
    run, stop = cluster.submit(ls.trace(lambda x: x + 1, x=1.0), {"x": 1.0}), cluster._stop
    del cluster
    gc.collect()
    try:
        assert stop.alive and run.result(60) == 2
    finally:
        stop()


def test_saved_values_never_join_a_longer_series(cluster, cli, tmp_path):
    def step(_, u):
        ls.save("u", u)
        return u + 1

    graph = ls.trace(lambda u, n: ls.fori_loop(0, n, step, u), u=0.0, n=1)

    def fetch(start, steps, **expected):
        run = cluster.submit(graph, {"u": start, "n": steps})
        run.result(60)
        done = cli("saved", run.id, "u", "--out", "u", url=cluster.url, **expected)
        return done.stderr, [float(np.load(path)) for path in sorted((tmp_path / "u").iterdir())]

    assert fetch(10.0, 2)[1] == [10, 11]
    assert fetch(20.0, 3)[1] == [20, 21, 22]
    error, series = fetch(30.0, 2, code=2)
    assert "000002.npy is left from a longer series" in error and series == [20, 21, 22]


@pytest.fixture(scope="module")
def logger(cluster):
    def step(_, u):
        ls.log("u", u)
        ls.save("u", u)
        return u + 1

    graph = ls.trace(lambda u, n: ls.fori_loop(0, n, step, u), u=0.0, n=1)
    runs = {name: cluster.submit(graph, {"u": 0.0, "n": n}) for name, n in [("short", 3), ("long", 400)]}
    return graph, {name: run.wait(60)["id"] for name, run in runs.items()}


@pytest.mark.parametrize("words, code", [
    ("logs {short} >/dev/full", 4), ("logs {long} >/dev/full", 4), ("saved {long} >/dev/full", 4),
    ("status 0 2>/dev/full", 7), ("saved {short} u --out graph", 2), ("submit graph -i u=" + "a" * 300, 2),
    ("result {short} --out r.npz --timeout nan", 2), ("", 106),
])
def test_a_full_disk_or_a_wrong_path_is_neither_success_nor_a_bug(cluster, program, logger, tmp_path, words, code):
    graph, ids = logger
    graph.save(tmp_path / "graph")
    line = f'LOOMSPLIT_URL={cluster.url} "$0" {words.format(**ids)}'
    assert subprocess.run(["sh", "-c", line, program], cwd=tmp_path, capture_output=True, timeout=60).returncode == code
