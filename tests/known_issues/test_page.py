"""The web page, in a real browser."""

import contextlib
import time

from browser_support import open_browser
from issue_support import ENDLESS, churn, has_ended, iteration, known_issue, reach, traced
from relay import Relay
from testbed import wait_until

import loomsplit as ls


@contextlib.contextmanager
def cluster_and_browser():
    with ls.LocalCluster(workers=1) as cluster, open_browser() as browser:
        yield cluster, browser


@known_issue
def test_page_drops_a_confirmed_cancel():
    with cluster_and_browser() as (cluster, browser), Relay(cluster.url) as relay:

        def forward_slowly(request, forward=relay.forward):
            time.sleep(2 if request[1] == "/v1/lease" else 0)
            return forward(request)

        relay.forward = forward_slowly
        job = cluster.submit(*traced(churn))
        browser.get(relay.url)
        browser.find(".runs a", f"Run {job.id}").click()
        browser.find("button.cancel").click()
        browser.switch_to.alert.accept()
        browser.back()
        wait_until(lambda: has_ended(job), 10)
        assert job.status()["state"] == "cancelled"


@known_issue
def test_page_shows_other_numbers():
    def program(zero, count):
        ls.log("count", count)
        return {"zero": zero}

    inputs = {"zero": -0.0, "count": 123465}
    with cluster_and_browser() as (cluster, browser):
        job = cluster.submit(ls.trace(program, **inputs), inputs)
        browser.get(f"{cluster.url}/#/runs/{job.id}")
        zero, count = browser.find(".outputs tbody td:nth-child(3)").text, browser.find(".latest", "123").text
        assert (zero[:2], count.replace(",", "")) == ("-0", "123465")


@known_issue
def test_page_miscounts_loops_after_a_resume():
    def program(x, trips):
        for stage in range(9):
            x = churn(x, trips, f"stage{stage}")
        return churn(x, ENDLESS)

    with cluster_and_browser() as (cluster, browser):
        job = cluster.submit(*traced(program, trips=20_000), checkpoint_every=0.1)
        reach(lambda: any(each["loop"] == "steps" for each in job.status()["checkpoints"]))
        job.cancel()
        job.resume()
        reach(lambda: job.status()["attempts"] == 2 and iteration(job))
        job.cancel()
        browser.get(f"{cluster.url}/#/runs/{job.id}")
        browser.find(".loops td", "stage8")
        rows = [row.text.split()[:2] for row in browser.all(".loops tbody tr")]
        assert rows[:9] == [[f"stage{stage}", "20,000"] for stage in range(9)]


@known_issue
def test_page_search_misses_runs():
    inputs = {"dt": 1.0, "tol": 1e-5, "flag": True}
    with cluster_and_browser() as (cluster, browser):
        cluster.submit(ls.trace(lambda dt, tol, flag: ls.where(flag, dt, tol), **inputs), inputs).wait(60)
        missed = []
        for words in ("dt=1.0", "tol=1e-5", "flag=True"):
            browser.get("about:blank")
            browser.get(f"{cluster.url}/#/?search={words}")
            shown = browser.until(lambda: browser.all(".runs tbody tr, .runs .empty"))
            missed += [words] * (shown[0].tag_name != "tr")
        assert missed == []
