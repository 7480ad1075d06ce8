"""The web page in a real browser, and the parts of the API that it rests on."""

import ast
import http.server
import os
import signal
import threading

import numpy as np
import pytest
import requests
from launch_support import eventually, paused, processes
from relay import Relay
from selenium.webdriver import ActionChains

import loomsplit as ls

MARKUP = "<img src=x onerror=alert(1)>"
ENDLESS = 2**62


@pytest.fixture
def own_cluster():
    with ls.LocalCluster(workers=3, team=1) as started:
        yield started


def lopsided(x, trips):
    """Three devices in a ring, of which the last has nearly all the work."""

    def body(i, parts):
        new = []
        for d, part in enumerate(parts):
            with ls.device(d):
                new.append(0.5 * (part + parts[d - 1]))
                if d == 2:
                    new[d] = ls.mean(ls.sin(new[d] + ls.arange(20_000).astype(np.float64)[:, None]), axis=0)
        ls.log("falling", 0.5 ** (i % 40).astype(np.float64))
        ls.log("rising", i)
        return new

    return {"x": ls.stack(ls.fori_loop(0, trips, body, [x[0], x[1], x[2]], name="ring"))}


def submit_lopsided(client, trips=ENDLESS, **options):
    inputs = {"x": np.ones((3, 64)), "trips": trips}
    return client.submit(ls.trace(lopsided, **inputs), inputs, workers=3, **options)


def get(cluster, path, user="admin"):
    return requests.get(f"{cluster.url}/v1/{path}", headers={"Loomsplit-User": user}, timeout=30)


def test_a_run_is_followed_through_a_restart_cancelled_and_resumed(browser, own_cluster, cli):
    run = submit_lopsided(own_cluster, checkpoint_every=0.5)
    browser.get(own_cluster.url)
    browser.find(".runs a", f"Run {run.id}").click()
    browser.find(".loops td", "ring")
    first = browser.find(".loops td:nth-child(4)").text
    browser.until(lambda: browser.find(".loops td:nth-child(4)").text != first)
    browser.find(".partition p", "on 3 workers")
    browser.find(".profile td strong", "ring")
    browser.find(".profile td", "test_web.py:")

    busiest = run.report()["workers"][2]
    browser.find(".effort strong.slowest", busiest)
    assert busiest in cli("status", run.id, url=own_cluster.url).stdout.partition("others wait for")[2]

    browser.find(".events .saved", "in the store ring")
    browser.find(".placement .chosen", "3 workers on 1 machine")
    os.kill(next(worker["pid"] for worker in own_cluster.workers() if worker["id"] == busiest), signal.SIGKILL)
    browser.find(".events .failure", busiest)
    browser.find(".events .failure", "last seen in ring iteration")
    browser.find(".history", "resumed from ring")
    browser.find(".placement .verdict", f"after it lost worker {busiest}")

    browser.find("button.cancel").click()
    browser.switch_to.alert.accept()
    browser.find(".heading .badge", "cancelled")
    assert run.status()["state"] == "cancelled"
    browser.find("button.resume").click()
    browser.find(".heading .badge", "running")
    browser.find(".events .paused", "Resumed")
    browser.find(".events .paused", "cancelled by")
    assert browser.errors() == []


def test_a_cancelled_runs_count_is_a_lower_bound_and_no_checkpoint_is_promised(browser, cluster):
    run = submit_lopsided(cluster, checkpoint_every=0)
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".loops td", "ring")
    browser.find("button.cancel").click()
    question = browser.switch_to.alert.text
    browser.switch_to.alert.accept()
    assert "or else from its start" in question
    browser.find(".loops", "may have gone further")


def test_shares_of_computing_that_were_not_measured_are_not_claimed(browser, cluster):
    def chart(computing, teams):
        return browser.execute_async_script(
            """const [status, layout, done] = arguments;
            const module = new URL("progress.js", document.querySelector("script[src]").src);
            import(module).then(({ effortChart }) => done([effortChart(status, layout)].flat()[0].textContent));""",
            {"computing": computing, "state": "failed", "attempts": 1},
            {"workers": [{"id": team[0], "team": team} for team in teams]})

    browser.get(cluster.url)
    assert chart({"m/0": 0}, [["m/0"]]) == "The last attempt left no figures."
    assert "waits within it" in chart({"m/0": 1, "m/1": 1}, [["m/0", "m/1"]])
    assert "waits within it" not in chart({"m/0": 1, "m/1": 1}, [["m/0"], ["m/1"]])


