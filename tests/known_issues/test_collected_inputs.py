"""A store that is short of room collects within a minute what it would otherwise keep for an hour or two days."""

import os
import shutil
import time

import numpy as np
import zarr
from issue_support import Network, heavy_promise, reach

import loomsplit as ls


def leave_little_room(cluster):
    for machine in cluster.coordinators:
        machine.resize_disk(1500 << 20)
        with open(machine.disk / "filling", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(machine.disk).free - (270 << 20))


def with_a_quota(tmp_path, mebibytes):
    ada = (cluster := Network(tmp_path, [1])).user("ada")
    cluster.admin.set_limits("ada", max_bytes=mebibytes << 20)
    return cluster, ada


@heavy_promise(300)
def test_held_upload_cannot_be_extended(tmp_path):
    (cluster, ada), x = with_a_quota(tmp_path, 40), np.random.rand(3 << 20)
    upload = ada.upload(x, keep_for=600)
    leave_little_room(cluster)
    for machine in cluster.coordinators:
        machine.kill()
        machine.start()
        reach(cluster.is_whole)
    time.sleep(75)
    assert ada.upload(x).id == upload.id


@heavy_promise(200)
def test_key_retry_refused_once_inputs_are_collected(tmp_path):
    (cluster, ada), x = with_a_quota(tmp_path, 12), np.random.rand(1 << 20)
    graph = ls.trace(lambda x: (x + 1, x + 2), x=x)
    (job := ada.submit(graph, {"x": x}, key="study")).wait()
    leave_little_room(cluster)
    time.sleep(30)
    assert ada.submit(graph, {"x": x}, key="study").id == job.id


@heavy_promise(200)
def test_long_streamed_upload_loses_its_start(tmp_path):
    class Stalling(dict):
        def __getitem__(self, name):
            time.sleep(75 if name == "4" else 0)
            return super().__getitem__(name)

    leave_little_room(cluster := Network(tmp_path, []))
    zarr.array(np.random.rand(5 << 20), chunks=1 << 20, store=(chunks := {}))
    assert cluster.admin.upload(zarr.open_array(Stalling(chunks), "r")).id
