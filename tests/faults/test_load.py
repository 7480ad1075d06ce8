"""When the load gives up on runs that haven't ended."""

import types

import pytest

import load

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