def test_a_click_that_arrives_late_undoes_no_later_one(browser, cluster):
    run = submit_lopsided(cluster)
    run.cancel()
    with Relay(cluster.url) as relay:
        browser.get(relay.url)
        browser.find(".runs a", f"Run {run.id}").click()
        browser.find(".heading .badge", "cancelled")
        relay.hold_next()
        browser.find("button.resume").click()
        browser.find(".refusal", "answer")
        browser.find("button.resume").click()
        browser.find(".heading .badge", "running")
        assert relay.release() == [412]
    run.cancel()


def test_a_click_that_was_given_up_does_not_land_after_a_read(browser, cluster):
    run = submit_lopsided(cluster)
    run.cancel()
    with Relay(cluster.url) as relay:
        browser.get(f"{relay.url}/#/runs/{run.id}")
        relay.hold_next()
        browser.find("button.resume").click()
        browser.find(".refusal", "answer")
        browser.execute_script("location.hash = '#/'")
        browser.find(".runs a", f"Run {run.id}")
        assert relay.release() == [412]


def test_an_ended_run_keeps_its_plots_and_partition(browser, cluster):
    run = submit_lopsided(cluster, trips=40)
    run.result()
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    for name, is_log in [("falling", "true"), ("rising", "false")]:
        browser.find("figure", name)
        caption = browser.find("figcaption", name)
        assert "40 values" in caption.text
        assert caption.find_element("tag name", "button").get_attribute("aria-pressed") == is_log
    plot = browser.find("figure", "rising").find_element("tag name", "canvas")
    ActionChains(browser).move_to_element_with_offset(plot, plot.size["width"] // 2 - 4, 0).perform()
    assert browser.find(".tip").text.split("\n") == ["ring 39", "39"]

    partition = get(cluster, f"runs/{run.id}/partition").json()
    assert [worker["id"] for worker in partition["workers"]] == run.report()["workers"]
    (ring,) = partition["loops"]
    assert {(a, b) for a, b, size in ring["links"] if size >= 64 * 8} == {(0, 1), (1, 2), (2, 0)}
    browser.find(".partition p", f"over {len(ring['links'])} links")
    assert get(cluster, f"runs/{run.id}/partition", user="eve").status_code == 404
    assert browser.errors() == []


def test_many_and_odd_values_are_plotted(browser, cluster):
    def logger(odd):
        def show(i, total):
            ls.log("odd", ls.take(odd, i))
            ls.log("constant", total)
            ls.log("array", odd)
            ls.log("flags", odd[:2] > 0)
            return total

        def tally(i, total):
            ls.log("many", total)
            return total + 1

        return {"a": ls.fori_loop(0, len(odd), show, odd[0] * 0 + 7), "b": ls.fori_loop(0, 100_000, tally, 0)}

    odd = np.array([1.0, np.nan, np.inf, -np.inf, 0.0, 5e-324, 1.7e308, -1.7e308])
    run = cluster.submit(ls.trace(logger, odd=odd), {"odd": odd})
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find("figcaption", "100,000 values")
    browser.find("figure", "mean")
    assert len(browser.all("figure")) == 5
    for button in browser.all("figure button:not([hidden])"):
        button.click()
    assert browser.errors() == []


def test_a_plot_reaches_the_end_of_a_run_that_fills_its_log(browser):
    def solver(trips):
        def step(i, x):
            ls.check(i < 4_000_000, "too far")
            ls.log("residual", x)
            ls.log("count", i)
            return x * 0.99999

        return {"x": ls.fori_loop(0, trips, step, 1.0, name="cg")}

    with ls.LocalCluster(workers=1, max_logged_bytes=1 << 20) as cluster:
        graph = ls.trace(solver, trips=0)
        run = cluster.submit(graph, {"trips": 3_000_001})
        browser.get(f"{cluster.url}/#/runs/{run.id}")
        assert "3,000,001 values" in browser.find("figcaption", "3000000 at cg 3,000,000").text
        last_residual = float(ls.run_local(graph, {"trips": 3_000_000})["x"])
        browser.find("figcaption", f"{last_residual} at cg 3,000,000")
        browser.find("figure", "Iterations of cg")
        browser.find(".logs", "evenly spaced")
        samples = get(cluster, f"runs/{run.id}/logs/samples").json()["samples"]
        assert np.diff([each["path"][0]["iteration"] for each in samples if each["name"] == "count"]).max() < 20_000

        failing = cluster.submit(graph, {"trips": ENDLESS})
        browser.get(f"{cluster.url}/#/runs/{failing.id}")
        browser.find(".heading .badge", "failed")
        browser.find("figcaption", "3999999 at cg 3,999,999")
        assert browser.errors() == []


def test_outputs_are_listed_and_downloaded(browser, cluster, tmp_path):
    inputs = {"field": np.random.default_rng().random((1100, 500)), "big": 2**62 + 1, "small": np.float32(0.1)}
    graph = ls.trace(lambda field, big, small: {"a": field, "b": field[0] > 0.5, MARKUP: big, "small": small}, **inputs)
    run = cluster.submit(graph, inputs)
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".outputs tr", f"{MARKUP} int64 {2**62 + 1} 8 B")
    browser.find(".outputs tr", "small float32 0.1 4 B")
    for name in ("a", "b", "small"):
        browser.find(f"[aria-label='Download {name}']").click()
        browser.until((tmp_path / f"{name}.npy").exists)
        np.testing.assert_array_equal(np.load(tmp_path / f"{name}.npy"), run.result()[name], strict=True)
    assert browser.all("main img") == [] and browser.errors() == []


