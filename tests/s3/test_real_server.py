"""Runs the C++ client's tests against a real server."""

import itertools
import subprocess
from pathlib import Path

from launch_support import PROGRAM
from s3_support import FaultyEndpoint


def run_tests(server, endpoint, *arguments):
    settings = {"ENDPOINT": endpoint, "ACCESS_KEY": server.access_key, "SECRET_KEY": server.secret_key}
    command = [Path(PROGRAM).resolve().with_name("s3_server_test"), *arguments]
    done = subprocess.run(command, env={**settings, "BUCKET": server.make_bucket()}, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_client_against_a_real_server(s3_server):
    run_tests(s3_server, s3_server.endpoint)


def test_the_client_through_throttling_and_lost_requests(s3_server):
    faults = itertools.cycle([None, (503, "SlowDown"), None, None, "drop"])
    with FaultyEndpoint(s3_server, lambda request: next(faults)) as faulty:
        # One counts its tries, and a publication leaves some of its own to the scheduler.
        run_tests(s3_server, faulty.endpoint, "--gtest_filter=RealServer.*:-*SignsAgain*")
