"""Every kind of fault once, under load, with real processes."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from checker import summary
from injector import KINDS
from record import read_record
from testbed import why_no_namespaces


@pytest.mark.timeout(900)
def test_every_promise_holds_under_every_fault(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run([sys.executable, Path(__file__).with_name("campaign.py"), tmp_path], env=environment)
    assert done.returncode == 0, f"the record and the logs are in {tmp_path}"

    exercised = summary(read_record(tmp_path / "record"))
    assert exercised["faults"].keys() == KINDS.keys()
    assert exercised["restarted"] and exercised["resumed_from_checkpoints"] and exercised["uploads"]
    assert exercised["interrupted_on"].keys() == {"one machine", "several machines"}
    met = sum(map(Counter, exercised["scheduler_faults"].values()), Counter())
    assert met["survived"] > met["restarted"], "only a cancellation or a time limit should end an attempt meanwhile"
    assert exercised["sweeps"] and exercised["deletions"] and exercised["revocations"]
    assert exercised["late_tries"]
    assert {"Refused", "Unavailable", "RunFailed", "NotFound", "Denied"} <= exercised["errors"].keys()