def test_a_damaged_output_is_not_saved(browser, cluster):
    run = cluster.submit(ls.trace(lambda x: {"y": x}, x=np.ones(9)), {"x": np.ones(9)})
    with Relay(cluster.url) as relay:
        def forward(request, forward=relay.forward):
            status, headers, body = forward(request)
            return status, headers, body[::-1] if "/outputs/data" in request[1] else body

        relay.forward = forward
        browser.get(f"{relay.url}/#/runs/{run.id}")
        browser.find("[aria-label='Download y']").click()
        browser.find(".outputs .refusal", "damaged")


def test_outputs_of_the_storage_dtypes(browser, cluster, tmp_path):
    shown = {"float16": "-0.1", "bfloat16": "-0.1", "int8": "-128", "uint64": str(2**64 - 1), "complex64": "0.1-2j"}
    graph = ls.trace(lambda: {dtype: ls.asarray(ast.literal_eval(text), dtype) for dtype, text in shown.items()})
    run = cluster.submit(graph, {})
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    for dtype, text in shown.items():
        browser.find(".outputs tr", f"{dtype} {dtype} {text} ")
        browser.find(f"[aria-label='Download {dtype}']").click()
        browser.until((tmp_path / f"{dtype}.npy").exists)
        got, want = ls.read_array(tmp_path / f"{dtype}.npy"), run.result()[dtype]
        assert (got.dtype, got.tobytes()) == (want.dtype, want.tobytes())
    assert browser.errors() == []


def test_a_sweeps_runs_are_told_apart_searched_and_paged(browser, own_cluster):
    graph = ls.trace(lambda rate: {"rate": rate}, rate=0.0)
    other = own_cluster.submit(graph, {"rate": -1.0}, key="alone")
    own_cluster.drain(own_cluster.workers()[0]["host"])
    ada = ls.connect(own_cluster.url, user="ada")
    runs = ada.sweep(graph, [{"rate": case + 0.5} for case in range(1030)], key="scan")
    browser.get(own_cluster.url)
    browser.find(".runs tbody tr", "ada scan/1029 rate=1029.5")
    for newest in range(979, 0, -50):
        browser.find(".pages a", "Older").click()
        browser.find(".runs tbody tr:first-child", f"scan/{newest} ")
    browser.find(".runs a", f"Run {runs[3].id}").click()
    browser.find(".heading", "key scan/3 · rate=3.5")
    browser.back()
    browser.find(".runs tbody tr:first-child", "scan/29 ")

    browser.find("input.search").send_keys("scan rate=7.5")
    browser.find(".runs tbody tr:only-child a", f"Run {runs[7].id}").click()
    browser.find(".heading", "key scan/7")
    browser.back()
    browser.find(".runs tbody tr:only-child", "scan/7 ")
    assert browser.find("input.search").get_attribute("value") == "scan rate=7.5"
    browser.get(f"{own_cluster.url}/#/")
    browser.find(".runs tbody tr:first-child", "scan/1029 ")
    browser.find("input.user").send_keys(other.status()["user"])
    browser.find(".runs tbody tr:only-child", "alone rate=-1")
    own_cluster.submit(graph, {"rate": -2.0})
    browser.find(".runs tbody tr:first-child", "admin – rate=-2")


