"""An orderly stop of all machines keeps running runs' latest checkpoints, and waits for nothing else."""

import contextlib
import itertools
import math
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest
from launch_support import API_PORT, PROGRAM, admin_login, alive, eventually, kill, machines, paused, processes, start
from launch_support import program_of_another_build
from terminal_support import Terminal
from testbed import Cluster, isolated, run, wait_until, why_no_namespaces

import loomsplit as ls

PROMPT_SECONDS = 15  # Less than a process waits for a scheduler that says nothing.


def churn(seed):
    return ls.fori_loop(0, 2**40, lambda _, x: 3.9 * x * (1 - x), ls.arange(4_000_000) * 1e-7 + seed, name="churn")


def login(root, everyone):
    return ls.connect(**admin_login(root, f"{everyone[0].host}:{API_PORT}"))


def children(machine, word):
    return [child for child in machine.children() if word in (child.name(), *child.cmdline())]


def tell_to_stop(*group):
    for machine in group:
        machine.process.terminate()


def await_ends(*group, seconds=60):
    deadline = time.monotonic() + seconds
    assert [machine.process.wait(deadline - time.monotonic()) for machine in group] == [0] * len(group)


def await_a_quick_checkpoint(job):
    (latest,) = eventually(lambda: [each for each in job.status()["checkpoints"][-1:] if not each["durable"]])
    return latest["iteration"]


def reach_a_quick_checkpoint(client, workers=4):
    job = client.submit(ls.trace(churn, seed=0.1), {"seed": 0.1}, workers=workers, checkpoint_every=1)
    return job, await_a_quick_checkpoint(job)


@contextlib.contextmanager
def keeps_its_checkpoint(root, coordinators=1, storage=0):
    """Yields the machines when a run's latest checkpoint is a quick one. Those that are left running are killed."""
    with machines(root, coordinators, workers=2, storage=storage) as everyone:
        start(*everyone)
        eventually(lambda: everyone[0].health()["workers"] == 4)
        job, latest = reach_a_quick_checkpoint(login(root, everyone))
        yield everyone
        kill(*everyone)
        start(*everyone[:coordinators], *everyone[coordinators + 2 :])
        eventually(everyone[0].health)
        job = login(root, everyone).run(job.id)
        kept = job.state("churn").iteration
        assert kept >= latest
        listed = eventually(lambda: job.status()["checkpoints"])  # Once the scheduler has read the run's detail.
        assert kept in [each["iteration"] for each in listed if each["durable"]]


def test_storage_nodes_stay_until_the_checkpoints_are_stored(tmp_path):
    with keeps_its_checkpoint(tmp_path, storage=2) as everyone:
        tell_to_stop(*everyone)
        await_ends(*everyone)


def test_storage_nodes_that_go_first_have_the_checkpoints_stored(tmp_path):
    with keeps_its_checkpoint(tmp_path, storage=2) as everyone:
        tell_to_stop(*everyone[3:])
        await_ends(*everyone[3:])


def test_a_coordinator_stays_through_a_pause_of_etcd(tmp_path):
    with keeps_its_checkpoint(tmp_path) as everyone:
        with paused(children(everyone[0], "etcd")):
            tell_to_stop(*everyone)
            time.sleep(3)
            assert children(everyone[0], "coordinator")
        await_ends(*everyone)


def test_workers_wait_for_a_scheduler_that_they_have_lost(tmp_path):
    with keeps_its_checkpoint(tmp_path) as (coordinator, *workers):
        with paused(children(coordinator, "coordinator")):
            tell_to_stop(*workers)
            for machine in workers:
                eventually(lambda: "lost the scheduler" in (machine.data / "logs/worker-0.log").read_text())
            time.sleep(0.5)
        await_ends(*workers)


def test_workers_wait_for_a_lone_coordinator_that_has_crashed(tmp_path):
    with keeps_its_checkpoint(tmp_path) as (coordinator, *workers):
        coordinator.kill()
        tell_to_stop(*workers)
        coordinator.start()
        await_ends(*workers)


def test_storage_nodes_wait_for_a_lone_coordinator_that_has_crashed(tmp_path):
    with keeps_its_checkpoint(tmp_path, storage=2) as (coordinator, *others):
        coordinator.kill()
        tell_to_stop(*others)
        coordinator.start()
        await_ends(*others)


def test_others_wait_for_a_coordinator_that_is_killed_just_after_another_has_stopped(tmp_path):
    with machines(tmp_path, 3, workers=2, storage=2, voter=1) as everyone:
        start(*everyone)
        for machine in everyone[:3]:
            eventually(lambda: machine.health()["workers"] == 4 and not machine.health().get("warnings"))
        stopping, crashing, staying = sorted(everyone[:3], key=lambda machine: eventually(machine.health)["elected"])
        reach_a_quick_checkpoint(login(tmp_path, [staying]))
        stopping.stop()
        crashing.kill()
        with paused(children(staying, "coordinator")):
            for machine in everyone[3:5]:
                eventually(lambda: "lost the scheduler" in (machine.data / "logs/worker-0.log").read_text())
            tell_to_stop(*everyone[3:7])
            time.sleep(2)
            assert [machine.process.poll() for machine in everyone[3:7]] == [None] * 4


