"""A coordinator's machine that runs again after another has taken its name."""

import hashlib
import json
import shutil
import signal
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pytest
from launch_support import API_PORT, PROGRAM, Machine, admin_login, alive, eventually, run_program, start
from test_launch_names import run_isolated, use_hosts
from test_launch_stores import await_repair, chunks_of, client_of, tool

import loomsplit as ls

NAME, OLD_ADDRESS, NEW_ADDRESS = "named.lab.test", "127.0.9.3", "127.0.9.4"


def program_with_hosts_of_its_own(root):
    """Its name leads to itself for ever, as by a line in its /etc/hosts."""
    shutil.copy(root / "hosts", root / "own_hosts")
    steps = f'mount --bind {root}/own_hosts /etc/hosts && exec {PROGRAM} "$@"'
    (root / "loomsplit").write_text(f"#!/bin/sh\nexec unshare --mount /bin/sh -c '{steps}' loomsplit \"$@\"\n")
    (root / "loomsplit").chmod(0o700)
    return root / "loomsplit"


def elections(machine):
    return (machine.data / "logs/coordinator.log").read_text().count("elected as the scheduler")


def namesakes(root):
    new, old = Machine(root / "cluster", NAME), Machine(root / "cluster", NAME)
    old.folder = shutil.copytree(new.folder, new.folder.with_name("old"))
    old.data = old.folder / "data"
    for machine, address in (old, OLD_ADDRESS), (new, NEW_ADDRESS):
        config = machine.folder / "node.toml"
        config.write_text(f'listen = "{address}"\n{config.read_text()}')
    return new, old


def start_all_but_the_successor(root):
    """For a script in namespaces of its own, which end with all its processes."""
    use_hosts(root, f"{OLD_ADDRESS} {NAME}\n")
    run_program("init", root / "cluster", "--coordinators", f"127.0.9.1,127.0.9.2,{NAME}", "--no-voter", check=True)
    first, second = (Machine(root / "cluster", name) for name in ["127.0.9.1", "127.0.9.2"])
    new, old = namesakes(root)
    old_program = program_with_hosts_of_its_own(root)
    start(first, second)
    old.start(old_program)
    first.put("before")
    eventually(lambda: first.marks().get(NAME))
    return first, second, new, old, old_program


def replace_and_wake(root, how):
    first, second, new, old, _ = start_all_but_the_successor(root)
    await_repair(first)
    client = client_of(first)
    client.upload(np.arange(1000.0))
    old.copy_running_disk()
    mark = old.marks()[NAME]
    eventually(lambda: min(first.marks().get(NAME, 0), second.marks().get(NAME, 0)) > mark)
    old.send(signal.SIGSTOP)
    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    if how == "with a copied disk":
        (old.folder / "copy").rename(new.data)
    new.start()
    new.put("replaced")
    eventually(lambda: tool("hold-store", new, "--for", 1).returncode == 0)
    old.send(signal.SIGCONT)
    await_repair(first)

    (store,) = (child for child in second.children() if "store" in child.cmdline())
    store.suspend()
    for array in np.arange(5000.0).reshape(5, -1) + 0.5:
        client.upload(array)
        assert hashlib.sha256(array).hexdigest() in chunks_of(new.data)


def replace_and_return(root, how):
    first, second, new, old, old_program = start_all_but_the_successor(root)
    old.kill()
    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    if how == "with a copied disk":
        shutil.copytree(old.data, new.data)
    new.start()
    new.put("replaced")
    eventually(lambda: new.said("votes again") or not new.said("joining afresh"))
    eventually(lambda: first.marks().get(NAME, 0) > old.marks()[NAME] + 2)
    while (scheduler := eventually(new.health)["scheduler"]) != NAME:
        holder = first if scheduler == first.host else second
        (process,) = (child for child in holder.children() if "coordinator" in child.cmdline())
        process.suspend()
        eventually(lambda: new.health()["scheduler"] != scheduler)
    for machine in first, second:
        machine.send(signal.SIGCONT)
    member, elected = new.member_id(), elections(old)

    if how == "while the successor is down":
        new.kill()
    old.start(old_program)
    eventually(lambda: old.said("don't reach this machine") or old.said("joining afresh"))
    assert not old.said("joining afresh")
    if how == "while the successor is down":
        new.start()
    time.sleep(3)
    new.put("afterwards")
    eventually(new.health)
    assert new.member_id() == member and elections(old) == elected and not old.runs_etcd()

    new.kill()
    (root / "hosts").write_text(f"{OLD_ADDRESS} {NAME}\n")
    eventually(lambda: old.said("votes again"))


def is_learner(machine):
    standing = machine.data / "etcd/standing.json"
    return standing.exists() and json.loads(standing.read_text())["learner"]


def return_while_the_successor_joins(root, when):
    first, second, new, old, old_program = start_all_but_the_successor(root)
    old.kill()
    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    new.start()
    if when == "as a learner":
        eventually(lambda: is_learner(new) or new.said("votes again"), pause=0.005)
    else:
        new.put("replaced")
    new.kill()
    first.put("meanwhile")
    elected = elections(old)

    old.start(old_program)
    eventually(lambda: old.said("don't reach this machine") or old.said("joining afresh"))
    new.start()
    assert new.has("before") and new.has("meanwhile")
    eventually(new.health)
    eventually(lambda: new.said("votes again"))
    second.kill()
    first.put("needs the successor's vote")
    assert not old.said("joining afresh") and elections(old) == elected and not old.runs_etcd()


