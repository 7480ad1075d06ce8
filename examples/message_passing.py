"""Shortest paths by message passing: distances flow along the edges until none changes."""

import numpy as np

import loomsplit as ls

VERTICES, EDGES = 20_000, 120_000

State = tuple[ls.Array, ls.Array, ls.Array]


def shortest_paths(source: ls.Array, target: ls.Array, length: ls.Array) -> dict[str, ls.Array]:
    """The distances from vertex 0."""

    def changed(state: State) -> ls.Array:
        return state[1]

    def step(state: State) -> State:
        rounds, _, old = state
        best_offer = -ls.segment_max(-(old[source] + length), target, VERTICES)
        new = ls.minimum(old, best_offer)
        return rounds + 1, ls.any(new < old), new

    start = (ls.asarray(0), ls.asarray(True), ls.where(ls.arange(VERTICES) == 0, 0.0, np.inf))
    rounds, _, distance = ls.while_loop(changed, step, start, name="relax")
    return {"distance": distance, "rounds": rounds}


if __name__ == "__main__":
    random = np.random.default_rng(2)
    source, target = random.integers(VERTICES, size=(2, EDGES))
    target.sort()  # Each worker's edges then lead to its own vertices.
    length = random.uniform(1, 10, source.shape)
    inputs = {"source": source, "target": target, "length": length}
    graph = ls.trace(shortest_paths, **inputs)
    with ls.LocalCluster(workers=4) as cluster:
        out = cluster.submit(graph, inputs, workers=4).result()

    # Distances are shortest if each, but the first, equals the best that any edge offers.
    distance, best = out["distance"], np.where(np.arange(VERTICES) == 0, 0.0, np.inf)
    np.minimum.at(best, target, distance[source] + length)
    assert np.array_equal(distance, best)
    assert distance.tobytes() == ls.run_local(graph, inputs)["distance"].tobytes()
    print(f"Reached {np.isfinite(distance).sum()} vertices in {out['rounds']} rounds, with run_local's bits.")
