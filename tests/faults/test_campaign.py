"""Every kind of fault once, under load, with real processes."""

import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from s3_support import S3Server

from checker import CHECKS, summary
from injector import KINDS
from record import read_record
from testbed import why_no_namespaces

CROWDED = ["--crowded", "--kinds", "worker_crash", "worker_pause", "worker_machine_crash", "workers_parted",
           "scheduler_crash", "machine_drains", "full_disk"]
NO_REBOOTS = ["--kinds", "scheduler_crash", "everything_crashes", "clocks_ahead", "empty_disk", "old_disk",
              "old_disk_and_stale_peer", "damaged_file"]
CRASHES = ["--kinds", "folded_crash", "worker_machine_crash", "--faults", "30"]
MUST_BE_HIT = {"one machine", "several machines", "all_solvers", "row"}
LIGHT_LOAD = "--clients 2 --long-widths 6 --array-widths 4 --long-trips 4000 --maps".split()
LAYOUTS = {
    "fourth_voter": "--voter --machines 2 2 2 --racks 2 --team 2 --site folder --files bucket --kinds rack_crash "
                    "voter_loses_its_disk one_stays_down_after_a_power_cut machine_drains_fully site_outage",
    "five_coordinators": "--coordinators 5 --machines 3 2 1 --site bucket --files folder --kinds two_of_five_crash "
                         "one_stays_down_after_a_power_cut old_disk_and_stale_peer worker_machine_crash site_outage",
}


def verdict(output):
    """The exceptions and the broken promises, on one line, which is all that pytest's summary shows."""
    exceptions = re.findall(r"^Traceback .*\n(?: .*\n)*(.*)", output, re.MULTILINE)
    broken = [line for line in output.splitlines() if line.partition(": ")[0] in {check.__name__ for check in CHECKS}]
    return " | ".join(line[:300] for line in (exceptions[-3:] + broken[:8] + output.splitlines()[-1:]))


def campaign(folder, *options):
    """Gives what it exercised."""
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, Path(__file__).with_name("campaign.py"), folder, *options]
    with open(folder / "output", "w") as file:
        done = subprocess.run(command, env=environment, stdout=file, stderr=file)
    print(output := (folder / "output").read_text())
    assert done.returncode == 0, f"{verdict(output)}\nThe record and the logs are in {folder}"
    return summary(read_record(folder / "record"))


def runs_hit(exercised):
    return exercised["interrupted_on"].keys() | exercised["restarted_shapes"].keys()


@pytest.mark.real_time
@pytest.mark.timeout(900)
def test_every_promise_holds_under_every_fault(tmp_path):
    exercised = campaign(tmp_path)
    assert exercised["faults"].keys() == KINDS.keys()
    for part in "restarted resumed_from_checkpoints uploads sweeps deletions revocations late_tries".split():
        assert exercised[part], part
    if missed := MUST_BE_HIT - runs_hit(exercised):  # A seed doesn't fix the timing. These faults are judged too.
        (further := tmp_path / "further").mkdir()
        assert missed <= runs_hit(campaign(further, *CRASHES))
    met = sum(map(Counter, exercised["scheduler_faults"].values()), Counter())
    assert met["survived"] > met["restarted"], "only a cancel, a time limit or a move should end an attempt meanwhile"
    assert {"Refused", "Unavailable", "RunFailed", "NotFound", "Denied"} <= exercised["errors"].keys()


@pytest.mark.real_time
@pytest.mark.timeout(900)
def test_every_promise_holds_while_runs_are_set_aside(tmp_path):
    assert campaign(tmp_path, *CROWDED)["moves"]["set aside"]


@pytest.mark.any_load
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("options", [[], CROWDED, NO_REBOOTS], ids=["every_fault", "crowded", "no_reboots"])
def test_nothing_is_lost_or_wrong_on_busy_cores(tmp_path, options):
    assert campaign(tmp_path, "--any-load", *options)["runs"]["succeeded"]


@pytest.mark.any_load
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_nothing_is_lost_or_wrong_in_other_layouts(tmp_path, layout):
    """The clients with maps, files and large arrays each finish a run, however soon the faults end."""
    S3Server.expect_installed()
    exercised = campaign(tmp_path, "--any-load", *LAYOUTS[layout].split(), *LIGHT_LOAD)
    assert exercised["faults"].keys() == set(LAYOUTS[layout].partition("--kinds")[2].split())
    assert exercised["shapes"]["mapped"] and exercised["output_files"] and exercised["site_objects"]
