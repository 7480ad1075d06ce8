"""Scenarios that keep the workers busy with runs of one size."""

import statistics
from argparse import Namespace
from collections import Counter

from .background import Meter
from .clients import Played, play
from .cluster import Cluster
from .figures import Figures, spread_of
from .programs import Program, main_job, sized
from .traffic import Job

_SHORTEST_RUN_SECONDS = 0.002


def _chosen(options: Namespace, devices: int) -> Program:
    if options.workload == "tidewell":
        return main_job(devices, options.small, **options.size)
    return sized(options.workload, devices, slow=True, **options.size)


def _at_full_width(options: Namespace) -> Job:
    """It names its workers, since the cluster might otherwise find fewer quicker."""
    return Job(0, _chosen(options, options.devices), [0], workers=options.devices)


def _execute_seconds(played: Played) -> list[float]:
    return [each.status["seconds"]["execute"] for each in played.outcomes if each.digest]


def _timed(cluster: Cluster, job: Job, clients: int, seconds: float) -> tuple[Played, Meter]:
    """Each client submits the job again and again, for that long."""
    meter = Meter(cluster)
    jobs = [job] * (clients + round(seconds / _SHORTEST_RUN_SECONDS))
    return play(cluster, jobs, clients, seconds=seconds, meanwhile=meter), meter


def day(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """A day's runs of the main job, from 300 users, over a few different inputs."""
    program, meter, width = _chosen(options, options.devices), Meter(cluster), options.width or None
    jobs = [Job(index % 300, program, [index % options.inputs], workers=width) for index in range(options.runs)]
    played = play(cluster, jobs, options.clients, meanwhile=meter)
    figures.check(f"{program.graph.num_ops} operations, {options.inputs} inputs", played)
    figures.require(meter["attempts"] >= options.runs == len(played.accepted), "not every run was executed")
    widths = Counter(each.status["workers"] for each in played.outcomes if each.digest)
    figures.say(f"executing: {spread_of(_execute_seconds(played))}; runs by their workers: {dict(widths)}; {meter}")
    minutes = played.seconds / 60 * 2000 / options.runs
    figures.target(minutes <= 30, f"2,000 runs take {minutes:.1f} minutes at this rate (within 30)")


def sharing(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """Runs an hour, with several numbers of runs submitted at once. `runs_per_worker` bounds how many execute."""
    job = _at_full_width(options)
    play(cluster, [job], clients=1)
    rates = []
    for at_once in options.at_once:
        played, meter = _timed(cluster, job, at_once, options.seconds)
        figures.problems += played.problems()
        rates.append(3600 * len(played.accepted) / played.seconds)
        figures.say(
            f"{at_once:3} at once: {rates[-1]:7.0f} runs/hour, {rates[-1] / rates[0]:.2f}x; each executes for "
            f"{statistics.median(_execute_seconds(played)):.3f} s; {played.restarted} restarted; {meter}"
        )
    figures.target(max(rates) >= 4 * rates[0], f"{max(rates) / rates[0]:.2f}x (at least 4, on separate machines)")


def fleet(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """Keeps every worker in a run, and counts the failures that the scheduler believes it has seen."""
    at_once = max(1, cluster.workers // options.devices)
    played, meter = _timed(cluster, _at_full_width(options), at_once, options.seconds)
    figures.check(f"{cluster.workers} workers, {at_once} runs of {options.devices} at once", played)
    figures.say(f"executing: {spread_of(_execute_seconds(played))}; {meter['checkpoints']:.0f} checkpoints; {meter}")
    lost, failed = meter["workers_lost"], meter["attempts_failed"]
    figures.say(*[str(each.status["failures"][0]) for each in played.outcomes if each.status.get("failures")][:3])
    figures.target(lost == failed == 0, f"{lost:.0f} workers lost and {failed:.0f} attempts failed (none)")
    figures.target(meter.scheduler_cores < 1, f"the scheduler's coordinator used {meter.scheduler_cores:.2f} cores")


def scaling(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """One problem on more and more workers: a run alone, and then as many at once as the workers have room for."""
    program = _chosen(options, options.devices)
    figures.say("workers  us/iteration  cores here | at once  runs/hour  cores here")
    for workers in (width for width in options.widths if width <= min(cluster.workers, options.devices)):
        job = Job(0, program, [0], workers=workers)
        iterations = int(cluster.admin.submit(program.graph, program.inputs(0), workers=workers).result()["iterations"])
        at_once = 2 * (cluster.workers // workers)
        (alone, meter), (crowd, crowd_meter) = (_timed(cluster, job, n, options.seconds) for n in (1, at_once))
        figures.problems += alone.problems() + crowd.problems()
        figures.say(
            f"{workers:7} {1e6 * statistics.median(_execute_seconds(alone)) / iterations:13.1f} "
            f"{meter.machine_cores:11.1f} | {at_once:7} {3600 * len(crowd.accepted) / crowd.seconds:10.0f} "
            f"{crowd_meter.machine_cores:11.1f}"
        )
