"""Times workloads on Loomsplit and its peers, and checks every answer. See docs/contributors/benchmarks.md."""

import argparse
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import loomsplit as ls

from . import catalog, tables
from .catalog import Problem, WrongAnswer
from .measure import Measurement
from .peers import runners

GROUPS = {
    "main": catalog.MAIN,
    "held-out": catalog.HELD_OUT,
    "sharded": catalog.SHARDED,
    "solvers": catalog.SOLVERS,
    "all": catalog.ALL,
}


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
    add = parser.add_argument
    names = ", ".join([*catalog.ALL, *GROUPS])
    add("words", nargs="*", metavar="WORKLOAD|SIZE=VALUE", help=f"{names} (default: main); sizes such as limit=100")
    add("--small", action="store_true", help="start from sizes that take a moment")
    add("--devices", type=positive, default=catalog.FULL_DEVICES, help="logical devices, which fix the problem")
    add("--workers", type=positive, help="workers, and MPI's ranks (default: one for each device)")
    add("--transport", choices=["auto", "tcp"], default="auto", help="of the local cluster, and of MPI")
    add("--url", help="use this cluster, with LOOMSPLIT_TOKEN and LOOMSPLIT_CA, and start none")
    add("--peers", nargs="+", choices=["mpi", "mpi-expert", "tensorflow", "numpy"], default=[],
        help="these run on this machine")
    add("--tensorflow-python", default=sys.executable, metavar="PATH", help="a Python that has TensorFlow")
    add("--repeats", type=positive, default=3)
    add("--json", type=Path, metavar="FILE", help="also write all figures here")
    return parser


def choose_problems(options: argparse.Namespace) -> list[Problem]:
    """A size applies to each chosen workload that has it."""
    words = [word for word in options.words if "=" not in word] or ["main"]
    names = list(dict.fromkeys(name for word in words for name in GROUPS.get(word, [word])))
    if unknown := set(names) - set(catalog.ALL):
        raise ValueError(f"no such workload: {', '.join(sorted(unknown))}")
    sizes = dict(word.split("=", 1) for word in options.words if "=" in word)
    if unknown := set(sizes).difference(*map(catalog.default_size, names)):
        raise ValueError(f"no chosen workload has the size {', '.join(sorted(unknown))}")
    problems = []
    for name in names:
        defaults = catalog.default_size(name)
        given = {key: type(defaults[key])(text) for key, text in sizes.items() if key in defaults}
        problems.append(Problem(name, options.devices, {**(catalog.ALL[name].small if options.small else {}), **given}))
    return problems


def measure(client: ls.Client, problem: Problem, options: argparse.Namespace) -> tables.Figures:
    available = {
        "mpi": runners.mpi(problem, options.workers, options.transport),
        "mpi-expert": runners.mpi(problem, options.workers, options.transport, is_expert=True),
        "tensorflow": runners.tensorflow(problem, options.tensorflow_python),
        "numpy": runners.numpy(problem),
    }
    names = [name for name in options.peers if problem.name in runners.SUPPORTED.get(name, catalog.ALL)]
    with ExitStack() as stack:
        peers = {name: stack.enter_context(available[name]) for name in names}
        measurement = Measurement(client, problem, options.workers)
        for repeat in range(options.repeats):
            print(f"{problem.name}: {repeat + 1} of {options.repeats}", file=sys.stderr)
            measurement.repeat(peers)
    return tables.summarize(measurement.samples)


def main() -> int:
    parser = make_parser()
    options = parser.parse_intermixed_args()
    options.workers = options.workers or options.devices
    try:
        problems = choose_problems(options)
    except ValueError as error:
        parser.error(str(error))

    results, failures = {}, {}
    with ls.connect(options.url) if options.url else ls.LocalCluster(options.workers, options.transport) as client:
        for problem in problems:
            try:
                results[problem.name] = measure(client, problem, options)
            except (WrongAnswer, ls.LoomsplitError, runners.PeerFailed, subprocess.TimeoutExpired, OSError) as error:
                failures[problem.name] = str(error)

    print(tables.table(results, options.peers), end="\n\n")
    for name, figures in results.items():
        print(tables.summary(name, figures, options.peers))
    for name, cause in failures.items():
        print(f"{name} FAILED: {cause}")
    if options.json:
        setup = {key: getattr(options, key) for key in ("devices", "workers", "transport", "url", "repeats")}
        setup.update(cores=len(os.sched_getaffinity(0)), sizes={problem.name: problem.size for problem in problems})
        options.json.write_text(json.dumps({"version": 1, **setup, "results": results, "failures": failures}) + "\n")
    return 1 if failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except ls.LoomsplitError as error:
        sys.exit(f"bench: {error}")