def test_a_search_finds_values_however_they_are_spelled_and_errors_as_they_are_shown(browser, own_cluster):
    def program(dt, tol, flag, pair, seed):
        ls.check(~flag, "x must be small")
        return dt + tol + pair + seed

    inputs = {"dt": 1.0, "tol": 1e-5, "flag": True, "pair": np.array([2.0, 0.5]), "seed": 2**60}
    run = own_cluster.submit(ls.trace(program, **inputs), inputs, key="2027/01/07")
    browser.get(f"{own_cluster.url}/#/runs/{run.id}")
    error = browser.find(".notice.bad").text
    browser.get(own_cluster.url)
    browser.find(".runs tbody td", "2027/01/07")

    def finds(words):
        return bool(requests.get(f"{own_cluster.url}/v1/runs", params={"search": words}, timeout=30).json()["runs"])

    assert error == run.status()["error"]
    assert all(map(finds, ["dt=1.0", "dt=1", "tol=1e-5", "tol=0.00001", "flag=True", "pair=[2.0,.5]", f"seed={2**60}"]))
    assert not any(map(finds, ["dt=1.5", "dt=", "flag=False", "pair=[2]", f"seed={2**60 + 1}", "d=1"]))


def test_inputs_from_files_and_uploads_are_shown_and_all_are_counted(browser, own_cluster, tmp_path):
    paths = [tmp_path / "a b.npy", tmp_path / "a  b.npy", tmp_path / f"{'é' * 120}x.npy"]
    for path in paths:
        np.save(path, np.arange(9.0))
    shared = {"m": np.array([[1, 2], [3, 4]]), "large": np.ones(9)}
    graph = ls.trace(lambda x, m, large: {"y": x + large + m.sum()}, x=np.ones(9), **shared)
    output = tmp_path / "y   z.npy"
    first = own_cluster.submit(graph, {"x": np.ones(9), **shared}, outputs={"y": output})
    first.wait(60)
    browser.get(f"{own_cluster.url}/#/runs/{first.id}")
    browser.find("main .muted", "m=[[1,2],[3,4]] and 2 more")
    browser.find(".outputs", str(output))

    uploads = [own_cluster.upload(np.full(9, value)) for value in (1.0, 2.0)]
    runs = own_cluster.sweep(graph, [{"x": x} for x in (*map(ls.file, paths), *uploads)], shared=shared)
    shown = [*paths[:2], f"…{'é' * 97}x.npy", *(f"upload:{upload.id}" for upload in uploads)]
    browser.get(own_cluster.url)
    for source in shown:
        browser.find(".runs .inputs", f"x={source} and 2 more")
    browser.get(f"{own_cluster.url}/#/runs/{runs[1].id}")
    browser.find("main .muted", f"x={paths[1]} m=[[1,2],[3,4]] and 1 more")

    def found(words):
        page = requests.get(f"{own_cluster.url}/v1/runs", params={"search": words}, timeout=30).json()
        return [run["id"] for run in page["runs"]]

    for run, source in zip(runs, shown):
        assert found(f"x={source}") == found(f" m=[1,2,3,4.0] x={source} {run.id}") == [run.id]
    assert not found(f"x={shown[2]}".replace("npy", "NPY")) and not found("=1") and not found("=2")


def test_values_are_shown_exactly(browser, cluster):
    inputs = {"count": 2**53 + 1, "wave": complex(-1, -0.0), "zero": -0.0}

    def program(**values):
        for name, value in values.items():
            ls.log(name, value)
        return values

    run = cluster.submit(ls.trace(program, **inputs), inputs)
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    for selector in ".outputs tbody td:nth-child(3)", ".latest":
        browser.until(lambda: [each.text for each in browser.all(selector)] == [str(2**53 + 1), "-1-0j", "-0"])
    browser.find(".legend", "Magnitudes")


