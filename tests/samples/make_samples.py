"""Writes samples of every stored format, as this build makes them, to a new folder.

usage: PYTHONPATH=tests/cluster .venv/bin/python tests/samples/make_samples.py tests/samples/VERSION
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import sample_program as program
from launch_support import eventually, run_program
from sample_clusters import COORDINATORS, KINDS, WORKERS

import loomsplit as ls

# A start writes these anew. Some name the folder that they were written in.
NOT_STATE = ["logs", "output", "running.toml", "*.tmp"]


def run(*arguments):
    done = run_program(*arguments)
    assert done.returncode == 0, done.stderr


def write_files(folder):
    inputs = {**program.INPUTS, "rounds": program.SHORT_ROUNDS}
    graph = ls.trace(program.generators, **inputs)
    graph.save(folder / "program.graph")
    np.savez(folder / "inputs.npz", **inputs)
    run("run", folder / "program.graph", "--local", "-i", folder / "inputs.npz", "--out", folder / "result.npz")
    saving_graph().save(folder / "saving.graph")
    storage_graph().save(folder / "storage.graph")
    return graph


def storage_graph():
    return ls.trace(program.storage, **program.STORAGE_INPUTS)


def saving_graph():
    return ls.trace(program.saving, **program.SAVING_INPUTS, rounds=0)


def fill(login, graph):
    """Leaves a user, an upload, results and a cancelled run in the cluster. Returns what the test needs to know."""
    with ls.connect(**login) as admin:
        eventually(lambda: admin.health()["workers"] == 2)
        user = {"token": admin.add_user(program.USER)} if "token" in login else {"user": program.USER}
        admin.set_limits(program.USER, share=program.SHARE)
        build = admin.health()["build"]
    with ls.connect(**{**login, **user}) as client:
        upload = client.upload(program.INPUTS["seeds"], name="seeds", keep_for=3650 * 24 * 3600)
        inputs = {**program.INPUTS, "seeds": upload}
        finished = client.submit(graph, {**inputs, "rounds": program.SHORT_ROUNDS}, workers=2, key="finished")
        finished.result(timeout=120)
        traced = client.submit(graph, {**inputs, "rounds": 2}, workers=2, timeline=True)
        traced.result(timeout=120)
        cancelled = client.submit(graph, {**inputs, "rounds": program.LONG_ROUNDS}, workers=2, checkpoint_every=0.05)
        eventually(lambda: cancelled.status()["checkpoints"], pause=0.01)
        cancelled.cancel()
        assert cancelled.wait(60)["state"] == "cancelled", "the run ended too soon"
        saving = client.submit(saving_graph(), {**program.SAVING_INPUTS, "rounds": program.SAVING_ROUNDS}, workers=2)
        saving.result(timeout=120)
        storage = client.submit(storage_graph(), program.STORAGE_INPUTS)
        storage.result(timeout=120)
    runs = {"finished": finished, "traced": traced, "cancelled": cancelled, "saving": saving, "storage": storage}
    ids = {"upload": upload.id, **{name: run.id for name, run in runs.items()}}
    return {"build": build, "login": user, **ids}


def pack(root, folder):
    def state_only(member):
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return None if any(map(Path(member.name).match, NOT_STATE)) else member

    with tarfile.open(folder / f"{root.name}.tar.xz", "w:xz") as archive:
        archive.add(root, root.name, filter=state_only)


def write_cluster(folder, kind, graph):
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch) / kind
        if kind == "shared":
            machines = ["--coordinators", ",".join(COORDINATORS), "--workers", WORKERS, "--workers-per-machine", 2]
            run("init", root, *machines, "--no-voter")
        with KINDS[kind](root) as login:
            contents = fill(login, graph)
        (folder / f"{kind}.json").write_text(json.dumps(contents, indent=2) + "\n")
        pack(root, folder)


def main(folder):
    folder.mkdir()
    graph = write_files(folder)
    for kind in KINDS:
        write_cluster(folder, kind, graph)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
