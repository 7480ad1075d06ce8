"""The load generator's scenarios, at sizes that take a moment."""

import collections

import pytest

import loomsplit as ls
from bench.load import __main__ as load, traffic
from bench.load.carousel import Carousel
from bench.load.clients import Outcome, Played
from bench.load.programs import sized
from bench.reference import digest

SMALL_JOB = "--small --devices 2"
SCENARIOS = [
    (f"day {SMALL_JOB} --runs 6 --inputs 2 --clients 2", "6 runs in"),
    ("burst --runs 20 --clients 2 --trips 50 --seconds 0.3 --set max_queued_per_user=5", "0 lost or wrong"),
    ("mixed --runs 60 --users 10 --clients 4 --trips 10", "10 users, 4 clients: 60 runs"),
    (
        "steady --runs 28 --long-runs 2 --long-gib 0.1 --users 5 --clients 4 --trips 10 --seconds 2 --kill-every 0.7",
        "1 scheduler killed: 30 runs",
    ),
    ("hogged --runs 4 --mib 1 --trips 20 --seconds 0.05", "on 2 workers"),
    ("follow --mib 1 --intervals 0,0.1", "checkpoint_every=0.1"),
    ("wide --operations 300", "busiest worker"),
    ("inputs --gib 0.01", "met: the second run sends only hashes"),
]


@pytest.mark.parametrize("words, expected", SCENARIOS, ids=[words.split()[0] for words, _ in SCENARIOS])
def test_a_scenario_runs_and_finds_nothing_wrong(words, expected, capsys):
    assert load.main([*words.split(), "--workers", "2"]) == 0
    assert expected in capsys.readouterr().out


def test_traffic_is_seeded_and_skewed():
    jobs = traffic.mixed(seed=1, runs=20_000, users=3000, widest=256, trips=50)
    assert jobs == traffic.mixed(1, 20_000, 3000, 256, 50) != traffic.mixed(2, 20_000, 3000, 256, 50)
    assert sum(len(job.variants) for job in jobs) == 20_000
    by_user = collections.Counter(job.user for job in jobs)
    assert len(by_user) == 3000 and by_user[0] > 20 * by_user[100]
    assert {job.program.devices for job in jobs} == set(traffic.WIDTHS)
    assert 500 < max(len(job.variants) for job in jobs) <= 1000


def test_the_carousels_closed_form_has_the_interpreters_bits():
    program = Carousel(mib=1, outer_trips=3)
    found = digest(ls.run_local(program.graph, program.inputs(4)))
    assert program.is_right(4, found) and not program.is_right(5, found) and not Carousel(1, 2).is_right(4, found)


def test_wrong_bits_and_a_shared_id_are_noticed():
    jobs = [traffic.Job(0, sized("barrier", 1, limit=1), [0, 1])]
    outcomes = [Outcome(0, 0, 0.0, "7", digest="0" * 64), Outcome(0, 1, 0.0, "7")]
    assert Played(jobs, outcomes, 1.0).problems() == ["two submissions were given the same run", "run 7 has wrong bits"]