def test_a_name_that_is_logged_in_two_dtypes_has_two_plots(browser, cluster):
    def program(x):
        ls.log("both", x > 0)
        ls.log("both", x)
        return x

    run = cluster.submit(ls.trace(program, x=7.5), {"x": 7.5})
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.until(lambda: [each.text for each in browser.all(".latest")] == ["true", "7.5"])


def test_a_confirmed_cancel_outlives_its_view(browser, cluster, job):
    has_left = threading.Event()
    with Relay(cluster.url) as relay:

        def forward_late(request, forward=relay.forward):
            assert request[1] != "/v1/lease" or has_left.wait(30)
            return forward(request)

        relay.forward = forward_late
        run = cluster.submit(job.graph, job.endless)
        browser.get(relay.url)
        browser.find(".runs a", f"Run {run.id}").click()
        browser.find("button.cancel").click()
        browser.switch_to.alert.accept()
        browser.back()
        browser.find(".runs")
        has_left.set()
        assert run.wait(30)["state"] == "cancelled"


def test_the_partition_opens_at_a_loop_that_sends(browser, cluster):
    def fn(x):
        def step(i, x):
            with ls.device(0):
                x = ls.fori_loop(0, i, lambda _, x: ls.sin(x), x, name="local")
            with ls.device(1):
                return ls.cos(x)

        return ls.fori_loop(0, 3, step, x, name="across")

    run = cluster.submit(ls.trace(fn, x=np.ones(64)), {"x": np.ones(64)}, workers=2)
    assert run.result().shape == (64,)
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".partition option:checked", "In across")


def test_loops_counts_hold_for_failed_and_resumed_runs(browser, cluster):
    name = "the_outer_loop_with_a_rather_long_name"

    def nest(trips, limit):
        def step(i, x):
            ls.check(i < limit, "too far")
            return ls.fori_loop(0, 3, lambda _, y: ls.sin(y) + 1, x, name="inner")

        return {"x": ls.fori_loop(0, trips, step, 1.0, name=name, window=1)}

    graph = ls.trace(nest, trips=0, limit=0)
    failed = cluster.submit(graph, {"trips": 5000, "limit": 1011})
    browser.get(f"{cluster.url}/#/runs/{failed.id}")
    browser.find(".loops tr", f"{name}\n1,011 1")
    assert 3 * 1011 <= int(browser.find(".loops td", "≤").text[2:].replace(",", "")) <= 3 * 5000
    assert browser.find(".loops td", name).size["height"] < 40

    resumed = cluster.submit(graph, {"trips": ENDLESS, "limit": ENDLESS}, workers=1, checkpoint_every=0.1)
    for attempt in (1, 2):
        browser.until(lambda: any(taken["attempt"] == attempt for taken in resumed.resume().status()["checkpoints"]))
        resumed.cancel()
    points = [(point["path"] or [point])[0]["iteration"] for point in resumed.status()["resumed_from"]]
    browser.get(f"{cluster.url}/#/runs/{resumed.id}")

    def reported():
        loops = resumed.report()["loops"]
        return [worker["iterations"] for loop in (name, "inner") for worker in loops[loop]["workers"].values()]

    def shown():
        return [int(cell.text.replace(",", "")) for cell in browser.all(".loops td:nth-child(2)")]

    browser.until(lambda: shown() == reported())  # The last checkpoint may still be coming.
    assert shown()[0] >= max(points) > 0


def test_the_skipped_loops_of_a_row_keep_their_counts_and_their_order(browser, cluster):
    def program(x, trips):
        for stage in range(10):
            end = trips if stage < 9 else ENDLESS
            x = ls.fori_loop(0, end, lambda _, x: 3.9 * x * (1 - x), x, name=f"stage{stage}")
        return x

    inputs = {"x": np.linspace(0.1, 0.9, 1 << 14), "trips": 20_000}
    run = cluster.submit(ls.trace(program, **inputs), inputs, workers=1, checkpoint_every=0.1)
    for attempt in (1, 2):
        run.resume()
        browser.until(lambda: ("stage9", attempt) in [(c["loop"], c["attempt"]) for c in run.status()["checkpoints"]])
        run.cancel()
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".loops td", "stage9")
    *skipped, last = [row.text.split()[:2] for row in browser.all(".loops tbody tr")]
    assert skipped == [[f"stage{stage}", "20,000"] for stage in range(9)] and last[0] == "stage9"


