"""The examples and the benchmark command, run as a user runs them."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import scipy.io
from public_matrices import public

import loomsplit as ls
from bench import reference
from bench.catalog import Problem, WrongAnswer

ROOT = Path(__file__).resolve().parents[2]


def python(*arguments, code=0, **variables):
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "python"), **variables}
    command = [sys.executable, *map(str, arguments)]
    done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True, timeout=240)
    assert done.returncode == code, done.stdout + done.stderr
    return done


@pytest.mark.parametrize("example", sorted((ROOT / "examples").glob("*.py")), ids=lambda path: path.stem)
def test_an_example_checks_its_own_result(example):
    assert "with run_local's bits" in python(example).stdout


def test_the_matrix_market_example_solves_a_file(tmp_path):
    scipy.io.mmwrite(tmp_path / "A.mtx", public("arc130"))
    assert python("examples/matrix_market.py", tmp_path / "A.mtx").stdout.startswith("gmres left")


def test_the_benchmark_command_measures_an_existing_cluster_and_a_peer(cluster, tmp_path):
    options = ["--devices", 4, "--repeats", 2, "--peers", "numpy", "--url", cluster.url, "--json", tmp_path / "json"]
    done = python("-m", "bench", "nested", "limit=3", *options, LOOMSPLIT_BENCH_CACHE=str(tmp_path))
    figures = json.loads((tmp_path / "json").read_text())["results"]["nested"]
    assert figures["iterations"]["samples"] == [150] * 4
    assert len(figures["numpy_rate"]["samples"]) == 2
    assert figures["execute_rate"]["max"] > figures["seen_rate"]["max"] > 0
    assert done.stdout.splitlines()[-1].startswith("nested on 4 workers")


@pytest.mark.parametrize("word, cause", [("tidal", "no such workload: tidal"), ("colour=3", "has the size colour")])
def test_the_benchmark_command_names_a_wrong_word(word, cause):
    assert cause in python("-m", "bench", word, code=2).stderr


def test_the_benchmarks_notice_one_wrong_bit(tmp_path, monkeypatch):
    monkeypatch.setattr(reference, "CACHE", tmp_path)
    fn, inputs = Problem("pipeline", 2, {"limit": 5}).build(ls)
    graph = ls.trace(fn, **inputs)
    outputs = ls.run_local(graph, inputs)
    reference.check_bits(graph, inputs, outputs)
    outputs["x"].view(np.uint64)[0, 0] ^= np.uint64(1)
    with pytest.raises(WrongAnswer):
        reference.check_bits(graph, inputs, outputs)
