"""Adds a cluster that was stopped with one run under way and one queued to a release's samples.

usage: PYTHONPATH=tests/cluster .venv/bin/python tests/samples/make_unfinished.py tests/samples/VERSION
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np
from launch_support import eventually
from make_samples import pack
from sample_clusters import local

import loomsplit as ls

ROUNDS, STEPS = 400, 500
WEIGHTS = np.random.default_rng(0).normal(size=5000).astype(np.float32)


def long_sums(rounds):
    """Its log has sums that another build may round differently."""

    def one_round(i, parts):
        ls.log("sum", ls.sum(WEIGHTS * (i + 1).astype(np.float32)))
        return ls.fori_loop(0, STEPS, step, parts, name="step")

    def step(_, parts):
        new = []
        for d, part in enumerate(reversed(parts)):
            with ls.device(d):
                new.append(part * 3 % 1009)
        return new

    return {"state": ls.stack(ls.fori_loop(0, rounds, one_round, [np.int64(1), np.int64(2)], name="round"))}


def main(folder):
    assert not (folder / "unfinished.json").exists(), "a release's samples never change"
    graph = ls.trace(long_sums, rounds=0)
    graph.save(folder / "unfinished.graph")
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch) / "unfinished"
        with local(root) as login, ls.connect(**login, user="ada") as client:
            ls.connect(**login).set_limits("ada", max_workers=2)
            build = client.health()["build"]
            running = client.submit(graph, {"rounds": ROUNDS}, workers=2, checkpoint_every=0.02)
            queued = client.submit(graph, {"rounds": 3}, workers=2)
            eventually(lambda: running.status()["checkpoints"] and len(list(running.logs())) >= 20, pause=0.01)
            logged = len(list(running.logs()))
            assert [run.status()["state"] for run in (running, queued)] == ["running", "queued"] and logged < ROUNDS / 2
        runs = {running.id: ROUNDS, queued.id: 3}
        (folder / "unfinished.json").write_text(json.dumps({"build": build, "rounds": runs}, indent=2) + "\n")
        pack(root, folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
