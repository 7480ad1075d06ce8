"""What the page says of waiting runs, predictions, inputs and restarts is true."""

import numpy as np
import requests
from launch_support import eventually

import loomsplit as ls

ENDLESS = 2**62


def nested(x, trips):
    def inner(_, x):
        return ls.fori_loop(0, trips, lambda _, x: 3.9 * x * (1 - x), x, name="inner")

    return {"x": ls.fori_loop(0, 3, inner, x, name="outer")}


def submit(client, trips, **options):
    inputs = {"x": np.linspace(0.1, 0.9, 90), "trips": trips}
    return client.submit(ls.trace(nested, **inputs), inputs, workers=1, **options)


def found(cluster, words):
    page = requests.get(f"{cluster.url}/v1/runs", params={"search": words}, timeout=30).json()
    return {run["id"] for run in page["runs"]}


def test_a_run_that_is_set_aside_only_waits(browser):
    with ls.LocalCluster(workers=1, runs_per_worker=1, express_workers=0) as cluster:
        ann, bob = (ls.connect(cluster.url, user=user) for user in ("ann", "bob"))
        first = submit(ann, ENDLESS)
        eventually(lambda: first.status().get("loops"))
        cluster.drain(cluster.workers()[0]["host"])
        submit(bob, ENDLESS)
        cluster.drain(cluster.workers()[0]["host"], False)
        eventually(lambda: first.status()["set_aside"], 120)
        cluster.drain(cluster.workers()[0]["host"])
        browser.get(f"{cluster.url}/#/runs/{first.id}")
        browser.find(".heading .badge", "waiting")
        browser.find(".effort", "set aside")
        browser.get(cluster.url)
        browser.find(".users tr", "ann 0 0 1")


def test_the_overview_shows_warnings_and_avoided_workers(browser, cluster):
    browser.get(cluster.url)
    browser.execute_script("""
        const usual = fetch;
        fetch = async (url, options) => {
          const answer = await (await usual(url, options)).json();
          answer.workers?.forEach?.((worker) => (worker.avoided = true));
          return Response.json({ ...answer, warnings: ["machine <b>m1</b> is avoided"] });
        };
    """)
    browser.find("#warnings .notice", "Machine <b>m1</b> is avoided.")
    browser.find(".workers .legend", "4 avoided")
    assert not any(worker["avoided"] for worker in cluster.workers())


def test_a_prediction_stands_beside_what_was_measured(browser, cluster):
    run = submit(cluster, 1000)
    run.result(60)
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".placement th", "Predicted for an iteration of inner")
    browser.find(".placement .measured", "Measured for an iteration of inner")


def test_runs_are_found_by_any_file_and_by_a_rounded_value(browser, cluster, tmp_path):
    (folder := tmp_path / ("deep" * 30)).mkdir()
    paths = {f"x{number}": folder / f"field-{number:02}.npy" for number in range(12)}
    for path in paths.values():
        np.save(path, np.ones(9))
    graph = ls.trace(lambda rate, **fields: rate * sum(fields.values()), rate=0.0, **dict.fromkeys(paths, np.ones(9)))
    rates = np.linspace(0.1, 1, 10)
    assert rates[2] != 0.3
    runs = cluster.sweep(graph, [{"rate": rate} for rate in rates], shared={k: ls.file(v) for k, v in paths.items()})
    ids = {run.id for run in runs}
    for words in ("field-09.npy", "x9=field-09.npy", str(paths["x9"]), f"x9={paths['x9']}"):
        assert found(cluster, words) == ids
    assert found(cluster, "rate=0.3") & ids == {runs[2].id}
    assert not found(cluster, "x8=field-09.npy") and not found(cluster, "field-12.npy")
    browser.get(f"{cluster.url}/#/runs/{runs[0].id}")
    browser.find(".files tr", f"x9 {paths['x9']}")


def test_a_nested_run_resumes_from_one_place(browser, cluster):
    def middle(x, trips):
        return {"x": ls.fori_loop(0, ENDLESS, lambda _, x: nested(x, trips)["x"], x, name="time")}

    inputs = {"x": np.linspace(0.1, 0.9, 90), "trips": 300_000}
    run = cluster.submit(ls.trace(middle, **inputs), inputs, workers=1, checkpoint_every=0.05)
    try:
        eventually(lambda: any(taken["loop"] == "time" for taken in run.status()["checkpoints"]), 120)

        def resumes_from_several():
            run.cancel()
            attempts = run.wait(60)["attempts"]
            run.resume()
            eventually(lambda: any(taken["attempt"] > attempts for taken in run.status()["checkpoints"]), 120)
            return len(run.status()["resumed_from"]) > 1

        eventually(resumes_from_several, 120)
        browser.get(f"{cluster.url}/#/runs/{run.id}")
        text = browser.find(".history .verdict", "resumed from time").text
        assert text.count("time ") == 1 and "›" in text
    finally:
        run.cancel()
