"""Shortest paths by message passing: each of four workers holds some of the edges, until no distance changes."""

import numpy as np

import loomsplit as ls

DEVICES, VERTICES, EDGES_A_DEVICE = 4, 2000, 3000

State = tuple[ls.Array, ls.Array, ls.Array]


def shortest_paths(source: ls.Array, target: ls.Array, length: ls.Array) -> dict[str, ls.Array]:
    """The distances from vertex 0. Each input has one row of edges for each device."""

    def changed(state: State) -> ls.Array:
        return state[1]

    def step(state: State) -> State:
        rounds, _, old = state
        new = old
        for d in range(DEVICES):
            with ls.device(d):
                messages = ls.take(old, source[d], axis=0) + length[d]
                best_offer = -ls.segment_max(-messages, target[d], VERTICES)
            with ls.device(0):
                new = ls.minimum(new, best_offer)
        return rounds + 1, ls.any(new < old), new

    start = (ls.asarray(0), ls.asarray(True), ls.where(ls.arange(VERTICES) == 0, 0.0, np.inf))
    rounds, _, distance = ls.while_loop(changed, step, start, name="relax")
    return {"distance": distance, "rounds": rounds}


if __name__ == "__main__":
    random = np.random.default_rng(2)
    source, target = random.integers(VERTICES, size=(2, DEVICES, EDGES_A_DEVICE))
    length = random.uniform(1, 10, source.shape)
    inputs = {"source": source, "target": target, "length": length}
    graph = ls.trace(shortest_paths, **inputs)
    with ls.LocalCluster(workers=DEVICES) as cluster:
        out = cluster.submit(graph, inputs).result()

    # Distances are shortest if each, but the first, equals the best that any edge offers.
    distance, best = out["distance"], np.where(np.arange(VERTICES) == 0, 0.0, np.inf)
    np.minimum.at(best, target, distance[source] + length)
    assert np.array_equal(distance, best)
    assert distance.tobytes() == ls.run_local(graph, inputs)["distance"].tobytes()
    print(f"Reached {np.isfinite(distance).sum()} vertices in {out['rounds']} rounds, with run_local's bits.")
