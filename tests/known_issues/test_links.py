"""A run leaves a bad link or a slow machine, and notices a dead connection."""

import re
import signal
import time

from issue_support import (Network, churn, elusive_issue, failures, heavy_promise, iterating, iteration,
                           known_issue, reach, succeeds, traced)
from testbed import run, wait_until

import loomsplit as ls


@elusive_issue
def test_lossy_links_hide_a_cut_of_two_workers_ports(tmp_path):
    def ports_of(machine):
        sockets = run(*machine.inside("ss", "--tcp", "--numeric", "--listening", "--processes"))
        return ", ".join(re.findall(rf":(\d+) .*pid={cluster.pid(machine.host + '/0')},", sockets))

    cluster = Network(tmp_path, [4] * 2, settings=["--team", 1])
    graph, inputs = traced(lambda x, trips: ls.fori_loop(0, trips, lambda _, x: x.T + x, x, name="steps"), (256, 256))
    iterating(job := cluster.admin.submit(graph, inputs, workers=8, checkpoint_every=0))
    one, other = cluster.worker_machines
    for deaf, unheard in (one, other), (other, one):
        deaf.lose(f"ip saddr {unheard.host} numgen inc mod 5 == 0")
    time.sleep(1)
    for rule in f"dport {{ {ports_of(one)} }}", f"sport {{ {ports_of(other)} }}":
        one.lose(f"ip saddr {other.host} tcp {rule}")
    is_noticed = wait_until(lambda: failures(job), 5.5)
    reach(lambda: failures(job), 35)
    assert is_noticed


def behind_a_slow_link(root, workers, rate):
    cluster = Network(root, [workers])
    slow_down = f"tc qdisc add dev eth0 root tbf rate {rate} burst 64kb latency 50ms"
    run(*cluster.worker_machines[0].inside(*slow_down.split()))
    return cluster


@heavy_promise(300)
def test_large_outputs_on_one_slow_link_cost_no_attempt(tmp_path):
    cluster = behind_a_slow_link(tmp_path, 8, "100mbit")
    job = cluster.admin.submit(ls.trace(lambda x: ls.sin(ls.arange(1 << 25) * x), x=1.0), {"x": 1.0}, workers=8)
    succeeds(job)
    assert not failures(job)


@heavy_promise(300)
def test_many_logs_on_one_slow_link_silence_no_worker(tmp_path):
    def body(_, x):
        ls.log("x", x)
        return ls.sin(x)

    cluster = behind_a_slow_link(tmp_path, 32, "20mbit")
    graph = ls.trace(lambda scale: ls.sum(ls.fori_loop(0, 4, body, ls.arange(2**17) * scale)), scale=1.0)
    jobs = cluster.admin.sweep(graph, [{"scale": 1.0 + k} for k in range(32)], workers=1)
    for job in jobs:
        succeeds(job)
    assert not failures(*jobs)


@known_issue
def test_run_on_one_machine_stays_when_that_turns_slow(tmp_path):
    cluster = Network(tmp_path, [1] * 2)
    job = cluster.admin.submit(*traced(churn), workers=1)
    iterating(job)
    time.sleep(5)
    (slow,), until = cluster.crew(job), time.monotonic() + 20
    while time.monotonic() < until and not job.status()["moves"]:
        slow.send(signal.SIGSTOP)
        time.sleep(0.16)
        slow.send(signal.SIGCONT)
        time.sleep(0.02)
    has_moved, reached = job.status()["moves"], iteration(job)
    reach(lambda: iteration(job) > reached)
    assert has_moved
