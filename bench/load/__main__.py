"""Puts a cluster under load, checks every answer, and prints figures. See docs/capacity.md."""

import argparse
import ast
import sys
from collections.abc import Callable
from typing import Any

import loomsplit as ls

from . import long_run, many_users, one_run, throughput
from .cluster import Cluster, open_cluster
from .figures import Figures

Scenario = Callable[[Cluster, argparse.Namespace, Figures], None]

_MAIN_JOB = {"workload": "tidewell", "devices": 64, "small": False, "size": {}}
_TRAFFIC = {"users": 3000, "clients": 300}
# Each scenario's options, with their defaults.
SCENARIOS: dict[Scenario, dict[str, Any]] = {
    throughput.day: {"workers": 64, **_MAIN_JOB, "runs": 2000, "inputs": 50, "clients": 16, "width": 0},
    many_users.burst: {"workers": 64, "runs": 1000, "clients": 16, "collectors": 32, "trips": 1000, "seconds": 10.0},
    many_users.mixed: {"workers": 256, **_TRAFFIC, "runs": 20_000, "trips": 50, "sample_every": 2.0},
    many_users.steady: {
        "workers": 64, "coordinators": 3, "users": 300, "clients": 300, "runs": 4000, "trips": 50, "long_runs": 40,
        "long_gib": 500.0, "load": 0.7, "seconds": 0.0, "kill_every": 30.0,
    },
    many_users.hogged: {"workers": 64, "runs": 20, "mib": 256, "trips": 60, "seconds": 5.0},
    long_run.follow: {"workers": 64, "width": 0, "mib": 0, "trips": 2, "intervals": "0,default", "repeats": 1},
    throughput.sharing: {"workers": 64, **_MAIN_JOB, "at_once": [1, 2, 4, 8], "seconds": 20.0},
    throughput.fleet: {"workers": 1024, **_MAIN_JOB, "seconds": 600.0},
    one_run.wide: {"workers": 256, "operations": 400_000},
    one_run.inputs: {"workers": 64, "gib": 16.0},
    one_run.soak: {"workers": 64, "coordinators": 3, "seconds": 1800.0},
    throughput.scaling: {
        "workers": 256, **_MAIN_JOB, "devices": 256, "size": {"rows": 8, "steps": 1},
        "widths": [8, 16, 32, 64, 128, 256], "seconds": 5.0,
    },
    many_users.election: {"workers": 16, "coordinators": 3, "runs": 200_000, "repeats": 3, "seconds": 20.0},
}
HELP = {
    "workers": "of the local cluster",
    "coordinators": "of the local cluster",
    "transport": "of the local cluster: auto or tcp",
    "set": "settings of the local cluster, as in runs_per_worker=4",
    "workload": "one from docs/contributors/benchmarks.md",
    "size": "of the workload, as in steps=1",
    "small": "make tidewell take a moment",
    "trips": "about how many iterations a run makes; in `follow` and `hogged`, outer ones",
    "long_gib": "what the shortest of the long runs passes over",
    "mib": "of a nested loop's state; 0 runs the heavy size of the main job",
    "width": "the run's workers; 0 leaves that to the cluster",
    "intervals": "values of checkpoint_every, which take turns",
    "collectors": "each client's threads and connections for fetching results",
    "load": "the part of the measured capacity that arrives",
    "seconds": "how long each phase lasts",
}


def assignment(text: str) -> tuple[str, float]:
    name, value = text.split("=")
    try:
        return name, ast.literal_eval(value)
    except SyntaxError:
        raise ValueError(text) from None


def add_option(parser: argparse.ArgumentParser, name: str, default: Any) -> None:
    flag, text = "--" + name.replace("_", "-"), f"{HELP.get(name, '')} (default: {default})"
    if isinstance(default, bool):
        parser.add_argument(flag, action="store_true", help=text)
    elif isinstance(default, dict):
        parser.add_argument(flag, nargs="*", type=assignment, default=default, metavar="NAME=VALUE", help=text)
    elif isinstance(default, list):
        parser.add_argument(flag, nargs="+", type=int, default=default, help=text)
    else:
        parser.add_argument(flag, type=type(default), default=default, help=text)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.load", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="SCENARIO")
    for scenario, own in SCENARIOS.items():
        command = commands.add_parser(scenario.__name__, help=scenario.__doc__, description=scenario.__doc__)
        command.set_defaults(scenario=scenario)
        command.add_argument("--url", help="use this cluster, with an admin's LOOMSPLIT_TOKEN and LOOMSPLIT_CA")
        for name, default in {"seed": 1, "coordinators": 1, "transport": "auto", "set": {}, **own}.items():
            add_option(command, name, default)
    return parser


def main(arguments: list[str] | None = None) -> int:
    options = make_parser().parse_args(arguments)
    options.size = dict(getattr(options, "size", {}))
    local = {name: getattr(options, name) for name in ("workers", "coordinators", "transport")} | dict(options.set)
    figures = Figures()
    try:
        with open_cluster(options.url, local) as cluster:
            options.scenario(cluster, options, figures)
    except ls.LoomsplitError as error:
        figures.problems.append(str(error))
    figures.say(*(f"FAILED: {problem:.300}" for problem in figures.problems[:3]))
    return 1 if figures.problems else 0


if __name__ == "__main__":
    sys.exit(main())
