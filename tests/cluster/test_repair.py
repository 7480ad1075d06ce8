"""`loomsplit await-repair` tells of lost chunks, and repair follows a storage node's return."""

import hashlib
import shutil
import time

import numpy as np
import pytest
from launch_support import eventually, run_program
from operating_support import MODULUS, MULTIPLIER, SEEDS, site_in_use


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
