"""Times programs that grow with the workers, on many machines.

    python -m bench.wide --clusters 8x8,61x8,64x8,64x128,256x8
    python -m bench.wide --clusters 8x8,64x8 --url URL --programs hub_ranks,implicit_heat:10

The first times `loomsplit explain`, so an iteration's time is the compiler's prediction. The second runs the solvers
on a cluster, whose machines must have the cores that are named. Beside each time it prints a limit: the sums among all
machines and the arithmetic, or the bytes on a link if those take longer, each as measured there. It exits with 1 unless
a small size has `run_local`'s bits on all the workers, and the full size has the same bits on half as many machines.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import loomsplit as ls
from loomsplit.cluster import find_program

from .growing import GROWING
from .reference import digest

Step = Callable[[ls.Array], ls.Array]
Shape = tuple[int, ...]


def _smooth(u: ls.Array, f: ls.Array) -> ls.Array:
    for axis in range(u.ndim):
        f = f + ls.roll(u, 1, axis) + ls.roll(u, -1, axis)
    return f / (2 * u.ndim + 1)


def cube(points: int) -> tuple[Shape, Step]:
    """Halos on six sides, and a sum."""
    return (round(points ** (1 / 3)),) * 3, lambda u: _smooth(u, u) / ls.sqrt(ls.mean(u * u))


def levels(points: int) -> tuple[Shape, Step]:
    """A V-cycle, whose coarse grids have fewer rows than there are workers."""
    def cycle(f: ls.Array) -> ls.Array:
        u, half = _smooth(f, f), len(f) // 2
        if len(f) % 2:
            return u
        coarse = cycle((f - u).reshape(half, 2, half, 2).sum(axis=(1, 3)))
        return _smooth(u + ls.repeat(ls.repeat(coarse, 2, axis=0), 2, axis=1), f)

    return (1 << round(np.log2(points) / 2),) * 2, cycle


def crowd(points: int) -> tuple[Shape, Step]:
    """A gather and a scatter by computed indices, which favour the first places."""
    def step(x: ls.Array) -> ls.Array:
        at = (points * x * x * x).astype(np.int32)
        return 997 * (x.at[at].add(x[at] + x) + x[at]) % 1

    return (points,), step


PROGRAMS = {program.__name__: program for program in (cube, levels, crowd)}


def trace(name: str, points: int) -> ls.Graph:
    if name in GROWING:
        return ls.trace(GROWING[name][0](points).fn, trips=1)
    shape, step = PROGRAMS[name](points)

    def fn(trips: ls.Array) -> dict[str, ls.Array]:
        first = ls.random.uniform(ls.random.key(trips), shape)
        return {"sum": (first * ls.fori_loop(0, trips, lambda _, x: step(x), first)).sum()}

    return ls.trace(fn, trips=1)


def measure(graph: ls.Graph, machines: int, cores: int, more: str) -> str:
    with tempfile.NamedTemporaryFile() as file:
        graph.save(file.name)
        options = f"--json --machines {machines} --cores {cores} --workers {machines * cores} {more}".split()
        start = time.monotonic()
        with subprocess.Popen([find_program(), "explain", file.name, *options], stdout=subprocess.PIPE) as process:
            assert process.stdout
            plan = json.load(process.stdout)
            usage = os.wait4(process.pid, 0)[2]
    return (f"{time.monotonic() - start:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} of processor, "
            f"{usage.ru_maxrss >> 10} MiB; {sum(worker['operations'] for worker in plan['workers']):,} operations "
            f"in {len(plan['workers'])} teams; "
            f"{1000 * plan['placement']['iteration_seconds']:.2f} ms an iteration")


def iterate(client: ls.Client, graph: ls.Graph, workers: int, loop: str = "loop") -> tuple[float, dict[str, Any]]:
    """The seconds of an iteration after the first, over five seconds and two iterations at least, and the report."""
    run = client.submit(graph, {"trips": 2**40}, workers=workers, checkpoint_every=0, progress=False)
    seen: dict[int, float] = {}
    while len(seen) < 3 or seen[max(seen)] - seen[min(seen)] < 5:
        status = run.status()
        if status["state"] not in ("queued", "running"):
            run.result(progress=False)
            break
        if count := status.get("loops", {}).get(loop, {}).get("iterations"):
            seen.setdefault(count, time.monotonic())
        time.sleep(0.02)
    report = run.report()
    run.cancel()
    if len(seen) < 2:
        return report["seconds"]["execute"] / int(run.result(progress=False)["iterations"]), report
    return (seen[max(seen)] - seen[min(seen)]) / (max(seen) - min(seen)), report


def time_step(client: ls.Client, step: Step, shape: Shape, workers: int) -> float:
    def fn(trips: ls.Array) -> dict[str, ls.Array]:
        first = ls.random.uniform(ls.random.key(trips), shape)
        return {"sum": ls.fori_loop(0, trips, lambda _, x: step(x), first).sum()}

    return iterate(client, ls.trace(fn, trips=1), workers)[0]


def keeps_its_bits(client: ls.Client, name: str, graph: ls.Graph, machines: int, cores: int) -> bool:
    def bits(graph: ls.Graph, trips: int, machines: int) -> str:
        run = client.submit(graph, {"trips": trips}, workers=machines * cores, progress=False)
        return digest(run.result(progress=False))

    small, trips = trace(name, 2000 * machines * cores), GROWING[name][2]
    return (bits(small, 2, machines) == digest(ls.run_local(small, {"trips": 2}))
            and bits(graph, trips, machines) == bits(graph, trips, (machines + 1) // 2))


def link_rates(client: ls.Client, machines: int, workers: int) -> tuple[float, float]:
    """The bytes a second that each machine sends, while all do: round a ring, and in a transposition."""
    side = round((machines << 21) ** 0.5) // machines * machines
    rows, share = side // machines, 8 * side**2 / machines
    ring = time_step(client, lambda x: x + ls.roll(x, rows * side), (side**2,), workers)
    transposition = time_step(client, lambda x: ls.cumsum(x.T / side, axis=1), (side, side), workers)
    return share / ring, share * (1 - 1 / machines) / transposition


def points_a_core(entry: str) -> tuple[str, int]:
    name, _, times = entry.partition(":")
    return name, round(float(times or 1) * (GROWING[name][1] if name in GROWING else 1 << 19))


def run_on(client: ls.Client, entries: list[str], machines: int, cores: int, checks: bool) -> bool:
    workers, right = machines * cores, True
    a_sum = time_step(client, lambda x: ls.sin(x) / x.sum(), (workers << 12,), workers)
    to_one, to_all = link_rates(client, machines, workers)
    print(f"{machines}x{cores}: a sum takes {1e3 * a_sum:.2f} ms, and a link carries {1e-6 * to_one:.0f} MB/s to one "
          f"machine and {1e-6 * to_all:.0f} to all", flush=True)
    for entry in entries:
        name, points = points_a_core(entry)
        program, graph = GROWING[name][0](points * workers), trace(name, points * workers)
        alone = iterate(client, trace(name, points * cores), cores, program.loop)[0]
        seconds, report = iterate(client, graph, workers, program.loop)
        same = not checks or keeps_its_bits(client, name, graph, machines, cores)
        sums, links = program.sums * a_sum, program.link_bytes(machines) / max(to_one, to_all)
        limit = max(sums + alone, links)
        phases = ", ".join(f"{phase} {spent:.1f}" for phase, spent in report["seconds"].items() if spent >= 0.05)
        print(f"{entry}: {1e3 * seconds:.1f} ms an iteration, {alone / seconds:.0%} of one machine's rate, and "
              f"{seconds / limit:.2f} times the limit of {1e3 * limit:.1f} (sums {1e3 * sums:.1f}, arithmetic "
              f"{1e3 * alone:.1f}, links {1e3 * links:.1f}){'' if same else '; THE BITS DIFFER'}\n"
              f"  {report['placement']['machines']} machines, {len(report['failures'])} failures; {phases}",
              flush=True)
        right &= same
    return right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", help=f"some of {', '.join(GROWING)}, or without a URL of {', '.join(PROGRAMS)}. "
                        "NAME:10 has ten times the usual points for each core, which are about half a million")
    parser.add_argument("--clusters", default="8x8,61x8,64x8", help="machines, and the cores of each")
    parser.add_argument("--url", help="of a cluster to run on")
    parser.add_argument("--unchecked", action="store_true", help="leave out the runs that compare bits")
    parser.add_argument("--options", default="", help="more for `explain`, such as '--round-trip 4000 --team 1'")
    arguments = parser.parse_args()
    entries = arguments.programs.split(",") if arguments.programs else [*GROWING, *([] if arguments.url else PROGRAMS)]
    right = True
    for cluster in arguments.clusters.split(","):
        machines, cores = map(int, cluster.split("x"))
        if arguments.url:
            with ls.connect(arguments.url) as client:
                right &= run_on(client, entries, machines, cores, not arguments.unchecked)
            continue
        for entry in entries:
            name, points = points_a_core(entry)
            graph = trace(name, points * machines * cores)
            print(f"{entry} on {cluster}: {measure(graph, machines, cores, arguments.options)}", flush=True)
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
