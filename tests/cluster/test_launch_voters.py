"""Five coordinators take a sixth voter, and `health` asks for the voter that a cluster lacks."""

import json
import os
import re

import pytest
from launch_support import ETCD_PORT, PROGRAM, Machine, eventually, http, kill, machines, run_program, start
from operating_support import site_in_use
from test_launch_majorities import assert_served, begin

OLD_PROGRAM = os.environ.get("LOOMSPLIT_OLD_BIN", PROGRAM)


def voting_members(machine):
    return sum(not member.get("isLearner") for member in machine.etcd("cluster/member/list")["members"])


def have_seen_six(group):
    files = (machine.data / "etcd/standing.json" for machine in group)
    return all(file.exists() and len(json.loads(file.read_text())["settled_voters"]) == 6 for file in files)


def forget_that_it_was_declined(*group):
    """Leaves the files as releases up to 0.4.1 wrote them."""
    for machine in group:
        file = machine.folder / "node.toml"
        file.write_text(file.read_text().replace("no_voter = true\n", ""))


def asks_for(ordinal, machine):
    return f"lacks a {ordinal} voter" in "".join(eventually(machine.health)["warnings"])


def test_six_serve_without_any_two_and_are_replaced_recovered_and_stopped(tmp_path):
    with site_in_use(tmp_path, 5, storage=0, voter=1) as site:
        a, b, c, d, e = site.coordinators
        (voter,) = site.storage
        six = [*site.coordinators, voter]
        eventually(lambda: have_seen_six(six))
        assert not asks_for("sixth", a)
        kill(d, e)
        a.put("without two")
        site.assert_nothing_is_lost()

        kill(*six)
        start(c, d, e, voter)
        assert_served("without two", c, d, e)

        for replaced in a, b:
            replaced.empty_disk()
            replaced.data.mkdir()
            (replaced.data / "store.accept").touch()
        c.kill()  # Of five, it would wait for `recover`.
        start(a, b, c)
        eventually(lambda: a.said("votes again") and b.said("votes again"))
        site.await_repair()

        site.stop()
        done = run_program("recover", "--config", voter.folder / "node.toml")
        assert done.returncode == 0, done.stderr
        voter.start()
        eventually(lambda: voter.said("recovered;"))
        start(*site.coordinators, *site.workers)
        eventually(lambda: voting_members(voter) == 6, 120)
        site.command("user", "confirm", "ada")
        site.assert_nothing_is_lost()


def test_five_are_asked_for_a_sixth_and_take_it_once_all_are_upgraded(tmp_path):
    """LOOMSPLIT_OLD_BIN may name the program of an earlier release."""
    with machines(tmp_path, 5, program=OLD_PROGRAM) as group:
        forget_that_it_was_declined(*group)
        a, b, c, d, last = begin(group, OLD_PROGRAM)

        def upgrade(machine):
            machine.stop()
            machine.start()
            machine.put("upgraded")

        for machine in (a, b, c, d) if OLD_PROGRAM != PROGRAM else []:
            upgrade(machine)
        eventually(lambda: asks_for("sixth", a))
        if OLD_PROGRAM == PROGRAM:
            last.stop()

        voter = Machine(tmp_path, last.host + "0")
        done = run_program("add-voter", tmp_path, voter.host)
        assert done.returncode == 0, done.stderr
        group.append(voter)
        voter.start()
        eventually(lambda: voter.said("Upgrade any of an earlier release"))
        assert not any(voter.host in machine.marks() or machine.said(voter.host) for machine in (a, b, c, d, last))
        last.start() if OLD_PROGRAM == PROGRAM else upgrade(last)
        eventually(lambda: voter.said("votes again"), 120)
        assert not asks_for("sixth", a)

        for machine in group:
            machine.put("last")
        eventually(lambda: have_seen_six(group))
        kill(*group)
        start(c, d, last, voter)
        assert_served("last", c, d, last)


@pytest.mark.parametrize("declined", [True, False])
def test_health_asks_for_a_fourth_voter_unless_it_was_declined(tmp_path, declined):
    with machines(tmp_path, 3) as group:
        if not declined:
            forget_that_it_was_declined(*group)
        a, _, _ = begin(group)
        eventually(lambda: asks_for("fourth", a) != declined)


def transactions_asked_of(machine):
    """Only the coordinators' processes make any."""
    folder = machine.folder
    authority = next(folder.glob("voter-ca.pem"), folder / "ca.pem")
    identity = folder / "certificate.pem", folder / "key.pem"
    metrics = http("GET", f"https://{machine.host}:{ETCD_PORT}/metrics", cert=identity, verify=authority).text
    return float(re.search(r'^grpc_server_started_total{grpc_method="Txn".*} (.*)', metrics, re.MULTILINE)[1])


@pytest.mark.parametrize("is_added_later", [False, True])
def test_the_voter_confirms_requests_in_place_of_an_absent_coordinator(tmp_path, is_added_later):
    """Two of the three coordinators are too few: they may be a reverted leader and a follower that lags."""
    with machines(tmp_path, 3, voter=int(not is_added_later)) as group:
        a, b, away, *_ = begin(group)
        if is_added_later:
            assert run_program("add-voter", tmp_path, away.host + "0").returncode == 0
            group.append(Machine(tmp_path, away.host + "0"))
            group[-1].start()
            eventually(lambda: group[-1].said("votes again"))
        away.kill()
        before = transactions_asked_of(group[-1])
        eventually(lambda: transactions_asked_of(group[-1]) > before + 20, 30)
        assert_served("first", a, b)
