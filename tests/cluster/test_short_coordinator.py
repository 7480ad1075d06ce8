"""A coordinator that the system refuses memory."""

import contextlib
import http.client
import json
import resource

import numpy as np
import psutil
from launch_support import alive, eventually

import loomsplit as ls


def coordinator_of(cluster):
    return next(child for child in psutil.Process(cluster.pid).children() if "coordinator" in child.cmdline())


def limit_memory(process, soft):
    process.rlimit(resource.RLIMIT_DATA, (soft, process.rlimit(resource.RLIMIT_DATA)[1]))


def test_a_compiler_that_cannot_start_is_not_called_a_bug():
    x = np.ones(8)
    with ls.LocalCluster(workers=1) as cluster:
        for _ in range(5):  # So that the coordinator has its threads and its heap.
            cluster.submit(ls.trace(lambda x: x * 2, x=x), {"x": x}).result(30)
        coordinator = coordinator_of(cluster)
        compilers = coordinator.children()
        limit_memory(coordinator, 1 << 20)
        for compiler in compilers:
            compiler.kill()
        eventually(lambda: not alive(compilers))
        with contextlib.suppress(ls.Unavailable):
            assert cluster.submit(ls.trace(lambda x: x + 1, x=x), {"x": x})


def test_a_long_list_does_not_end_a_coordinator_that_is_short_of_memory():
    body = json.dumps({"chunks": [[0]] * 400_000})
    with ls.LocalCluster(workers=1) as cluster:
        coordinator = coordinator_of(cluster)
        for room in range(4, 64, 4):
            limit_memory(coordinator, coordinator.memory_info().data + (room << 20))
            link, status = http.client.HTTPConnection(cluster.url.removeprefix("http://"), timeout=5), None
            with contextlib.closing(link), contextlib.suppress(OSError):
                link.request("POST", "/v1/arrays", body, {"Content-Type": "application/json"})
                status = link.getresponse().status
            assert status not in (None, 500)