def test_storage_nodes_wait_for_no_coordinator_that_has_stopped(tmp_path):
    with keeps_its_checkpoint(tmp_path, storage=2) as (coordinator, *others):
        coordinator.stop()
        tell_to_stop(*others)
        await_ends(*others, seconds=PROMPT_SECONDS)


def test_workers_wait_for_no_coordinator_that_has_stopped(tmp_path):
    with keeps_its_checkpoint(tmp_path) as (coordinator, *workers):
        coordinator.stop()
        tell_to_stop(*workers)
        await_ends(*workers, seconds=PROMPT_SECONDS)


def test_storage_nodes_forget_the_farewell_of_a_coordinator_that_came_back(tmp_path):
    with machines(tmp_path, 1, storage=2) as everyone:
        coordinator, *storage = everyone
        start(*everyone)
        eventually(lambda: not coordinator.health().get("warnings"))
        coordinator.stop()
        coordinator.start()
        eventually(coordinator.health)
        login(tmp_path, everyone).upload(list(range(100_000)))
        coordinator.kill()
        tell_to_stop(*storage)
        with pytest.raises(subprocess.TimeoutExpired):
            await_ends(*storage, seconds=3)


@pytest.mark.parametrize("victim", ["etcd", "store", "coordinator"])
def test_a_process_that_dies_during_a_stop_is_restarted(tmp_path, victim):
    with keeps_its_checkpoint(tmp_path) as (coordinator, *workers):
        with paused([child for machine in workers for child in machine.children()]):
            tell_to_stop(coordinator)
            time.sleep(0.3)
            for child in children(coordinator, victim):
                child.kill()
        await_ends(coordinator)


def test_a_coordinator_of_another_build_has_the_checkpoints_stored(tmp_path):
    with keeps_its_checkpoint(tmp_path, coordinators=3) as everyone:
        upgraded, crashing = [machine for machine in everyone[:3] if not machine.health()["elected"]]
        program = program_of_another_build(upgraded.health()["build"], tmp_path)
        upgraded.kill()
        upgraded.start(program)
        upgraded.put("votes")
        time.sleep(1)
        job = login(tmp_path, [crashing]).run("1")
        latest = await_a_quick_checkpoint(job)
        upgraded.stop()
        assert max((each["iteration"] for each in job.status()["checkpoints"] if each["durable"]), default=0) >= latest


@pytest.mark.parametrize("how", ["ctrl_c", "hangup", "no_terminal"])
def test_a_signal_to_the_whole_process_group_loses_no_checkpoint(tmp_path, how):
    ours, theirs = os.openpty()
    command = ["setsid", *["--ctty"] * (how != "no_terminal"), PROGRAM, "up", "--workers", "4", "--port", "0"]
    up = psutil.Popen([*command, "--dir", tmp_path], stdin=theirs, stdout=theirs, stderr=theirs)
    try:
        terminal = Terminal(ours)
        job, latest = reach_a_quick_checkpoint(ls.connect(terminal.expect(r"(http://[\d.:]+)\s")[1]))
        if how == "ctrl_c":
            terminal.type("\x03")
        for number in {"hangup": [signal.SIGHUP] * 2, "no_terminal": [signal.SIGINT]}.get(how, []):
            os.killpg(up.pid, number)
            time.sleep(0.1)
        assert up.wait(60) == 0
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            up.kill()
        os.close(ours)
        os.close(theirs)
    assert how == "no_terminal" or "starting it again" not in (tmp_path / "logs/supervisor.log").read_text()
    with ls.LocalCluster(workers=1, dir=tmp_path) as cluster:
        assert cluster.run(job.id).state("churn").iteration >= latest


def test_a_local_cluster_stops_its_runs_at_a_fresh_checkpoint(tmp_path):
    with ls.LocalCluster(workers=2, dir=tmp_path) as cluster:
        job = cluster.submit(ls.trace(churn, seed=0.1), {"seed": 0.1}, checkpoint_every=1000)
        eventually(lambda: job.status().get("loops", {}).get("churn", {}).get("iteration", 0) > 100)
    with ls.LocalCluster(workers=2, dir=tmp_path) as cluster:
        job = cluster.run(job.id)
        assert job.state("churn").iteration > 100
        assert not job.status()["failures"]