def test_a_move_is_in_the_history(browser, job):
    with ls.LocalCluster(workers=2, runs_per_worker=1, express_workers=0) as cluster:
        run = ls.connect(cluster.url, user="ann").submit(job.graph, job.endless, workers=2, checkpoint_every=1000)
        browser.get(f"{cluster.url}/#/runs/{run.id}")
        browser.find(".history", "Losing a worker would redo")
        ls.connect(cluster.url, user="bob").submit(job.graph, job.inputs, workers=2)
        browser.find(".events .moved", "Set aside")


def test_the_page_rides_out_hung_coordinators(browser):
    with ls.LocalCluster(workers=3, coordinators=3) as cluster:
        run = submit_lopsided(cluster)
        coordinators = processes(cluster, "coordinator")
        urls = cluster.url.split(",")
        ports = [{socket.laddr.port for socket in each.connections()} for each in coordinators]
        by_url = {url: each for url in urls for each, own in zip(coordinators, ports) if int(url.split(":")[2]) in own}
        (elected,) = (url for url in urls if requests.get(f"{url}/v1/health", timeout=30).json()["elected"])
        served = next(url for url in urls if url != elected)

        def goes_on():
            first = browser.find(".loops td:nth-child(4)").text
            browser.until(lambda: browser.find(".loops td:nth-child(4)").text != first)
            browser.until(lambda: not browser.all("#trouble")[0].is_displayed())

        browser.get(f"{served}/#/runs/{run.id}")
        before = browser.find("#health", "scheduled by").text.partition("by")[2]
        with paused([by_url[elected]]):
            browser.until(lambda: browser.find("#health").text.partition("by")[2] != before)
            goes_on()
        with paused([by_url[served]]):
            browser.find("#trouble", "doesn't answer")
        goes_on()


@pytest.mark.parametrize("route, nothing", [("partition", []), ("report", {})])
def test_an_empty_answer_from_a_scheduler_that_adopts_the_run_is_not_kept(browser, own_cluster, route, nothing):
    run = submit_lopsided(own_cluster)
    eventually(lambda: run.status()["computing"])
    browser.get(own_cluster.url)
    empty_once = """
        const [route, loops] = arguments, usual = fetch;
        fetch = async (url, options) => {
          const answer = await usual(url, options);
          if (!String(url).endsWith(route)) return answer;
          fetch = usual;
          return Response.json({ ...(await answer.json()), workers: [], loops });
        };
    """
    browser.execute_script(empty_once, route, nothing)
    browser.find(".runs a", f"Run {run.id}").click()
    browser.find(".loops td", "ring")
    assert browser.execute_script("return String(fetch).includes('native code')")


def test_64_workers_are_shown(browser):
    def spread(x):
        return {"x": ls.fori_loop(0, 3, lambda _, x: x + ls.mean(x), ls.shard(x), name="mix")}

    with ls.LocalCluster(workers=64) as cluster:
        x = np.ones(64 << 10)
        run = cluster.submit(ls.trace(spread, x=x), {"x": x}, workers=64)
        browser.get(cluster.url)
        browser.until(lambda: len(browser.all(".tiles .tile")) == 64)
        browser.find(".runs a", f"Run {run.id}").click()
        browser.find(".heading .badge", "succeeded")
        browser.find(".partition p", "on 64 workers")
        browser.find(".placement .chosen", "64 workers on 1 machine")
        assert len(browser.all(".shares span")) == 64
        assert browser.execute_script("return document.documentElement.scrollWidth <= innerWidth")
        assert browser.errors() == []


def test_the_queue_gives_places_and_reasons(browser, own_cluster, job):
    ada = ls.connect(own_cluster.url, user="ada")
    own_cluster.set_limits("ada", max_workers=2)
    blocker = ada.submit(job.graph, job.endless, workers=2)
    browser.get(own_cluster.url)
    browser.find(".runs .badge", "running")
    later, sooner = (ada.submit(job.graph, job.inputs, priority=priority) for priority in (0, 5))
    browser.find(".queue tbody tr:nth-child(2)", f"2 Run {later.id}")
    assert f"1 Run {sooner.id}" in browser.find(".queue tbody tr", "at most 2 workers").text
    browser.find(".workers .legend", "2 busy")
    assert get(own_cluster, "queue", user="ada").json()["total"] == 2
    assert get(own_cluster, "queue", user="eve").json() == {"runs": [], "total": 0}
    blocker.cancel()
    browser.find(".queue", "No run is waiting")
    own_cluster.close()
    browser.find("#trouble", "doesn't answer")