def replace_the_only_one(root, _):
    use_hosts(root, f"{OLD_ADDRESS} {NAME}\n")
    run_program("init", root / "cluster", "--coordinators", NAME, check=True)
    new, old = namesakes(root)
    old.start()
    eventually(old.health)
    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    new.start()
    assert old.process.wait(120) == 1 and old.said("has been replaced")
    eventually(new.health)


def replace_the_only_store(root, whose):
    """The old machine never learns of it, and clients and workers keep their connections."""
    use_hosts(root, f"{OLD_ADDRESS} {NAME}\n")
    roles = ["--coordinators", NAME] + (["--storage", "127.0.9.1"] if whose == "records" else [])
    if whose == "store":
        roles = ["--coordinators", "127.0.9.1", "--storage", NAME]
    run_program("init", root / "cluster", *roles, "--workers", "127.0.9.2", "--workers-per-machine", 1, check=True)
    new, old = namesakes(root)
    old.start(program_with_hosts_of_its_own(root))
    start(*(Machine(root / "cluster", each.name) for each in (root / "cluster/machines").glob("127.*")))
    login = admin_login(root / "cluster", f"{roles[1]}:{API_PORT}")
    client, x = ls.connect(**login), np.arange(20_000.0)
    graph = ls.trace(lambda x: {"y": x + 0.5}, x=x)
    eventually(Machine(root / "cluster", roles[1]).health)
    client.submit(graph, {"x": x}).result(120)

    old.send(signal.SIGSTOP)
    eventually(lambda: all(child.status() == psutil.STATUS_STOPPED for child in alive(old.children())))
    shutil.copytree(old.data, new.data)
    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    new.start()
    time.sleep(2)  # A name is looked up once a second.
    eventually(Machine(root / "cluster", roles[1]).health)
    eventually(lambda: any(each["state"] == "idle" for each in ls.connect(**login).workers()))
    old.send(signal.SIGCONT)
    upload, run = client.upload(x + 1), client.submit(graph, {"x": x + 2})
    run.result(120)
    old.kill()
    client = ls.connect(**login)
    assert np.array_equal(client.uploaded(upload.id).read(), x + 1)
    assert np.array_equal(client.run(run.id).result(120)["y"], x + 2.5)


def replace_the_only_one_as_it_runs(root, _):
    use_hosts(root, f"{OLD_ADDRESS} {NAME}\n")
    roles = ["--coordinators", NAME, "--workers", "127.0.9.2", "--workers-per-machine", 1]
    run_program("init", root / "cluster", *roles, check=True)
    worker = Machine(root / "cluster", "127.0.9.2")
    new, old = namesakes(root)
    old.start(program_with_hosts_of_its_own(root))
    worker.start()
    eventually(lambda: old.health()["workers"])

    (root / "hosts").write_text(f"{NEW_ADDRESS} {NAME}\n")
    new.start()
    eventually(lambda: new.health()["workers"], 120)
    client = ls.connect(**admin_login(root / "cluster", f"{NAME}:{API_PORT}"))
    assert client.submit(ls.trace(lambda x: {"y": x + 0.5}, x=1.0), {"x": 2.0}).result(120)["y"] == 2.5


def test_workers_leave_a_replaced_coordinator_that_never_learns_of_it(tmp_path):
    run_isolated(__file__, tmp_path, "replace_the_only_one_as_it_runs", "")


@pytest.mark.timeout(300)
@pytest.mark.parametrize("whose", ["records and store", "records", "store"])
def test_a_replaced_machine_that_was_alone_in_its_role_confirms_nothing(tmp_path, whose):
    run_isolated(__file__, tmp_path, "replace_the_only_store", whose)


def test_the_only_coordinator_stops_once_another_machine_has_its_name(tmp_path):
    run_isolated(__file__, tmp_path, "replace_the_only_one", "")


@pytest.mark.timeout(300)
@pytest.mark.parametrize("how", ["beside its successor", "while the successor is down", "with a copied disk"])
def test_a_replaced_coordinator_stays_out_until_its_name_leads_to_it_again(tmp_path, how):
    run_isolated(__file__, tmp_path, "replace_and_return", how)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("when", ["as a learner", "just after its promotion"])
def test_a_replaced_coordinator_stays_out_though_its_successor_was_killed_as_it_joined(tmp_path, when):
    run_isolated(__file__, tmp_path, "return_while_the_successor_joins", when)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("how", ["with an empty disk", "with a copied disk"])
def test_the_store_of_a_replaced_coordinator_that_wakes_is_no_copy(tmp_path, how):
    run_isolated(__file__, tmp_path, "replace_and_wake", how)


if __name__ == "__main__":
    globals()[sys.argv[2]](Path(sys.argv[1]), sys.argv[3])
