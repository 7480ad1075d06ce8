#!/usr/bin/python3
"""Starts a cluster in namespaces, loads it, injects faults one after another, and checks the record."""

import argparse
import itertools
import random
import re
import subprocess
import sys
import time
from pathlib import Path

from injector import KINDS, Scene
from layouts import LAYOUT_KINDS, add_layout_options, start_cluster
from record import Recorder
from testbed import enter_namespaces, wait_until

HERE = Path(__file__).parent
ALL_KINDS = KINDS | LAYOUT_KINDS
HEALING_SECONDS, HEALING_SECONDS_UNDER_LOAD = 60, 300
CROWDED_SETTINGS, CROWDED_LOAD = ["--runs-per-worker=2", "--express-workers=0"], ["--users=14", "--long-trips=60000"]


def schedule(rng, kinds):
    """Each round has every kind once. The first holds each fault for its full time; later ones also end them early."""
    for round_number in itertools.count():
        for name in rng.sample(kinds, len(kinds)):
            yield name, ALL_KINDS[name].seconds * (1 if round_number == 0 else min(1, rng.uniform(0, 1.5)))


def inject(scene, recorder, name, seconds, healing=HEALING_SECONDS):
    """Returns whether the cluster became whole again, with no help."""
    start, scheduler, kind = time.time(), scene.cluster.scheduler(), ALL_KINDS[name]
    scene.seen = {"problems": []}
    with kind.inject(scene) as victim:
        struck = time.time()  # Finding a victim can take seconds.
        print(f"{struck:.1f} {name} of {victim} for {seconds:.1f} s", flush=True)
        time.sleep(seconds)
    undone = time.time()
    healed = wait_until(scene.cluster.is_whole, healing)
    scene.seen["problems"] += scene.cluster.new_crashes()
    if not healed:
        scene.seen["problems"].append(f"it wasn't whole after {healing} s: {scene.cluster.what_it_lacks()}")
    fields = {"kind": name, "scope": kind.scope, "victim": victim, "stops_store": kind.stops_store, **scene.seen}
    has_hit = scheduler.host in re.findall(r"[\d.]+", victim)
    fields["hit_scheduler"] = has_hit or not healed or scene.cluster.scheduler() is not scheduler
    strikes = [struck, undone] if kind.strikes_twice else [struck]
    recorder.write("fault", start, strikes=strikes, end=undone, healed=time.time(), **fields)
    time.sleep(kind.quiet_after)
    return healed


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to load.py.")
    parser.add_argument("folder", type=Path, help="a new folder for the record and the logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, help="how many (default: each kind once)")
    parser.add_argument("--kinds", nargs="+", choices=ALL_KINDS, default=list(KINDS), metavar="KIND",
                        help=f"those of injector.py, or with their layouts: {', '.join(LAYOUT_KINDS)}")
    parser.add_argument("--crowded", action="store_true", help="few slots, so that runs are set aside")
    parser.add_argument("--any-load", action="store_true", help="the cores are busy, so judge no time limit")
    add_layout_options(parser)
    options, load_options = parser.parse_known_args()
    healing, judging = (HEALING_SECONDS_UNDER_LOAD, ["--any-load"]) if options.any_load else (HEALING_SECONDS, [])
    enter_namespaces()

    rng, record = random.Random(options.seed), options.folder / "record"
    cluster, further_clients = start_cluster(options, CROWDED_SETTINGS if options.crowded else [])
    scene, recorder = Scene(cluster, rng), Recorder(record, "faults")
    command = [sys.executable, HERE / "load.py", record, "--seed", str(options.seed)]
    command += (CROWDED_LOAD if options.crowded else []) + judging + further_clients + load_options
    load = subprocess.Popen(command, stdout=subprocess.PIPE)
    load.stdout.readline()
    for name, seconds in list(itertools.islice(schedule(rng, options.kinds), options.faults or len(options.kinds))):
        time.sleep(rng.uniform(0, 1))
        if not inject(scene, recorder, name, seconds, healing):
            break
    load.terminate()
    load.wait()
    site_objects = len(cluster.site.objects()) if cluster.site else 0
    recorder.write("layout", time.time(), team=options.team, site_objects=site_objects)
    return subprocess.run([sys.executable, HERE / "checker.py", record, *judging]).returncode or load.returncode


if __name__ == "__main__":
    sys.exit(main())
