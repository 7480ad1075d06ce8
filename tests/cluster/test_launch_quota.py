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
def wrapper(tmp_path_factory, monkeypatch):
    """Gives etcd a small quota. A shielded start is noted in `shielded`, and stands if it can remove `hold`."""
    folder = tmp_path_factory.mktemp("bin")
    (folder / "etcd").write_text(f"""#!/bin/sh
case "$*" in *{SHIELD}*)
  echo "$*" >> {folder}/shielded
  rm {folder}/hold 2> /dev/null && kill -STOP $$
esac
exec {shutil.which("etcd")} "$@" --quota-backend-bytes={QUOTA}
""")
    (folder / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")
    return folder


def fill_with_history(machine):
    machine.put("first")
    while True:
        try:
            if "NOSPACE" in str(machine.etcd("maintenance/status")):
                return
            machine.etcd("kv/put", key=encode("changing"), value=encode("{" * (MIB // 2)))
        except requests.Timeout:
            continue
        except requests.HTTPError:
            return
        except requests.ConnectionError:
            eventually(lambda: machine.said("restarting it to defragment"), 10)  # Or else it has crashed.
            return


def fill_nearly(machine):
    """One large write raises the alarm, and small ones would still fit."""
    machine.put("first")
    for _ in range(36):
        # How much room the writes take depends on their timing.
        if int(eventually(lambda: machine.etcd("maintenance/status"))["dbSize"]) >= QUOTA * 3 / 4:
            break
        eventually(lambda: machine.etcd("kv/put", key=encode("changing"), value=encode("{" * (MIB // 2))))
    member = machine.member_id()
    eventually(lambda: machine.etcd("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=member))


def file_bytes(machine):
    return (machine.data / "etcd/data/member/snap/db").stat().st_size


def is_shielded(machine):
    return any(map(has_shield, machine.children()))


def has_shield(process):
    with contextlib.suppress(psutil.Error):
        return SHIELD in process.cmdline()


def is_stopped(process):
    with contextlib.suppress(psutil.Error):
        return process.status() == psutil.STATUS_STOPPED


@pytest.mark.parametrize("away, fill", [(0, fill_with_history), (1, fill_with_history), (0, fill_nearly)])
def test_members_defragment_one_at_a_time_where_no_snapshot_reaches_them(tmp_path, wrapper, away, fill):
    def all_have_shrunk():
        now = {machine for machine in group if is_shielded(machine)}
        assert sum(bool(is_shielded(machine)) for machine in now) <= 1
        return all(file_bytes(machine) < QUOTA / 2 for machine in group) and not now

    with machines(tmp_path, 3) as everyone:
        start(*everyone)
        eventually(everyone[0].health)
        group = everyone[away:]
        if away:
            everyone[0].kill()
        fill(group[0])
        eventually(lambda: all(file_bytes(machine) > QUOTA / 2 for machine in group))
        eventually(all_have_shrunk, 150)
        starts = (wrapper / "shielded").read_text()
        assert [machine for machine in everyone if str(machine.data) in starts] == group
        for machine in group:
            machine.put("afterwards")
            assert machine.has("first")
            socket.create_connection((machine.host, PEER_PORT)).close()


def test_a_member_that_loses_its_turn_defragments_later_though_the_alarm_is_gone(tmp_path, wrapper):
    def has_seen_the_alarm(machine):
        return is_shielded(machine) or "NOSPACE" in str(machine.etcd("maintenance/status"))

    def held():
        children = (child for machine in group for child in machine.children())
        return [child for child in children if has_shield(child) and is_stopped(child)]

    (wrapper / "hold").touch()
    with machines(tmp_path, 3) as group:
        start(*group)
        eventually(group[0].health)
        fill_nearly(group[0])
        eventually(lambda: all(map(has_seen_the_alarm, group)))
        (etcd,) = eventually(held, 150)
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
