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

# The faults last five minutes in all, so a machine with cores to spare deals them out to several clusters.
CAMPAIGNS = min(3, 1 + len(os.sched_getaffinity(0)) // 12)


def start_campaign(folder, kinds):
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, Path(__file__).with_name("campaign.py"), folder, "--kinds", *kinds]
    return subprocess.Popen(command, env=environment)


@pytest.mark.timeout(900)
def test_every_promise_holds_under_every_fault(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    folders = [tmp_path / str(i) for i in range(CAMPAIGNS)]
    kinds = sorted(KINDS, key=lambda name: KINDS[name].seconds)
    campaigns = [start_campaign(folder, kinds[i::CAMPAIGNS]) for i, folder in enumerate(folders)]
    try:
        assert not any([campaign.wait() for campaign in campaigns]), f"the records and the logs are in {tmp_path}"
    finally:
        for campaign in campaigns:
            campaign.kill()

    summaries = [summary(read_record(folder / "record")) for folder in folders]

    def seen(part):
        return {key for each in summaries for key in each[part]}

    assert seen("faults") == KINDS.keys()
    for part in "restarted resumed_from_checkpoints uploads sweeps deletions revocations late_tries".split():
        assert any(each[part] for each in summaries), part
    assert seen("interrupted_on") == {"one machine", "several machines"}
    met = sum((Counter(tally) for each in summaries for tally in each["scheduler_faults"].values()), Counter())
    assert met["survived"] > met["restarted"], "only a cancellation or a time limit should end an attempt meanwhile"
    assert {"Refused", "Unavailable", "RunFailed", "NotFound", "Denied"} <= seen("errors")
