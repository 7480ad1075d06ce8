"""Scenarios in which users compete."""

import time
from argparse import Namespace
from dataclasses import replace

from ..reference import digest
from . import traffic
from .background import Faults, Meter, Sampler, Tally, watched
from .carousel import Carousel
from .clients import Played, play
from .cluster import MIB, Cluster
from .figures import Figures, percentile, spread_of
from .programs import everyday, sized
from .traffic import Job


def _mixed_jobs(cluster: Cluster, options: Namespace) -> list[Job]:
    return traffic.mixed(options.seed, options.runs, options.users, cluster.workers, options.trips)


def mixed(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """Mixed runs from many users, as fast as the cluster takes them."""
    jobs = _mixed_jobs(cluster, options)
    meter, sampler = Meter(cluster), Sampler(cluster)
    tally = Tally(cluster)  # The meter starts only as the clients do, and can miss their first runs.
    played = play(cluster, jobs, options.clients, meanwhile=watched(meter, sampler, options.sample_every))
    figures.check(f"{len({job.user for job in jobs})} users, {options.clients} clients", played)
    tally.read()
    accepted, submitted = len(played.accepted), tally["runs_submitted"]
    executed = tally["attempts"] - tally["attempts_failed"]
    figures.require(accepted == submitted == executed, f"{accepted} accepted, {submitted} made, {executed} executed")
    figures.say(
        f"largest sweep {max(len(job.variants) for job in jobs)}, {meter['compiles']:.0f} plans, "
        f"{meter['workers_lost']:.0f} workers lost; {meter}",
        f"single runs, to acknowledgement: {spread_of(each.acknowledged for each in _singles(played).accepted)}",
        f"single runs, to result: {spread_of(_latencies(_singles(played)))}",
        "highest in each eighth of the time (MiB):",
        *sampler.lines(),
    )


def _singles(played: Played) -> Played:
    outcomes = [each for each in played.outcomes if len(played.jobs[each.job].variants) == 1]
    return Played(played.jobs, outcomes, played.seconds)


def _latencies(played: Played) -> list[float]:
    return [outcome.done for outcome in played.outcomes if outcome.digest]


def _by_kind(played: Played) -> dict[str, list[float]]:
    """From submit to result."""
    kinds: dict[str, list[float]] = {"all runs": _latencies(played)}
    for outcome in filter(lambda each: each.digest, played.outcomes):
        job = played.jobs[outcome.job]
        kind = "long runs" if isinstance(job.program, Carousel) else "sweeps" if job.variants[1:] else "short runs"
        kinds.setdefault(kind, []).append(outcome.done)
    return dict(sorted(kinds.items()))


def _play_day(cluster: Cluster, jobs: list[Job], clients: int, figures: Figures, faults: Faults | None) -> Played:
    tally = Tally(cluster)
    played = play(cluster, jobs, clients, meanwhile=tally.kept(faults))
    figures.check(str(faults or "steady"), played)
    figures.say(*(f"  {kind}: {spread_of(seconds)}" for kind, seconds in _by_kind(played).items()))
    computed = tally["computed_seconds"]
    figures.say(
        f"  {tally['workers_lost']:.0f} workers lost, {tally.changes} changes of scheduler, "
        f"{tally['attempts_failed']:.0f} attempts failed, {played.moves} moves; "
        f"the workers computed for {computed / cluster.workers / played.seconds:.0%} of the time"
    )
    redone = tally["redone_seconds"] / computed if computed else 0
    of_time = tally["redone_seconds"] / cluster.workers / played.seconds
    figures.target(redone < 0.05, f"{redone:.2%} of the computing was done again (under 5%): {of_time:.2%} of the time")
    return played


def steady(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """Long nested runs and the mixed traffic at a part of the cluster's capacity, without faults and then with."""
    jobs = traffic.long_runs(options.seed, options.long_runs, options.users, options.long_gib)
    jobs += _mixed_jobs(cluster, options)
    play(cluster, traffic.once_each(jobs), clients=4)
    if not (seconds := options.seconds):
        seconds = _play_day(cluster, jobs, options.clients, figures, None).seconds / options.load
    figures.say(f"arrivals over --seconds {seconds:.0f}")
    jobs = traffic.spread(jobs, seconds, options.seed)
    calm = _by_kind(_play_day(cluster, jobs, options.clients, figures, None))
    if not cluster.local:
        return
    faults = Faults(cluster, options.seed, options.kill_every, scheduler_after=seconds / 2 - options.kill_every)
    for kind, latencies in _by_kind(_play_day(cluster, jobs, options.clients, figures, faults)).items():
        growth = percentile(latencies, 99) - percentile(calm[kind], 99)
        figures.target(growth <= 2, f"p99 of {kind} grows by {growth:.2f} s (at most 2)")


def burst(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """One user's separate submissions, each up to 64 workers wide, and meanwhile another user's small runs."""
    wide = sized("nested", min(cluster.workers, 64), limit=max(1, options.trips // 50), width=16)
    small = everyday(min(cluster.workers, 4), trips=25)[1]
    senders = min(options.clients, options.runs)
    parts = [range(first, options.runs, senders) for first in range(senders)]
    flood = [Job(0, wide, part, one_by_one=True, collectors=options.collectors) for part in parts]
    probes = [Job(1, small, [variant], due=variant / 10) for variant in range(round(10 * options.seconds))]
    played = play(cluster, flood + probes, senders + 16)
    figures.check("both users", played)
    flooded = [each for each in played.outcomes if each.job < senders]
    probed = [each for each in played.outcomes if each.job >= senders and each.digest]
    acks = [each.acknowledged for each in flooded]
    firsts = [each for each in flooded if each.variant < senders]
    dates = [each.status["submitted_at"] for each in flooded if each.status]
    waits = [each.done - each.status["seconds"]["execute"] for each in probed]
    figures.say(
        f"{options.runs} submissions from {senders} clients took {max(dates) - min(dates):.2f} s; "
        f"{len(probed)} small runs over the first {options.seconds:g} s, to result: {spread_of(e.done for e in probed)}"
    )
    figures.say(
        f"each client's first, with its handshake and the graph: {spread_of(each.acknowledged for each in firsts)}",
        f"the others: {spread_of(each.acknowledged for each in flooded if each not in firsts)}",
    )
    figures.target(percentile(acks, 99) <= 0.1, f"acknowledged in {spread_of(acks)} (p99 within 0.1)")
    figures.target(percentile(waits, 99) <= 1, f"a small run, all but executing: {spread_of(waits)} (p99 within 1)")


def hogged(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """One user's long runs hold every slot or all the memory, and other users bring narrow and wide short runs."""
    hogs = Job(0, Carousel(options.mib, options.trips), range(options.runs), due=0, workers=cluster.workers)
    widths = (1, cluster.workers) * 3
    guests = [
        Job(user, Carousel(1, 1), [user], due=(1 + user) * options.seconds, workers=width)
        for user, width in enumerate(widths, 1)
    ]
    play(cluster, [replace(job, due=None) for job in guests[:2]], clients=2)
    played = _play_day(cluster, [hogs, *guests], 1 + len(guests), figures, None)
    for width in dict.fromkeys(widths):
        own = (each for each in played.outcomes if each.job and each.digest and played.jobs[each.job].workers == width)
        waits = [each.done - each.status["seconds"]["execute"] for each in own]
        figures.target(percentile(waits, 100) <= 5, f"on {width} workers, all but executing: {spread_of(waits)} (5)")


def election(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """Fills the cluster with the records of ended runs, and then kills the scheduler a few times."""
    program = sized("barrier", 1, limit=1)
    before = cluster.metrics()
    for first in range(0, options.runs, 1000):
        cases = [program.inputs(0)] * min(1000, options.runs - first)
        runs = cluster.admin.sweep(program.graph, cases, progress=False)
        runs[0].wait()
    figures.require(program.is_right(0, digest(runs[-1].result())), "a run has wrong bits")
    sampler = Sampler(cluster)
    sampler.take()
    pauses = []
    for _ in range(options.repeats if cluster.local else 0):
        time.sleep(options.seconds)
        sampler.take()
        cluster.kill_scheduler()
        killed = time.monotonic()
        outputs = cluster.admin.submit(program.graph, program.inputs(1)).result()
        pauses.append(time.monotonic() - killed)
        figures.require(program.is_right(1, digest(outputs)), "a run has wrong bits")
    kept = cluster.metrics()["runs_retained"] - before["runs_retained"]
    figures.require(kept == options.runs + len(pauses), f"{kept:.0f} runs are on record")
    figures.say(f"once filled, and before each kill (MiB); the scheduler began with "
                f"{before['coordinator_memory_bytes'] / MIB:.0f}:", *sampler.lines())
    figures.target(max(pauses, default=0) <= 10, f"from a kill to a new run's result: {spread_of(pauses)} (within 10)")
