"""Runs that restart, or whose checkpoints wait."""

import signal
import time

from issue_support import (Network, at_worst, churn, elusive_issue, iterating, iteration, known_issue, mixing, reach,
                           ring, traced)
from launch_support import paused, processes
from testbed import run, wait_until

import loomsplit as ls


@known_issue
def test_machines_run_two_shares_until_a_narrower_plan_is_compiled(tmp_path):
    """It loses two machines, so no plan that it compiles beforehand fits. The compilers are held meanwhile."""

    def step(_, x):
        for shift in range(12_000):
            x = 0.5 * (x + ls.roll(x, shift))
        return x / ls.mean(x)

    cluster = Network(tmp_path, [1] * 5)
    job = cluster.admin.submit(*traced(lambda x, trips: ls.fori_loop(0, trips, step, x), 1 << 16), workers=5)
    iterating(job, seconds=200)
    with cluster.scheduler().compilers_held():
        for machine in cluster.worker_machines[:2]:
            machine.send(signal.SIGKILL)
        reach(lambda: job.status()["failures"])
        at_worst(iterating(job, attempt=2, seconds=200)["state"] == "running", job.status())
        shares = len(job.report()["teams"])
    assert shares <= 3


@elusive_issue
def test_no_checkpoint_saves_the_work_before_the_loop():
    def program(x, trips):
        field = ls.arange(1 << 22) * 1e-6 + x
        for _ in range(200):
            field = ls.sin(field) + 1
        return churn(x + field.mean(), trips)

    def at_risk():
        return job.status()["work_at_risk"]["seconds"]

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(program, 1), checkpoint_every=0.1)
        reach(lambda: job.status()["checkpoints"])
        with_set_up = at_risk()
        assert wait_until(lambda: at_risk() < with_set_up / 4, 2)


@known_issue
def test_restart_stands_still_without_a_scheduler():
    with ls.LocalCluster(workers=2) as cluster:
        iterating(job := cluster.submit(*ring(2), workers=2))
        victim, survivor = processes(cluster, "worker")
        with paused(processes(cluster, "coordinator")):
            victim.kill()
            time.sleep(4)
            before = survivor.cpu_times().user
            goes_on = wait_until(lambda: survivor.cpu_times().user > before + 1, 5)
        at_worst(iterating(job, attempt=2)["state"] == "running", job.status())
        assert goes_on


@known_issue
def test_loop_whose_logged_values_wait_takes_no_more_checkpoints():
    def program(x, trips):
        def step(_, y):
            ls.log("y", y)
            return ls.sin(y)

        with ls.device(0):
            first = churn(x, trips)
        with ls.device(1):
            return first, ls.fori_loop(0, trips, step, x, name="second")

    def is_saved():
        return any(each["loop"] == "second" and each["iteration"] > enough for each in job.status()["checkpoints"])

    size = 1 << 12
    enough = (128 << 20) // (8 * size)
    with ls.LocalCluster(workers=2) as cluster:
        job = cluster.submit(*traced(program, size), workers=2, checkpoint_every=1)
        reach(lambda: iteration(job, "second") > enough, 120)
        assert wait_until(is_saved, 10)


@known_issue
def test_stopping_machines_give_up_a_checkpoint_that_takes_minutes_to_store(tmp_path):
    cluster = Network(tmp_path, [1, 1], memory=2 << 30)
    graph, inputs = traced(lambda x, trips: churn(ls.arange(1 << 24) * 1e-8 + x, trips).sum(), 1)
    job = cluster.admin.submit(graph, inputs, workers=2, checkpoint_every=5)
    reach(lambda: any(not each["durable"] for each in job.status()["checkpoints"]))
    for machine in cluster.worker_machines:
        run(*machine.inside("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "2mbit", "burst", "16kb",
                            "latency", "50ms"))
    for machine in cluster.worker_machines:
        machine.process.terminate()
    reach(lambda: not any(machine.is_running() for machine in cluster.worker_machines), 200)
    for machine in cluster.worker_machines:
        machine.start()
    reach(lambda: job.status()["attempts"] > 1)
    assert not job.status()["checkpoints_given_up"]


@elusive_issue
def test_only_worker_machine_holds_both_copies_of_a_quick_checkpoint(tmp_path):
    cluster = Network(tmp_path, [2])
    job = mixing(cluster.admin, 32, workers=1, checkpoint_every=1)
    *earlier, latest = reach(lambda: (seen := job.status()["checkpoints"]) and not seen[-1]["durable"] and seen)
    (machine,) = cluster.worker_machines
    machine.kill()
    machine.start()
    status = iterating(job, 2)
    resumed = max((each["iteration"] for each in status["resumed_from"]), default=0)
    at_worst(status["state"] == "running" and all(e["iteration"] <= resumed for e in earlier if e["durable"]), status)
    assert resumed >= latest["iteration"]
