"""What a client keeps on its user's machine stays whole."""

import gc

import numpy as np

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
