"""Runs from and to an S3 server, with each fault aimed at one request, which then arrives late."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from s3_support import FaultyEndpoint, S3Server, is_a_probe
from test_file_runs import SHAPE, cut_off, graph, kill, pause
from testbed import NETWORK, Cluster, isolated, wait_until, why_no_namespaces

import loomsplit as ls

PORT = 9000


def is_a_load(request):
    return not request.headers.get("range", "bytes=0-").startswith("bytes=0-")


def is_a_part(request):
    return "partNumber" in request.path


def is_a_completion(request):
    return request.command == "POST" and "uploadId" in request.path


class Hold:
    def __init__(self, is_aim):
        self.is_aim, self.first, self.sender, self.is_over = is_aim, threading.Lock(), None, threading.Event()

    def __call__(self, request):
        if self.is_aim(request) and not is_a_probe(request) and self.first.acquire(blocking=False):
            self.sender = request.client_address[0]
            self.is_over.wait()


def one_run(cluster, server, endpoint, source, target, aim, fault, expected):
    """An output that is seen at any moment is whole and right."""
    client, hold = cluster.admin, Hold(aim)
    inputs = {"u": wait_until(lambda: client.file(source), 90)}
    endpoint.fault = hold
    run = wait_until(lambda: client.submit(graph(), inputs, outputs={"u": target}, key=target), 90)
    assert wait_until(lambda: hold.sender, 120), run.status()
    seen = [server.load(target)]
    fault(cluster.machine(hold.sender))
    seen.append(server.load(target))
    hold.is_over.set()
    status = wait_until(lambda: run.wait(120), 120)
    assert status["state"] == "succeeded", status
    assert all(each is None or np.array_equal(each, expected) for each in seen)
    assert wait_until(cluster.is_whole, 120)
    return status["attempts"]


def campaign(root):
    server = S3Server(root / "s3", f"{NETWORK}.254", PORT + 1)
    cluster = Cluster(root, [2, 2], ["--s3", server.write_account(root / "s3.toml", f"http://{server.host}:{PORT}")])
    np.save(root / "in.npy", u := np.random.default_rng(1).uniform(0.1, 0.9, SHAPE))
    expected = ls.run_local(graph(), {"u": u})["u"]

    def restart_server(_):
        server.kill()
        server.start()

    def set_all_clocks_back(_):
        for machine in cluster.machines:
            machine.kill()
            machine.start(clock_offset="-3d")

    faults = [(is_a_load, kill), (is_a_part, kill), (is_a_part, pause), (is_a_part, restart_server)]
    faults += [(is_a_completion, each) for each in (kill, kill, pause, cut_off)] + [(is_a_part, set_all_clocks_back)]
    with server, FaultyEndpoint(server, port=PORT) as endpoint:
        source = server.copy_in(root / "in.npy", bucket := server.make_bucket())
        cluster.admin.set_folders("admin", write=f"s3://{bucket}")
        targets = [f"s3://{bucket}/{number}{['.npy', '.zarr'][number % 2]}" for number in range(len(faults))]
        attempts = [one_run(cluster, server, endpoint, source, to, *how, expected) for to, how in zip(targets, faults)]
        assert all(np.array_equal(server.load(target), expected) for target in targets)
    print("attempts:", attempts)
    assert max(attempts) > 1 and not cluster.new_crashes()


@pytest.mark.timeout(600)
def test_outputs_on_s3_are_whole_and_right_or_absent(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    S3Server.expect_installed()
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(isolated(sys.executable, __file__, tmp_path), check=True, env=environment)


if __name__ == "__main__":
    campaign(Path(sys.argv[1]))
