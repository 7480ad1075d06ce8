"""Times whole-array solvers from submit to result, and checks each answer.

    taskset -c 0-7 python -m bench.whole fem_newton kmeans --scale full --widths default,1,8 --jax python3

Each line is one run, in seconds. A width's first run compiles, and a solver's first run uploads. The phases between
"submit" and "fetch" are the report's. "peak" is the most memory that one worker's plan held, and "bits" starts a hash
of the outputs. Exits with 1 if a run fails, an answer is wrong, or bits differ between runs.
"""

import argparse
import subprocess
import sys
from pathlib import Path
from time import perf_counter

import loomsplit as ls

from ..reference import digest
from ..science.programs import SCIENCE
from .everyday import EVERYDAY
from .form import SCALES, Outputs
from .held_out import HELD_OUT
from .programs import PROGRAMS

SOLVERS = PROGRAMS | EVERYDAY | HELD_OUT | SCIENCE
GROUPS = {"everyday": EVERYDAY, "held-out": HELD_OUT, "science": SCIENCE}


def timed_run(client: ls.Client, graph: ls.Graph, inputs: Outputs, width: str) -> tuple[Outputs, str]:
    start = perf_counter()
    run = client.submit(graph, inputs, workers=None if width == "default" else int(width), progress=False)
    submitted = perf_counter()
    run.wait(progress=False)
    ended = perf_counter()
    outputs = run.result(progress=False)
    fetched = perf_counter()
    report = run.report()
    between = {phase: seconds for phase, seconds in report["seconds"].items() if phase not in ("upload", "total")}
    phases = " ".join(f"{phase} {seconds:.3f}" for phase, seconds in between.items())
    return outputs, (
        f"on {len(report['workers'])}: {fetched - start:.3f} s ="
        f" submit {submitted - start:.3f} {phases} fetch {fetched - ended:.3f};"
        f" peak {max(report['peak_memory_bytes'].values()) / 2**20:.0f} MiB"
    )


def time_jax(python: str, name: str, scale: str, seed: int) -> float:
    command = [python, "-m", "bench.whole.jax_peer", name, scale, str(seed)]
    return float(subprocess.check_output(command, cwd=Path(__file__).parents[2]))


def measure(client: ls.Client, name: str, arguments: argparse.Namespace) -> bool:
    fn, inputs, check = SOLVERS[name](ls, arguments.scale, arguments.seed)
    graph, right, checked = ls.trace(fn, **inputs), True, None
    if arguments.in_place:
        inputs = {key: client.upload(x, keep_for=3600, progress=False) for key, x in graph.check_inputs(inputs).items()}
    for _ in range(arguments.repeats):
        for width in arguments.widths.split(","):
            try:
                outputs, line = timed_run(client, graph, inputs, width)
                bits = digest(outputs)
                if checked is None:
                    check(outputs)
                    checked = bits
                assert bits == checked, "the bits differ from the first run's"
                line += f"; bits {bits[:6]}"
            except (ls.Refused, ls.RunFailed, AssertionError) as error:
                right, line = False, f"FAILED: {error!r}"
            print(name, width, line, flush=True)
        if arguments.jax:
            print(f"{name} jax.jit: {time_jax(arguments.jax, name, arguments.scale, arguments.seed):.3f} s", flush=True)
    return right


def main(argv: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=PROGRAMS,
                        help=f"some of {', '.join(PROGRAMS)}, which run by default,"
                             f" of {', '.join(EVERYDAY)}, which `everyday` stands for,"
                             f" of {', '.join(SCIENCE)}, which `science` stands for,"
                             f" or of {', '.join(HELD_OUT)}, which `held-out` stands for")
    parser.add_argument("--scale", choices=SCALES, default="full")
    parser.add_argument("--widths", default="default", help="numbers of workers or `default`, separated by commas")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--in-place", action="store_true", help="upload the inputs before the first run")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--url", help="of a cluster; without it, a local one is started")
    parser.add_argument("--workers", type=int, default=8, help="of the local cluster")
    parser.add_argument("--jax", metavar="PYTHON", help="a Python with JAX, to run `jax.jit` by turns")
    arguments = parser.parse_args(argv)
    names = [name for word in arguments.names for name in GROUPS.get(word, [word])]
    if unknown := set(names) - set(SOLVERS):
        parser.error(f"no solver is called {min(unknown)}")
    with ls.connect(arguments.url) if arguments.url else ls.LocalCluster(workers=arguments.workers) as client:
        return 0 if all([measure(client, name, arguments) for name in names]) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
