"""The proof's worked example shows the very packets that the executors send."""

import re
import subprocess
from pathlib import Path

import numpy as np

import loomsplit as ls
from loomsplit.cluster import find_program

PAGE = Path(__file__).resolve().parents[2] / "docs/contributors/correctness.md"


def test_the_worked_example_is_true(tmp_path):
    section = PAGE.read_text().split("## A worked example")[1]
    source, listing = re.findall(r"(?ms)^```\w+\n(.*?)^```", section)[:2]
    names, inputs = {"ls": ls}, {"x": np.float64(3)}
    exec(source, names)
    graph = ls.trace(names["program"], **inputs)
    assert ls.run_local(graph, inputs)["x"] == 2

    graph.save(tmp_path / "graph")
    np.savez(tmp_path / "inputs.npz", **inputs)
    rehearse = Path(find_program()).with_name("rehearse")
    command = [rehearse, "graph", "inputs.npz", "--machines", "3", "--workers", "3", "--packets"]
    printed = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60, check=True).stdout
    sent = re.findall(r"(\d+)\.\d+ (\d) > (\d): (.*)", printed)
    shown = re.findall(r"(?m)^ ?(\d+)  (\d)>(\d)  (.*?)(?:  .*)?$", listing)
    assert len(shown) == len(listing.splitlines()) and shown == sent
