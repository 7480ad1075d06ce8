"""`loomsplit await-repair` tells of lost chunks, and repair follows a storage node's return."""

import contextlib
import hashlib
import shutil
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest
from launch_support import Machine, alive, eventually, free_ports, kill, paused, run_program
from operating_support import MODULUS, MULTIPLIER, SEEDS, site_in_use
from testbed import Cluster, isolated, why_no_namespaces

import loomsplit as ls


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with site_in_use(tmp_path_factory.mktemp("site"), coordinators=1, storage=2) as started:
        yield started


def copies(site, array):
    name = hashlib.sha256(array.tobytes()).hexdigest()
    return [path for each in site.everyone for path in (each.data / "store" / "chunks").glob(f"*/{name}")]


def await_repair(site, *options):
    return run_program("await-repair", "--config", site.coordinators[0].folder / "node.toml", *options, timeout=120)


def test_it_names_what_a_lost_or_damaged_chunk_belongs_to(site):
    site.await_repair()  # Of what other tests have emptied.
    client, array = site.user(), np.arange(1000.0)
    upload, run = client.upload(array), site.submit(6)
    run.wait()
    state = SEEDS * pow(MULTIPLIER, 6, MODULUS) % MODULUS  # Reading it would leave good copies in the nodes' memory.
    assert await_repair(site, "--timeout", 0).returncode == 0

    for path in copies(site, array):
        path.unlink()
    for path in copies(site, state):
        path.write_bytes(bytes(state.nbytes))
    done = await_repair(site)
    assert done.returncode == 1 and not done.stdout
    assert f"upload {upload.id} of user 'ada', run {run.id} of user 'ada'." in done.stderr
    eventually(lambda: any("has lost data" in "".join(each.health()["warnings"]) for each in site.coordinators))

    upload.delete()
    run.delete()
    del site.trips[run.id]
    site.await_repair()


def test_health_names_a_silent_node_and_repair_follows_its_return(site):
    array, node = np.arange(2000.0), site.storage[0]
    site.user().upload(array)
    node.stop()
    eventually(lambda: node.host in " ".join(site.user().health()["warnings"]))
    assert site.command("health").startswith("degraded")
    shutil.rmtree(node.data)
    for _ in range(2):  # The second return comes just after a pass, and the next routine one is 15 s away.
        node.start()
        started = time.monotonic()
        eventually(lambda: len(copies(site, array)) == 3)
        assert time.monotonic() - started < 10
        node.stop()
        shutil.rmtree(node.data)
    node.start()
    eventually(lambda: not site.user().health()["warnings"])


def test_it_waits_for_a_run_that_is_being_adopted(site):
    """The scheduler doesn't know what its workers store meanwhile."""

    def step(_, x):
        for _ in range(20_000):
            x = ls.sin(x + ls.roll(x, 1))
        return x

    def coordinator():
        return next(child for child in site.coordinators[0].children() if "coordinator" in child.cmdline())

    def busy_compiler():
        with contextlib.suppress(psutil.Error, StopIteration):
            return [each for each in coordinator().children() if each.memory_info().rss > 60 << 20]

    inputs = {"x": np.ones(64)}
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**62, step, ls.shard(x, 2)), **inputs)
    run = site.user().submit(graph, inputs, workers=2)
    eventually(lambda: run.status()["checkpoints"])
    # The plan is stored, so the compiler only reads the graph. A pause that comes after that holds nothing up.
    for _ in range(8):
        old = coordinator()
        compilers = old.children()
        old.kill()
        eventually(lambda: not alive([old, *compilers]))
        with paused(eventually(busy_compiler, pause=0.002)):
            done = await_repair(site, "--timeout", 0)
            if "taking over its attempt" in str(run.status().get("queue")):
                break
    else:
        pytest.fail("no pause held up the adoption")
    assert done.returncode == 1 and "being checked and repaired" in done.stderr
    site.await_repair()
    assert run.status()["attempts"] == 1
    run.cancel()


def test_it_waits_for_no_run_whose_log_waits_for_an_earlier_loop(site):
    def work(_, x):
        return x * 1.0000001 + 1

    def log(i, x):
        ls.log("x", x)
        return work(i, x)

    def program(x):
        def outer(_, x):
            ls.save("front", x[:100])
            return ls.fori_loop(0, 10**8, log, x)

        with ls.device(0):
            earlier = ls.fori_loop(0, 2**62, work, x, name="earlier")
        with ls.device(1):
            return earlier, ls.fori_loop(0, 10**9, outer, x + 1, name="later")

    inputs = {"x": np.arange(20_000.0)}
    run = site.user().submit(ls.trace(program, **inputs), inputs, workers=2)
    try:
        eventually(lambda: sum(loop["iterations"] for loop in run.status().get("loops", {}).values()) > 100_000)
        done = await_repair(site, "--timeout", 40)
        assert done.returncode == 0, done.stderr
    finally:
        run.cancel()


def await_repair_beside_a_slow_write(root):
    cluster = Cluster(root, [1])
    (machine,) = cluster.worker_machines
    slow_down = "tc qdisc add dev eth0 root tbf rate 2mbit burst 64kb latency 50ms"
    subprocess.run(machine.inside(*slow_down.split()), check=True)
    received = psutil.net_io_counters(pernic=True)["port4"].bytes_recv
    job = cluster.admin.submit(ls.trace(lambda k: ls.arange(8_000_000) + k, k=0), {"k": 1})  # That takes 8 minutes.
    eventually(lambda: psutil.net_io_counters(pernic=True)["port4"].bytes_recv > received + 10**6)
    done = run_program("await-repair", "--config", cluster.coordinators[0].config, "--timeout", 40)
    assert done.returncode == 0, done.stderr
    assert job.status()["state"] in ("queued", "running")


def test_it_waits_for_no_run_that_stores_its_outputs(tmp_path):
    """In a sweep, some run always does."""
    if reason := why_no_namespaces():
        pytest.skip(reason)
    script = f"import pathlib, {__name__}; {__name__}.await_repair_beside_a_slow_write(pathlib.Path({str(tmp_path)!r}))"
    subprocess.run(isolated("env", f"PYTHONPATH={':'.join(sys.path)}", sys.executable, "-c", script), check=True)


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
def test_a_replaced_coordinator_that_boots_again_stays_out(tmp_path, host):
    assert run_program("init", tmp_path / "cluster", "--coordinators", f"{host}:{free_ports()}").returncode == 0
    (folder,) = (tmp_path / "cluster" / "machines").iterdir()
    shutil.copytree(folder, folder.with_name("old"))
    new, old = Machine(tmp_path / "cluster", folder.name), Machine(tmp_path / "cluster", "old")
    for machine, address in [(new, "127.0.0.1"), (old, "127.0.0.2")]:
        config = machine.folder / "node.toml"
        config.write_text(f'listen = "{address}"\n{config.read_text()}')
    try:
        new.start()
        assert run_program("await-repair", "--config", folder / "node.toml").returncode == 0
        old.start()
        eventually(lambda: old.said("this name leads to another machine") or old.children())
        assert not old.children()
        old.stop(), new.stop()
        (old.folder / "output").unlink()
        old.start()
        eventually(lambda: old.said("this name leads to another machine") or old.children())
        assert not old.children()
    finally:
        kill(new, old)
