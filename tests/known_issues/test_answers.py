"""A repeated request gets the first answer, and no request gets 500."""

import os
import resource
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from issue_support import Network, churn, heavy_issue, iterating, known_issue, processes, reach, traced
from launch_support import API_PORT, admin_login, http, machines
from test_machines import health
from testbed import run

import loomsplit as ls

OLD = Path(os.environ.get("LOOMSPLIT_020", ""))
OLD_PROGRAM = OLD / "build/release/loomsplit"
upgrade_issue = pytest.mark.xfail(
    reason="a known issue, for LOOMSPLIT_020=a built checkout of 0.2.0", strict=False, run="LOOMSPLIT_020" in os.environ
)
SUBMIT = """
import numpy as np, loomsplit as ls
graph = ls.trace(lambda x: ls.fori_loop(0, 10**12, lambda i, x: x + 1, x), x=np.zeros(9))
print(ls.connect().submit(graph, dict(x=np.zeros(9))).id)
"""


def error_of(call):
    try:
        call()
    except ls.LoomsplitError as error:
        return error


@heavy_issue(240)
def test_repeated_resume_says_not_found(tmp_path):
    client = Network(tmp_path, [1]).admin
    job = client.submit(*traced(churn, 1000))
    iterating(job)
    time.sleep(3)
    job.cancel()
    time.sleep(65)  # The scheduler retires a run a minute after it stops.
    client.upload(np.zeros(3))  # The client now has a lease and a connection.
    lose_answers = 'table ip cut { chain input { type filter hook input priority 0; iifname "switch" drop; }; }'
    run("nft", "-f", "-", input=lose_answers)
    threading.Timer(19, run, ("nft", "delete table ip cut")).start()  # The client retries for 25 s.
    error = error_of(job.resume)
    assert not isinstance(error, ls.NotFound), job.status()["state"]


@known_issue
def test_refused_thread_gives_500():
    x = np.linspace(0.1, 0.9, 1000)
    with ls.LocalCluster(workers=2) as cluster, ThreadPoolExecutor(4) as pool:
        job = cluster.submit(ls.trace(lambda x: {f"y{n}": x + n for n in range(20)}, x=x), {"x": x})
        job.result()
        (coordinator,) = processes(cluster, "coordinator")
        usual = coordinator.rlimit(resource.RLIMIT_DATA)
        coordinator.rlimit(resource.RLIMIT_DATA, (coordinator.memory_info().data - (1 << 20), usual[1]))
        errors = pool.map(error_of, [job.result] * 20)
        time.sleep(3)
        coordinator.rlimit(resource.RLIMIT_DATA, usual)
        assert [error for error in errors if type(error) is ls.LoomsplitError] == []


@upgrade_issue
def test_repeat_across_upgrade_is_called_invalid(tmp_path):
    with machines(tmp_path, 1, program=OLD_PROGRAM) as (coordinator,):
        admin = admin_login(tmp_path, f"{coordinator.host}:{API_PORT}")
        coordinator.start(OLD_PROGRAM)
        reach(lambda: health(coordinator))
        variables = {f"LOOMSPLIT_{name.upper()}": str(value) for name, value in admin.items()}
        job = run(OLD / ".venv/bin/python", "-c", SUBMIT, env=variables, cwd=OLD).strip()
        headers = {"Authorization": f"Bearer {admin['token']}"}

        def ask(method, path, **options):
            return http(method, f"{admin['url']}/v1/{path}", 30, verify=admin["ca"], headers=headers, **options)

        lease = ask("GET", "lease").json()["lease"]
        headers |= {"Loomsplit-Request": uuid.uuid4().hex, "Loomsplit-Lease": lease}
        ask("POST", f"runs/{job}/cancel", json={}).raise_for_status()
        coordinator.stop()
        coordinator.start()
        reach(lambda: health(coordinator))
        headers["Loomsplit-First-Lease"] = lease
        repeat = ask("POST", f"runs/{job}/cancel", json={})
        if repeat.status_code == 412:
            headers["Loomsplit-Lease"] = repeat.headers["Loomsplit-Lease"]
            repeat = ask("POST", f"runs/{job}/cancel", json={})
        assert repeat.ok, repeat.text
