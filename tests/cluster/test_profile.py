"""A profile says which loop, line and machine took a run's time."""

import inspect
import json

import numpy as np
import pytest
from launch_support import eventually

import loomsplit as ls


def here():
    return f"test_profile.py:{inspect.currentframe().f_back.f_lineno}"


def cheap_and_costly(lines, size=600, costly_trips=40):
    """The cheap loop has more iterations, and the costly one's first line has nearly all its work."""
    def costly(_, a):
        b, lines["product"] = a @ a, here()
        return b / (ls.max(ls.abs(b)) + 1)

    def program(a):
        x = ls.fori_loop(0, 400, lambda _, x: x * 0.5 + 1, a[0], name="cheap")
        inner = lambda _, a: ls.fori_loop(0, costly_trips, costly, a, name="costly")  # noqa: E731
        return {"x": x, "a": ls.fori_loop(0, 3, inner, a + x, name="outer")}

    a = np.random.default_rng(1).random((size, size))
    return ls.trace(program, a=a), {"a": a}


def by_name(profile, kind="loops"):
    return {item["name"]: item for item in profile[kind]}


@pytest.mark.parametrize("workers", [1, 3])
def test_the_costly_loop_and_line_come_first(cluster, workers):
    lines = {}
    graph, inputs = cheap_and_costly(lines)
    run = cluster.submit(graph, inputs, workers=workers)
    run.result(120)
    profile = run.profile()
    loops = by_name(profile)
    assert [(loop["name"], loop["depth"]) for loop in profile["loops"]] == [
        (None, 0), ("cheap", 1), ("outer", 1), ("costly", 2)]
    assert loops["costly"]["computing"] > loops["cheap"]["computing"] > 0
    assert loops[None]["seconds"] >= loops["outer"]["seconds"] >= loops["costly"]["seconds"]
    assert profile["lines"][0]["line"].endswith(lines["product"]) and profile["lines"][0]["loop"] == "costly"
    uses = sum(loop[use] for loop in profile["loops"] for use in ("computing", "waiting", "checkpoints"))
    assert uses == pytest.approx(profile["seconds"])
    assert sum(line["seconds"] for line in profile["lines"]) <= profile["computing"] * 1.001
    assert profile["seconds"] <= run.status()["seconds"]["total"]


def test_an_operation_that_is_slower_than_its_estimate_is_found(cluster):
    lines = {}

    def step(_, state):
        x, y, z = state
        y = ls.sort(y)
        x, lines["remainder"] = 1e300 + x % z, here()
        return x, y, z

    inputs = {"x": np.full(500, 1e300), "y": np.arange(600.0), "z": np.full(500, 1e-300)}
    graph = ls.trace(lambda x, y, z: ls.fori_loop(0, 300, step, (x, y, z), name="steps"), **inputs)
    run = cluster.submit(graph, inputs, workers=1)
    run.result(120)
    assert run.profile()["lines"][0]["line"].endswith(lines["remainder"])


def test_it_grows_while_the_run_goes_on_and_over_attempts(cluster):
    graph, inputs = cheap_and_costly({}, size=100, costly_trips=10**9)
    run = cluster.submit(graph, inputs, workers=2, checkpoint_every=0.2)
    try:
        eventually(lambda: run.profile()["checkpoints"] > 0)
        run.cancel()
        run.wait(60)
        first = run.profile()
        assert by_name(first)["costly"]["checkpoints"] + by_name(first)["outer"]["checkpoints"] > 0
        run.resume()
        seen = []
        eventually(lambda: seen.append(run.profile()["seconds"]) or seen[-1] > first["seconds"])
        assert min(seen) >= first["seconds"]
    finally:
        run.cancel()


def test_the_command_and_the_timeline_name_loops_and_lines(cluster, cli, tmp_path):
    lines = {}
    graph, inputs = cheap_and_costly(lines)
    run = cluster.submit(graph, inputs, workers=1, timeline=True)
    run.save_timeline(tmp_path / "trace.json")
    names = {event["name"] for event in json.loads((tmp_path / "trace.json").read_text())["traceEvents"]}
    assert any(name.startswith("costly: ") and lines["product"] in name for name in names)
    rows = cli("profile", run.id, url=cluster.url).stdout.splitlines()
    assert any(row.startswith("    costly ") for row in rows)
    assert lines["product"] in rows[rows.index("") + 2]
    assert json.loads(cli("profile", run.id, "--json", url=cluster.url).stdout) == run.profile()
