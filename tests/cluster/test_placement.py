"""What a run's status and `explain` say about its placement."""

import json
import re

import numpy as np

import loomsplit as ls


def sorted_waves(x):
    def body(_, x):
        return ls.sin(ls.cos(ls.sort(ls.exp(ls.sin(x)))))

    return {"x": ls.fori_loop(0, 3, body, ls.shard(x), name="waves")}


def test_a_light_run_gets_one_worker_unless_it_asks_for_more(cluster, job):
    run = cluster.submit(job.graph, job.inputs)
    job.check(run.result())
    placement = run.status()["placement"]
    assert (placement["workers"], placement["requested"], placement["loop"]) == (1, False, "halve")
    assert [each["workers"] for each in placement["alternatives"]] == [2]
    assert placement["iteration_seconds"] > 0

    run = cluster.submit(job.graph, job.inputs, workers=4)
    job.check(run.result())
    placement = run.status()["placement"]
    assert (placement["workers"], placement["requested"]) == (2, True)
    assert all(each["workers"] == 2 and each["team"] != placement["team"] for each in placement["alternatives"])


def test_status_and_explain_name_the_line_and_bytes_of_a_gather(cluster, cli, tmp_path):
    x = np.arange(1 << 17, dtype=np.float64)
    graph = ls.trace(sorted_waves, x=x)
    run = cluster.submit(graph, {"x": x}, workers=4)
    run.wait()
    [gather] = run.status()["placement"]["gathers"]
    assert gather["line"].endswith(f"test_placement.py:{sorted_waves.__code__.co_firstlineno + 2}")
    assert (gather["operation"], gather["loop"], gather["bytes"]) == ("sort", "waves", x.nbytes)

    graph.save(tmp_path / "graph")
    explained = json.loads(cli("explain", "graph", "--workers", 4, "--team", 1, "--json").stdout)
    assert explained["placement"]["gathers"] == [gather]
    text = cli("explain", "graph", "--workers", 4, "--team", 1).stdout
    assert f"sort at {gather['line']} gathers 1.0 MiB on one worker" in text
    assert "float64[131072] in 4 parts" in text


def test_explain_spans_machines_only_if_they_are_near(cli, tmp_path):
    def waves(x, steps):
        return {"x": ls.fori_loop(0, steps, lambda _, x: ls.sin(x) / ls.sum(x), x)}

    ls.trace(waves, x=np.ones(1 << 21), steps=0).save(tmp_path / "graph")
    for round_trip, chosen in [(20, "32 workers on 4 machines"), (5000, "8 workers on 1 machine")]:
        text = cli("explain", "graph", "--machines", 4, "--cores", 8, "--round-trip", round_trip).stdout
        assert re.search(rf"^  {chosen} .* limited by \w+ \(chosen\)$", text, re.MULTILINE), text
