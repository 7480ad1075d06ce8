"""A body that is damaged on its way, in either direction, is sent again or refused."""

import re

import numpy as np
import pytest
from launch_support import eventually
from relay import Relay

import loomsplit as ls

X = np.arange(1000.0)


def emitting(x, trips):
    ls.save("u", x + 1)
    ls.log("first", x[7])
    return {"y": ls.fori_loop(0, trips, lambda i, v: v + 1, x, name="time")}


def with_another_digit(body):
    """JSON stays valid."""
    at = list(re.finditer(rb"[0-9]", body))[-1].start() if body.startswith(b"{") else 0
    return body[:at] + bytes([body[at] ^ 1]) + body[at + 1 :]


@pytest.fixture
def relay(cluster):
    with Relay(cluster.url) as relay:
        yield relay


def damage_answers(relay, path, times):
    damaged = []

    def forward(request, forward=relay.forward):
        status, headers, body = forward(request)
        if path in request[1] and status == 200 and len(damaged) < times:
            damaged.append(body := with_another_digit(body))
        return status, headers, body

    relay.forward = forward
    return damaged


@pytest.fixture(scope="module")
def runs(cluster):
    graph = ls.trace(emitting, x=X, trips=0)
    ended = cluster.submit(graph, {"x": X, "trips": 1}, timeline=True)
    stopped = cluster.submit(graph, {"x": X, "trips": 2**62}, checkpoint_every=0.1)
    eventually(lambda: stopped.status()["checkpoints"])
    stopped.cancel()
    for run in (ended, stopped):
        list(run.logs(follow=True))
    return ended.id, stopped.id


@pytest.mark.parametrize("path", ["/saved/data", "/state/data", "/state?", "/logs", "/timeline"])
def test_a_damaged_answer_is_asked_for_again_and_never_returned(cluster, relay, runs, path, tmp_path):
    def read(client):
        ended, stopped = map(client.run, runs)
        ended.save_timeline(tmp_path / "timeline")
        state = stopped.state("time")
        arrays = [ended.saved("u")[0], state.value, *(entry.value for entry in ended.logs())]
        return [array.tobytes() for array in arrays], (tmp_path / "timeline").read_bytes()

    client = ls.connect(relay.url)
    damaged = damage_answers(relay, path, 2)
    client._session.core.give_up_after(0)
    with pytest.raises(ls.Unavailable, match="hash is wrong"):
        read(client)
    client._session.core.give_up_after(25)
    assert read(client) == read(cluster) and len(damaged) == 2


def test_a_submission_whose_answer_is_damaged_gives_its_own_run(cluster, relay, job):
    client = ls.connect(relay.url, user="damaged-id")
    damaged = damage_answers(relay, "/v1/runs", 1)
    run = client.submit(job.graph, job.inputs)
    assert damaged and [each["id"] for each in client.runs()] == [run.id]


def test_an_input_that_is_damaged_inside_its_submission_is_sent_again(relay):
    damaged = []

    def forward(request, forward=relay.forward):
        method, path, body, headers = request
        if path == "/v1/runs" and len(damaged) < 2:
            damaged.append(body := body.replace(b'"data": "A', b'"data": "B'))
        return forward((method, path, body, headers))

    relay.forward = forward
    run = ls.connect(relay.url).submit(ls.trace(lambda n: {"n": n}, n=0), {"n": 0})
    assert run.result()["n"] == 0 and b'"data": "B' in damaged[1]
