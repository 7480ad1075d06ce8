"""etcd at its quota."""

import contextlib
import os
import shutil
import socket

import psutil
import pytest
import requests
from launch_support import encode, eventually, machines, mounted, start

MIB = 1 << 20
QUOTA = 24 * MIB
PEER_PORT = 7075
SHIELD = "--listen-peer-urls=https://127.0.0.1:0"


@pytest.fixture(autouse=True)
def small_quota(tmp_path_factory, monkeypatch):
    etcd = tmp_path_factory.mktemp("bin") / "etcd"
    etcd.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={QUOTA}\n')
    etcd.chmod(0o700)
    monkeypatch.setenv("PATH", f"{etcd.parent}:{os.environ['PATH']}")


def fill_with_history(machine):
    machine.put("first")
    with contextlib.suppress(requests.HTTPError):
        while "NOSPACE" not in str(machine.etcd("maintenance/status")):
            with contextlib.suppress(requests.Timeout):
                machine.etcd("kv/put", key=encode("changing"), value=encode("{" * (MIB // 2)))


def fill_nearly(machine):
    """One large write raises the alarm, and small ones would still fit."""
    machine.put("first")
    for _ in range(36):
        eventually(lambda: machine.etcd("kv/put", key=encode("changing"), value=encode("{" * (MIB // 2))))
    machine.etcd("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=machine.member_id())


def file_bytes(machine):
    return (machine.data / "etcd/data/member/snap/db").stat().st_size


def is_shielded(machine):
    with contextlib.suppress(psutil.Error):
        return any(SHIELD in child.cmdline() for child in machine.children())


@pytest.mark.parametrize("away, fill", [(0, fill_with_history), (1, fill_with_history), (0, fill_nearly)])
def test_members_defragment_one_at_a_time_where_no_snapshot_reaches_them(tmp_path, away, fill):
    def all_have_shrunk():
        now = {machine for machine in group if is_shielded(machine)}
        assert sum(bool(is_shielded(machine)) for machine in now) <= 1
        shielded.update(now)
        return all(file_bytes(machine) < QUOTA / 2 for machine in group) and not now

    with machines(tmp_path, 3) as everyone:
        start(*everyone)
        eventually(everyone[0].health)
        group, shielded = everyone[away:], set()
        if away:
            everyone[0].kill()
        fill(group[0])
        eventually(lambda: all(file_bytes(machine) > QUOTA / 2 for machine in group))
        eventually(all_have_shrunk, 150)
        assert shielded == set(group)
        for machine in group:
            machine.put("afterwards")
            assert machine.has("first")
            socket.create_connection((machine.host, PEER_PORT)).close()


def test_a_member_that_loses_its_turn_defragments_later_though_the_alarm_is_gone(tmp_path):
    with machines(tmp_path, 3) as group:
        start(*group)
        eventually(group[0].health)
        fill_nearly(group[0])
        eventually(lambda: all("NOSPACE" in str(machine.etcd("maintenance/status")) for machine in group))
        shielded = eventually(lambda: next(filter(is_shielded, group), None), 150, pause=0.005)
        (etcd,) = (child for child in shielded.children() if SHIELD in child.cmdline())
        etcd.kill()
        eventually(lambda: all(file_bytes(machine) < QUOTA / 2 for machine in group), 150)


def test_a_member_defragments_only_once_its_disk_has_room_for_the_copy(tmp_path):
    with machines(tmp_path, 1) as (only,), mounted(only, only.data, "-t", "tmpfs", "-o", "size=500m,mode=700", "disk"):
        only.start()
        eventually(only.health)
        (only.data / "filler").write_bytes(bytes(shutil.disk_usage(only.data).free - 100 * MIB))
        fill_with_history(only)
        eventually(lambda: "defragmenting needs" in (only.data / "logs/coordinator.log").read_text())
        assert file_bytes(only) > QUOTA / 2
        (only.data / "filler").unlink()
        eventually(lambda: file_bytes(only) < QUOTA / 2)
        only.put("afterwards")
        assert file_bytes(only) < QUOTA / 2 and only.has("first")
