"""How the load and the checker tell slow runs from hung ones."""

import types

import pytest

import load
from checker import STARVATION, History, stops_advancing

STEP, STEPS = 10, 100


def seconds_until_it_gives_up(monkeypatch, awaits_progress, iterations_at):
    clock = types.SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=lambda _: None)
    monkeypatch.setattr(load, "time", clock)
    ending = load.Ending(awaits_progress)
    ending.note({"id": "1", "loops": {"sweep": {"iterations": 5}}})
    ending.ask()
    for step in range(STEPS):
        clock.now = STEP * step
        ending.note({"id": "1", "loops": {"sweep": {"iterations": iterations_at(step)}}})
        ending.note({"id": "queued"})
        try:
            ending.pause(0)
        except load.GaveUp:
            return clock.now
    return None


@pytest.mark.parametrize("awaits_progress, iterations_at, expected", [
    pytest.param(False, lambda step: 5 + step, 190, id="slow on idle cores"),
    pytest.param(True, lambda step: 5 + step, None, id="slow on busy cores"),
    pytest.param(True, lambda step: 5, 190, id="hung"),
    pytest.param(True, lambda step: step % 6, 190, id="restarts for ever"),
    pytest.param(True, lambda step: 5 + min(step, 30), 490, id="hangs later"),
])
def test_only_new_work_on_busy_cores_is_awaited(monkeypatch, awaits_progress, iterations_at, expected):
    assert seconds_until_it_gives_up(monkeypatch, awaits_progress, iterations_at) == expected


@pytest.mark.parametrize("status_at, is_reported", [
    pytest.param(lambda step: {"loops": {"sweep": {"iterations": step}}}, False, id="slow"),
    pytest.param(lambda step: {"loops": {"sweep": {"iterations": 5}}}, True, id="hung"),
    pytest.param(lambda step: {"loops": {"sweep": {"iterations": step % 2}}}, True, id="repeats work"),
    pytest.param(lambda step: {"state": "queued", "queue": {"place": 1}}, True, id="starved"),
    pytest.param(lambda step: {"state": "queued", "queue": {"place": 2}}, False, id="behind its user's"),
])
def test_a_run_that_stood_is_reported_though_it_ended_later(status_at, is_reported):
    statuses = [{"state": "running", **status_at(step)} for step in range(22)] + [{"state": "succeeded"}]
    events = [{"op": "status", "run": "1", "start": STEP * step, "end": STEP * step, "got": {"attempts": 1, **status}}
              for step, status in enumerate(statuses)]
    assert stops_advancing(History([*events, STARVATION]), "1") == is_reported