def test_users_text_stays_text(browser, cluster):
    def marked_up(x):
        def body(i, x):
            ls.log(MARKUP, x)
            ls.check(i < 3, MARKUP)
            for d in (1, 0):
                with ls.device(d):
                    x = x + 1
            return x

        return {"x": ls.fori_loop(0, 9, body, x, name=MARKUP, window=1)}

    run = cluster.submit(ls.trace(marked_up, x=0.0), {"x": 0.0}, workers=2, key=MARKUP)
    browser.get(cluster.url)
    browser.find(".runs td", MARKUP)
    assert browser.all("main img") == []
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    for place in (".heading", ".events", "main .notice", "figcaption", ".loops td", ".partition option"):
        browser.find(place, MARKUP)
    assert browser.all("main img") == [] and browser.errors() == []
    assert "default-src 'none'" in requests.get(cluster.url, timeout=30).headers["Content-Security-Policy"]


def test_a_token_is_needed_and_shows_only_its_users_runs(browser, secure, add_user, job, cli):
    ada = add_user("ada")
    hidden, own = (ls.connect(**who).submit(job.graph, job.inputs) for who in (secure.admin, ada))
    browser.get(ada["url"])
    browser.find("#token").send_keys("guess\n")
    browser.find("#refusal", "wrong")
    browser.find("#token").send_keys(ada["token"] + "\n")
    browser.find(".runs a")
    assert [link.text for link in browser.all(".runs a")] == [f"Run {own.id}"]
    addresses = browser.execute_script("return performance.getEntries().map((entry) => entry.name)")
    assert all(ada["token"] not in address for address in [*addresses, browser.current_url])
    browser.get(f"{ada['url']}/#/runs/{hidden.id}")
    browser.find("#trouble", "no run")
    browser.get(f"{ada['url']}/#/")
    cli("user", "remove", "ada", **secure.admin)
    browser.find("#refusal", "revoked")


def test_another_site_may_link_to_the_page_but_not_use_the_api(browser, own_cluster, job):
    run = own_cluster.submit(job.graph, job.endless)

    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            cancel = f"{own_cluster.url}/v1/runs/{run.id}/cancel"
            self.wfile.write(f'<a href="{own_cluster.url}">a</a><form method=post action="{cancel}"><button>'.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Site) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        try:
            for target, answer in [("button", "may not use this API"), ("a", f"Run {run.id}")]:
                browser.get(f"http://localhost:{site.server_port}/")
                browser.find(target).click()
                browser.find("body", answer)
        finally:
            site.shutdown()
    assert run.status()["ended_at"] is None


def test_a_worker_that_keeps_freezing_is_named(browser):
    def mix(x):
        return ls.fori_loop(0, ENDLESS, lambda _, x: ls.sin(x + ls.mean(x)), ls.shard(x))

    with ls.LocalCluster(workers=4, team=1) as cluster:
        x = np.ones(4096)
        run = cluster.submit(ls.trace(mix, x=x), {"x": x}, workers=4, checkpoint_every=0)
        browser.get(f"{cluster.url}/#/runs/{run.id}")
        browser.find(".effort .verdict")
        victim, is_named = cluster.workers()[2], threading.Event()

        def stutter():
            while not is_named.wait(0.04):
                os.kill(victim["pid"], signal.SIGSTOP)
                is_named.wait(0.2)
                os.kill(victim["pid"], signal.SIGCONT)

        (thread := threading.Thread(target=stutter)).start()
        try:
            browser.find(".effort strong.slowest", victim["id"])
            browser.until(lambda: run.status()["computing"][victim["id"]] > 0.7)
        finally:
            is_named.set()
            thread.join()