def test_ctrl_c_waits_for_an_iteration_that_takes_long(tmp_path):
    up = psutil.Popen([PROGRAM, "up", "--workers", "1", "--port", "0", "--dir", tmp_path], stdout=subprocess.PIPE)
    try:
        client = ls.connect(Terminal(up.stdout.fileno()).expect(r"(http://[\d.:]+)\s")[1])
        seconds = min(client.submit(slow_loop(1, 4), {"k": k}).wait(120)["seconds"]["execute"] for k in (0.1, 0.2)) / 4
        job = client.submit(slow_loop(1000, math.ceil(6 / seconds)), {"k": 0.1}, checkpoint_every=1000)
        # Once it has timed an iteration, the scheduler's patience suits this machine's load.
        done = eventually(lambda: job.status().get("loops", {}).get("slow", {}).get("iterations"), 120)
        time.sleep(1)  # Right at its end, that iteration's own checkpoint would do.
        up.send_signal(signal.SIGINT)
        assert up.wait(150) == 0
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            up.kill()
        up.stdout.close()
    with ls.LocalCluster(workers=1, dir=tmp_path) as cluster:
        assert cluster.run(job.id).state("slow").iteration > done


def slow_loop(trips, products):
    def step(_, x):
        for _ in range(products):
            x = ls.sin(x @ x)
        return x

    return ls.trace(lambda k: ls.fori_loop(0, trips, step, ls.ones((1000, 1000)) * k, name="slow").sum(), k=0.1)


def begin_a_long_first_iteration(cluster, seconds):
    """It takes that long on this machine as it is loaded now, and the run is too old to be simply begun again."""
    product = min(cluster.submit(slow_loop(1, 4), {"k": k}).wait(120)["seconds"]["execute"] for k in (0.1, 0.2)) / 4
    (worker,) = processes(cluster, "worker")
    idle = worker.cpu_times().user
    job = cluster.submit(slow_loop(1000, math.ceil(seconds / product)), {"k": 0.1}, checkpoint_every=1000)
    eventually(lambda: worker.cpu_times().user > idle + 4, 120)  # The status's seconds include a slow start.
    return job


def test_closing_a_local_cluster_waits_for_a_long_first_iteration(tmp_path):
    with ls.LocalCluster(workers=1, dir=tmp_path) as cluster:
        job = begin_a_long_first_iteration(cluster, 12)
    with ls.LocalCluster(workers=1, dir=tmp_path) as cluster:
        job = cluster.run(job.id)
        assert job.state("slow").iteration > 0
        assert not job.status()["failures"]
        job.cancel()


def test_a_temporary_cluster_closes_without_waiting_for_an_iteration():
    with ls.LocalCluster(workers=1) as cluster:
        begin_an_iteration_of_minutes(cluster)
        began = time.monotonic()
    assert time.monotonic() - began < PROMPT_SECONDS


OWNER = """
import sys, time, loomsplit as ls, test_launch_stops
cluster = ls.LocalCluster(workers=1, dir=sys.argv[1])
test_launch_stops.begin_an_iteration_of_minutes(cluster)
print(cluster.pid, flush=True)
"""


@pytest.mark.parametrize("ending, number", [
    ("with cluster: 1 / 0", signal.SIGINT), ("pass", signal.SIGKILL), ("time.sleep(600)", signal.SIGKILL),
])
def test_a_local_cluster_frees_its_dir_soon_after_ctrl_c_or_its_owners_death(tmp_path, ending, number):
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", OWNER + ending, tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment) as owner:
        supervisor = psutil.Process(int(owner.stdout.readline()))
        if "sleep" not in ending:
            assert b"waits up to 2 minutes" in owner.stderr.readline()
        owner.send_signal(number)
        eventually(lambda: not alive([supervisor]), PROMPT_SECONDS)
        assert (b"KeyboardInterrupt" in owner.stderr.read()) == (number == signal.SIGINT)


def begin_an_iteration_of_minutes(cluster):
    def long_step(_, x):
        for _ in range(300):
            x = ls.sin(x @ x)
        return x

    graph = ls.trace(lambda k: ls.fori_loop(0, 1000, long_step, ls.ones((2000, 2000)) * k), k=0.1)
    job = cluster.submit(graph, {"k": 0.1})
    eventually(lambda: job.status()["seconds"]["execute"] > 4)


ORDERS = list(itertools.permutations(["coordinators", "workers", "storage", "voter"]))
STOPS = list(itertools.product(ORDERS, [False, True]))


