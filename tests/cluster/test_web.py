"""The web page in a real browser, and the parts of the API that it rests on."""

import http.server
import os
import signal
import threading

import numpy as np
import pytest
import requests
from browser_support import open_browser
from relay import Relay
from selenium.webdriver import ActionChains

import loomsplit as ls

MARKUP = "<img src=x onerror=alert(1)>"
ENDLESS = 2**62


@pytest.fixture(scope="module")
def shared_browser():
    with open_browser() as started:
        yield started


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    shared_browser.get("about:blank")
    shared_browser.errors()


@pytest.fixture
def own_cluster():
    with ls.LocalCluster(workers=3) as started:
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

    busiest = run.report()["workers"][2]
    browser.find(".effort strong.slowest", busiest)
    assert busiest in cli("status", run.id, url=own_cluster.url).stdout.partition("others wait for")[2]

    browser.find(".events .saved", "ring")
    os.kill(next(worker["pid"] for worker in own_cluster.workers() if worker["id"] == busiest), signal.SIGKILL)
    browser.find(".events .failure", busiest)
    browser.find(".history", "resumed from ring")

    browser.find("button.cancel").click()
    browser.switch_to.alert.accept()
    browser.find(".heading .badge", "cancelled")
    assert run.status()["state"] == "cancelled"
    browser.find("button.resume").click()
    browser.find(".heading .badge", "running")
    assert browser.errors() == []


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

    run = cluster.submit(ls.trace(marked_up, x=0.0), {"x": 0.0}, workers=2)
    browser.get(f"{cluster.url}/#/runs/{run.id}")
    for place in ("main .notice", "figcaption", ".loops td", ".partition option"):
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
