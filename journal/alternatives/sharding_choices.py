"""Explains sharded workloads with one choice at a time taken out. Run from the root, with PYTHONPATH=python:."""

import subprocess
import tempfile
from unittest import mock

import loomsplit as ls
from bench import sharded
from loomsplit._sharding import array, rows, split, views
from loomsplit.cluster import find_program

CHOICES = [
    ("rows stay where they lie", sharded.cg, mock.patch.object(split.Split, "centred", lambda self: self)),
    ("no shared halo copy", sharded.cg, mock.patch.object(views.Sliced, "_make_parts", views._View._make_parts)),
    ("padding not narrowed", sharded.cg, mock.patch.object(views.Padded, "narrowed", lambda *both: both)),
    ("no graph partitioner", sharded.matrix_cg, mock.patch.object(rows, "_LEAST_GAIN", 1)),
    ("always pair by pair", sharded.matrix_cg, mock.patch.object(array, "_MOST_PARTNERS", 10**6)),
]


def explain(title, build):
    fn, inputs = build(ls, 64)
    with tempfile.NamedTemporaryFile() as file:
        ls.trace(fn, **inputs).save(file.name)
        text = subprocess.check_output([find_program(), "explain", file.name, "--workers", "64"], text=True)
    print(title, *(line for line in text.splitlines() if " values " in line or "operations and" in line), sep="\n  ")


if __name__ == "__main__":
    for build in (sharded.cg, sharded.matrix_cg):
        explain(build.__name__, build)
    for title, build, patch in CHOICES:
        with patch:
            explain(title, build)
