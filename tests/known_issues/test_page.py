"""The web page, in a real browser."""

import contextlib

from browser_support import open_browser
from issue_support import ENDLESS, churn, iteration, known_issue, reach, traced

import loomsplit as ls


@contextlib.contextmanager
def cluster_and_browser():
    with ls.LocalCluster(workers=1) as cluster, open_browser() as browser:
        yield cluster, browser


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