def test_the_list_shows_the_inputs_that_vary_and_the_whole_time(browser, own_cluster):
    fixed = {f"a_coefficient_with_a_long_name_{number:02}": number / 7 for number in range(20)}
    graph = ls.trace(lambda **inputs: sum(inputs.values()), **fixed, zeta=0.0)
    own_cluster.drain(host := own_cluster.workers()[0]["host"])
    first, second = own_cluster.sweep(graph, [fixed | {"zeta": zeta} for zeta in (0.25, 0.5)])
    browser.get(own_cluster.url)
    browser.find(".runs .inputs", "zeta=0.5 and 20 more")
    eventually(lambda: first.status()["seconds"]["queued"] > 1.1)
    own_cluster.drain(host, False)
    total = first.wait()["seconds"]["total"]
    browser.find("input.search").send_keys("zeta=0.25")
    assert browser.find(".runs tr:only-child .inputs", "zeta=0.25 a_coefficient").text.endswith(" more")
    took = browser.find(".runs tr:only-child td:last-child", " s")
    assert total >= 60 or abs(float(took.text[:-2]) - total) < 0.1
    assert took.rect["x"] + took.rect["width"] < 1280
    browser.get(f"{own_cluster.url}/#/?search=Run+{second.id}")
    browser.find(".runs tr:only-child a", f"Run {second.id}")


def test_vectors_and_matrices_are_shown_exactly_and_no_number_is_broken(browser, cluster):
    def program(m):
        def step(_, m):
            ls.log("relative_residual_norm", m[0, 0] * 0 + 1.0512345678901234e-17)
            ls.log("pair", ls.asarray([-0.0, 123456795.0]) * m[0, 1])
            return m

        return {"m": ls.fori_loop(0, 1000, step, m, name="conjugate_gradients")}

    m = np.arange(6.0).reshape(2, 3)
    browser.get(f"{cluster.url}/#/runs/{cluster.submit(ls.trace(program, m=m), {'m': m}).id}")
    browser.find(".outputs td", "[[0, 1, 2], [3, 4, 5]]")
    lines_of_the_number = """
        const range = new Range(), text = arguments[0].firstChild;
        range.setStart(text, 0);
        range.setEnd(text, text.data.indexOf(" "));
        return range.getClientRects().length;
    """
    assert browser.execute_script(lines_of_the_number, browser.find(".latest", "999")) == 1
    ActionChains(browser).move_to_element(browser.find("canvas[aria-label='Plot of pair']")).perform()
    assert browser.find(".tip").text.split("\n")[1:] == ["[0] -0", "[1] 123456795"]


def test_an_output_in_a_file_is_listed_by_its_path(browser, cluster, tmp_path):
    graph = ls.trace(lambda x: {"far": x, "near": x + 1}, x=1.5)
    run = cluster.submit(graph, {"x": 1.5}, outputs={"far": tmp_path / "far.npy"})
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    browser.find(".outputs tr", "near float64 2.5")
    assert "Download" not in browser.find(".outputs tr", "far.npy").text


def test_notices_go_when_the_cluster_is_back(browser, cluster):
    run = submit_lopsided(cluster)
    run.cancel()
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    button = browser.find("button.resume")
    browser.execute_script("window.usual = fetch; fetch = () => Promise.reject()")
    button.click()
    browser.find(".refusal", "no answer")
    browser.find("#trouble")
    browser.execute_script("fetch = usual")
    browser.until(lambda: not any(each.text for each in browser.all(".refusal, #trouble")))


def test_a_run_of_thousands_of_cores_is_shown_by_machine(browser, own_cluster):
    run = submit_lopsided(own_cluster, trips=5)
    run.result()
    browser.get(own_cluster.url)
    each_worker_as_a_machine = """
        const usual = fetch, team = (id) => Array.from({ length: 1000 }, (_, core) => `m${id.at(-1)}/${core}`);
        const wider = (worker) => worker.team
          ? { ...worker, id: team(worker.id)[0], team: team(worker.id) }
          : worker.id ? team(worker.id).map((id) => ({ ...worker, id, host: id.slice(0, 2) })) : team(worker);
        fetch = async (url, options) => {
          const answer = await (await usual(url, options)).json();
          const shares = Object.entries(answer.computing ?? {});
          answer.computing = Object.fromEntries(shares.flatMap(([id, share]) => team(id).map((one) => [one, share])));
          return Response.json({ ...answer, workers: answer.workers?.flatMap?.(wider) ?? answer.workers });
        };
    """
    browser.execute_script(each_worker_as_a_machine)
    browser.find(".machine .legend", "1,000 idle")
    browser.find(".runs a", f"Run {run.id}").click()
    browser.find(".partition p", "3,000 workers on 3 machines")
    assert len(browser.all(".shares span")) == 3 and browser.errors() == []
