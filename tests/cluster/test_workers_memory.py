"""A machine's workers keep to the memory that docs/operators/operating.md gives them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import h5py
import numpy as np
import psutil
import pytest
import zarr
from launch_support import eventually

import loomsplit as ls

MIB = 1 << 20


def held(pids):
    """In MiB, with their parsers. Mapped files and shared memory are left out."""
    total = 0
    for worker in map(psutil.Process, pids):
        for process in [worker, *worker.children()]:
            with contextlib.suppress(psutil.Error):
                total += (memory := process.memory_info()).rss - memory.shared
    return total // MIB


def pids_of(cluster):
    return [each["pid"] for each in cluster.workers()]


def peak_during(cluster, *works):
    pids, peak = pids_of(cluster), 0
    with ThreadPoolExecutor(len(works)) as pool:
        futures = [pool.submit(work) for work in works]
        while wait(futures, 0.005).not_done:
            peak = max(peak, held(pids))
    return peak, [each.result() for each in futures]


def save_ones(path, mebibytes):
    ones = np.ones(mebibytes * MIB // 8)
    if path.suffix == ".zarr":
        return zarr.save_array(str(path), ones, chunks=ones.size)
    with h5py.File(path, "w") as file:
        file.create_dataset("u", data=ones, chunks=ones.shape, compression="lzf", shuffle=True)


@pytest.mark.parametrize("name", ["u.zarr", "u.h5"])
def test_reads_of_large_chunks_take_turns(tmp_path, name):
    save_ones(tmp_path / name, 192)
    with ls.LocalCluster(2, worker_memory=100 * MIB) as cluster:
        u = cluster.file(tmp_path / name)
        peak, values = peak_during(cluster, *[lambda: u[5]] * 6)
    assert values == [1] * 6
    assert peak < 2 * (100 + 128) + 256


def test_a_chunk_that_a_machine_cannot_hold_is_refused(tmp_path):
    save_ones(tmp_path / "u.zarr", 256)
    with ls.LocalCluster(1, worker_memory=100 * MIB) as cluster:
        with pytest.raises(ls.Refused, match="takes 512 MiB .* smaller chunks"):
            cluster.file(tmp_path / "u.zarr")[0]


def sorting(length):
    return ls.trace(lambda seed: ls.argsort(ls.random.uniform(ls.random.key(seed), (4, length)))[:, 7], seed=1)


@pytest.mark.parametrize("mebibytes", [110, 400])
def test_a_team_keeps_to_its_plan_and_gives_its_memory_back(mebibytes):
    graph = sorting(4_000_000)
    with ls.LocalCluster(4, worker_memory=mebibytes * MIB, team=4) as cluster:
        pids = pids_of(cluster)
        before = held(pids)
        peak, (value,) = peak_during(cluster, lambda: cluster.submit(graph, {"seed": 1}, workers=4).result(120))
        assert peak - before < 4 * mebibytes + 30
        eventually(lambda: held(pids) - before < 60)
    np.testing.assert_equal(value, ls.run_local(graph, {"seed": 1}))
