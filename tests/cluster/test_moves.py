"""A long run makes way for another user's, and is none the worse for it."""

import numpy as np
from launch_support import eventually

import loomsplit as ls

PATIENCE = 120
X = np.linspace(0.1, 0.9, 90)


def chaos(x, steps):
    return {"x": ls.fori_loop(0, steps, lambda _, x: 3.9 * x * (1 - x) + 0 * ls.sum(x), ls.shard(x, 2))}


def iteration_of(run):
    return max((loop["iteration"] for loop in run.status().get("loops", {}).values()), default=0)


def test_a_long_run_is_set_aside_and_carries_on_from_where_it_was():
    graph = ls.trace(chaos, x=X, steps=np.int64(1))
    with ls.LocalCluster(workers=2, runs_per_worker=1, express_workers=0) as cluster:
        ann, bob = (ls.connect(cluster.url, user=user) for user in ("ann", "bob"))
        endless = ann.submit(graph, {"x": X, "steps": 10**15}, workers=2, checkpoint_every=1000)
        reached = eventually(lambda: iteration_of(endless), PATIENCE)

        brief = {"x": X, "steps": 10}
        result = bob.submit(graph, brief, workers=2).result(PATIENCE)
        assert result["x"].tobytes() == ls.run_local(graph, brief)["x"].tobytes()

        eventually(lambda: endless.status()["attempts"] == 2, PATIENCE)
        status = endless.status()
        (resumed,) = status["resumed_from"]
        assert resumed["iteration"] >= reached
        assert [move["set_aside"] for move in status["moves"]] == [True]
        assert status["failures"] == []