# In the short form, each role goes first once.
@pytest.mark.parametrize("order, in_an_election", STOPS if os.environ.get("LOOMSPLIT_ALL_STOPS") else STOPS[::15])
def test_roles_may_stop_in_any_order(tmp_path, order, in_an_election):
    """One coordinator has crashed, so the first role to go takes the majority, the store or the copies with it."""
    with machines(tmp_path, 3, workers=2, storage=2, voter=1) as everyone:
        start(*everyone)
        for machine in everyone[:3]:
            eventually(lambda: machine.health()["workers"] == 4 and not machine.health().get("warnings"))
        elected = {machine: eventually(machine.health)["elected"] for machine in everyone[:3]}
        *others, crashing = sorted(elected, key=lambda machine: elected[machine] == in_an_election)
        job, latest = reach_a_quick_checkpoint(login(tmp_path, everyone))
        crashing.kill()
        roles = {"coordinators": others, "workers": everyone[3:5], "storage": everyone[5:7], "voter": everyone[7:]}
        for role in order:
            tell_to_stop(*roles[role])
            await_ends(*roles[role])
        start(*everyone[:3], *everyone[5:])
        eventually(everyone[0].health)
        assert job.state("churn").iteration >= latest


@pytest.mark.parametrize("first", ["coordinators", "storage", "voter"])
def test_work_before_a_stop_is_kept_though_the_workers_stop_later(tmp_path, first):
    """One coordinator has crashed, so the first role to go takes the majority or the store with it."""
    with machines(tmp_path, 3, workers=2, storage=2, voter=1) as everyone:
        start(*everyone)
        for machine in everyone[:3]:
            eventually(lambda: machine.health()["workers"] == 4 and not machine.health().get("warnings"))
        crashing, *others = sorted(everyone[:3], key=lambda machine: eventually(machine.health)["elected"])
        job = login(tmp_path, others).submit(ls.trace(churn, seed=0.1), {"seed": 0.1}, checkpoint_every=1000)
        reached = eventually(lambda: job.status().get("loops", {}).get("churn", {}).get("iteration", 0))
        crashing.kill()
        roles = {"coordinators": others, "workers": everyone[3:5], "storage": everyone[5:7], "voter": everyone[7:]}
        for group in roles.pop(first), roles.pop("workers"), *roles.values():
            tell_to_stop(*group)
            await_ends(*group)
        start(*everyone[:3], *everyone[5:])
        eventually(others[0].health)
        assert job.state("churn").iteration >= reached


def test_workers_that_stop_in_an_election_store_a_cancelled_runs_checkpoint(tmp_path):
    with machines(tmp_path, 3, workers=3) as everyone:
        coordinators, (crashing, *others) = everyone[:3], everyone[3:]
        start(*everyone)
        eventually(lambda: all(machine.health()["workers"] == 6 for machine in coordinators))
        client = ls.connect(**admin_login(tmp_path, *(f"{machine.host}:{API_PORT}" for machine in coordinators)))
        job, latest = reach_a_quick_checkpoint(client, workers=6)
        scheduler = eventually(lambda: next((machine for machine in coordinators if machine.health()["elected"]), None))
        job.cancel()
        kill(crashing, scheduler)
        tell_to_stop(*others)
        await_ends(*others)
        scheduler.start()
        assert job.state("churn").iteration >= latest


def stop_on_a_slow_link(root):
    cluster = Cluster(root, [2, 2])
    job, latest = reach_a_quick_checkpoint(cluster.admin)
    for port in "port1", "port2", "port3":  # Towards the coordinators.
        run("tc", "qdisc", "add", "dev", port, "root", "tbf", "rate", "40mbit", "burst", "64kb", "latency", "2s")
    tell_to_stop(*cluster.machines)
    await_ends(*cluster.machines)
    start(*cluster.coordinators)
    assert wait_until(lambda: job.state("churn"), 60).iteration >= latest


def test_a_coordinator_stays_while_checkpoints_fill_its_link(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    script = f"import pathlib, {__name__}; {__name__}.stop_on_a_slow_link(pathlib.Path({str(tmp_path)!r}))"
    subprocess.run(isolated("env", f"PYTHONPATH={':'.join(sys.path)}", sys.executable, "-c", script), check=True)


def test_an_idle_cluster_waits_for_no_machine_that_has_gone(tmp_path):
    with machines(tmp_path, 3, storage=2) as everyone:
        start(*everyone)
        eventually(lambda: not everyone[0].health().get("warnings"))
        for machine in everyone[-1:] + everyone[:-1]:
            tell_to_stop(machine)
            await_ends(machine, seconds=PROMPT_SECONDS)


def test_a_temporary_cluster_closes_without_waiting_for_its_checkpoints():
    with ls.LocalCluster(workers=4) as cluster:
        reach_a_quick_checkpoint(cluster)
        began = time.monotonic()
    assert time.monotonic() - began < PROMPT_SECONDS


def test_workers_wait_for_a_store_that_is_restarting(tmp_path):
    with keeps_its_checkpoint(tmp_path, storage=1) as (_, *workers, storage):
        storage.kill()
        tell_to_stop(*workers)
        time.sleep(2)
        storage.start()
        await_ends(*workers)
