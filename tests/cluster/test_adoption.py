"""An attempt outlives its scheduler."""

import itertools
import time

import psutil
import pytest
from launch_support import eventually, paused, processes
from waiting_log import attempts_with_a_waiting_log

import loomsplit as ls


def counting(x):
    def body(i, x):
        with ls.device(0):
            ls.log("i", i)
        with ls.device(1):
            return ls.fori_loop(0, 100_000, lambda _, x: x + 1, x)

    return {"x": ls.fori_loop(0, 2**62, body, x)}


def pause(process):
    process.suspend()
    time.sleep(5)
    process.resume()


@pytest.mark.parametrize("coordinators, harm", [(3, psutil.Process.kill), (3, pause), (1, pause)])
def test_a_run_goes_on_and_logs_each_value_once(coordinators, harm):
    with ls.LocalCluster(workers=2, coordinators=coordinators) as cluster:
        run = cluster.submit(ls.trace(counting, x=0.0), {"x": 0.0}, workers=2)
        next(run.logs(follow=True))
        machine = cluster.health()["scheduler"]
        commands = {each: each.cmdline() for each in psutil.Process(cluster.pid).children()}
        harm(next(each for each, words in commands.items() if "coordinator" in words and f"{machine}/" in str(words)))

        shown = len(list(run.logs()))
        next(itertools.islice(run.logs(follow=True), shown + 10, None))
        status = run.cancel()
        assert (status["attempts"], status["failures"]) == (1, [])
        values = [int(entry.value) for entry in run.logs()]
    assert values == list(range(len(values)))


def test_a_run_goes_on_though_much_of_its_log_waits_for_an_earlier_loop():
    assert attempts_with_a_waiting_log(checkpoint_every=0.2) == 1


def test_a_run_that_is_paused_for_a_move_goes_on_without_its_scheduler():
    def computed():
        return sum(worker.cpu_times().user for worker in workers)

    with ls.LocalCluster(workers=2) as cluster:
        graph = ls.trace(lambda x: ls.fori_loop(0, 2**62, lambda _, x: 3.9 * x * (1 - x), x), x=0.3)
        run = cluster.submit(graph, {"x": 0.3})
        eventually(lambda: run.status()["checkpoints"])
        workers, (coordinator,) = processes(cluster, "worker"), processes(cluster, "coordinator")
        with paused(processes(cluster, "store")):  # So that the move can't end.
            cluster.drain(run.report()["workers"][0])
            eventually(lambda: "being saved" in str(run.status().get("queue")))
            with paused([coordinator]):
                before = computed()
                eventually(lambda: computed() > before + 1)


def test_the_status_shows_iterations_before_the_plan_is_compiled_again():
    def has_iterated():
        return any(loop["iterations"] for loop in run.status().get("loops", {}).values())

    def compilers():
        return [each for each in coordinator.children() if "compiler" in each.cmdline()]

    with ls.LocalCluster(workers=2) as cluster:
        run = cluster.submit(ls.trace(counting, x=0.0), {"x": 0.0}, workers=2)
        eventually(has_iterated)
        with paused(processes(cluster, "worker")):  # Only until the compilers are held.
            (old,) = processes(cluster, "coordinator")
            old.kill()
            (coordinator,) = eventually(lambda: set(processes(cluster, "coordinator")) - {old})
            held = eventually(compilers)
        with paused(held):
            eventually(has_iterated, seconds=20)
