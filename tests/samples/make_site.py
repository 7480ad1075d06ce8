"""Adds a cluster with a fourth voter, the site's store and a run on users' files to a release's samples, and pickles.

usage: PYTHONPATH=tests/cluster .venv/bin/python tests/samples/make_site.py tests/samples/VERSION
"""

import json
import multiprocessing
import pickle
import sys
import tempfile
from collections import namedtuple
from pathlib import Path

import numpy as np
import sample_program as program
from launch_support import eventually, marked
from make_samples import pack, run
from sample_clusters import COORDINATORS, VOTER, WORKERS, with_site_store

import loomsplit as ls


def fill(login, files):
    with ls.connect(**login) as admin:
        eventually(lambda: admin.health()["workers"] == 2)
        user = {"token": admin.add_user(program.USER)}
        admin.set_folders(program.USER, write=[str(marked(files))])
        build = admin.health()["build"]
    with ls.connect(**{**login, **user}) as client:
        upload = client.upload(program.LARGE, keep_for=3650 * 24 * 3600)
        np.save(files / "y.npy", program.LARGE)
        inputs = {"x": upload, "y": ls.file(files / "y.npy")}
        done = client.submit(ls.trace(program.large, **inputs), inputs, outputs={"filed": files / "filed.npy"})
        done.result(timeout=120)
    return {"build": build, "login": user, "upload": upload.id, "run": done.id, "files": str(files)}


def write_cluster(folder):
    with tempfile.TemporaryDirectory() as scratch:
        root, files = Path(scratch) / "site", Path(scratch) / "files"
        machines = ["--coordinators", ",".join(COORDINATORS), "--voter", VOTER, "--workers", WORKERS]
        run("init", root, *machines, "--workers-per-machine", 2, "--rack", f"r1={WORKERS}")
        files.mkdir()
        (root / "large").mkdir()
        with with_site_store(root, "trusted_workers = true\n") as login:
            eventually(lambda: list(root.glob("large/**/LOOMSPLIT-STORE")))
            contents = fill(login, files)
        (folder / "site.json").write_text(json.dumps(contents, indent=2) + "\n")
        pack(root, folder)


def graph_with_a_record(x):
    Pair = namedtuple("Pair", "low high")

    def add_ones(x):
        def step(_, x):
            ls.log("total", ls.sum(x))
            ls.save("x", x)
            return x + 1

        y = ls.fori_loop(0, 2, step, x)
        return {"y": y, "pair": Pair(ls.min(y), ls.max(y))}

    return ls.trace(add_ones, x=x)


def write_pickles(folder):
    x = np.arange(4.0)
    with multiprocessing.get_context("spawn").Pool(1) as pool:  # This process lacks `Pair`, and gets a plain record.
        graph = pool.apply(graph_with_a_record, (x,))
    with ls.LocalCluster(workers=1) as cluster, ls.connect(cluster.url) as client:
        upload = client.upload(x)
        done = client.submit(graph, {"x": upload})
        kept = dict(graph=graph, client=client, upload=upload, run=done, output=done.output("y"), result=done.result())
        kept |= dict(logged=list(done.logs()), saved=done.saved("x"))
        (folder / "objects.pickle").write_bytes(pickle.dumps(kept))


def main(folder):
    assert not (folder / "site.json").exists(), "a release's samples never change"
    write_cluster(folder)
    write_pickles(folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
