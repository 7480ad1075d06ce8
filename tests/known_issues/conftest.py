"""Runs each test of this folder in a pytest of its own, in namespaces that end with it."""

import os
import subprocess
import sys
import tempfile
import time

import pytest
from testbed import INSIDE, isolated, run

USUAL_SECONDS = 110
DEADLINE = time.monotonic() + float(os.environ.get("LOOMSPLIT_ISSUES_SECONDS", "inf"))


def pytest_collection_modifyitems(items):
    for item in items:
        if "known_issues" in item.path.parts:
            item.add_marker(pytest.mark.timeout(0))  # The limit below ends the test's processes too.


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if INSIDE in os.environ:
        run("ip", "link", "set", "lo", "up")
        return None
    own_limit = pyfuncitem.get_closest_marker("takes_up_to")
    seconds = min(own_limit.args[0] if own_limit else USUAL_SECONDS, DEADLINE - time.monotonic())
    if seconds <= 0:
        pytest.fail("no time was left to run it", pytrace=False)
    command = [sys.executable, "-m", "pytest", "-q", "--runxfail", "--tb=short", "-p", "no:cacheprovider"]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile("w+") as output:
        child = subprocess.run(
            isolated("timeout", "--verbose", "--signal=KILL", str(seconds), *command, pyfuncitem.nodeid),
            cwd=pyfuncitem.config.rootpath,
            env={**os.environ, "TMPDIR": folder, "OPENBLAS_NUM_THREADS": "1"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            timeout=seconds + 5,
        )
        output.seek(0)
        if child.returncode != 0:
            pytest.fail(output.read(), pytrace=False)
    return True
