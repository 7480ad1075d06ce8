"""Damage to one coordinator's files. `LOOMSPLIT_DAMAGE_SEEDS=1,2,3` tries every harm on every kind of file."""

import contextlib
import ctypes
import itertools
import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import requests
from launch_support import API_PORT, ETCD_PORT, admin_login, encode, eventually, machines, run_program
from operating_support import site_in_use

import loomsplit as ls
from tests.faults.damage import FILES, HARMS, RECORDS, flip_in_records, harm

SEEDS = [int(seed) for seed in os.environ.get("LOOMSPLIT_DAMAGE_SEEDS", "").split(",") if seed]
SNAPSHOT_ENTRIES = 10_000


def records_of(machine, revision=0):
    return machine.etcd("kv/range", key="AA==", range_end="AA==", revision=revision)


def all_hold_the_same(group):
    revision = records_of(group[0])["header"]["revision"]
    copies = [records_of(machine, revision).get("kvs") for machine in group]
    return all(copy == copies[0] for copy in copies)


def assert_heals(site, victim):
    """Meanwhile the victim may fail to answer, but never says anything false."""

    def healed():
        with ls.connect(**{**admin_login(site.root, f"{victim.host}:{API_PORT}"), "token": site.token}) as client:
            with contextlib.suppress(ls.Unavailable):
                assert {each["id"] for each in client.runs()} == site.trips.keys()
                assert np.array_equal(client.uploaded(site.upload).read(), site.array)
                return all_hold_the_same(site.coordinators)

    eventually(healed, seconds=150)


def make_etcd_take_a_snapshot(machine):
    def write(count):
        with requests.Session() as session:
            session.trust_env, session.verify = False, str(machine.folder / "ca.pem")
            session.cert = (machine.folder / "certificate.pem", machine.folder / "key.pem")
            for _ in range(count):
                session.post(f"https://{machine.host}:{ETCD_PORT}/v3/kv/put", json={"key": encode("x")}, timeout=30)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(write, [SNAPSHOT_ENTRIES // 20 + 1] * 20))


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", SEEDS or [0])
def test_damage_to_any_file_heals_by_itself(tmp_path, seed):
    rng = random.Random(seed)
    if SEEDS:
        rounds = [*itertools.product(FILES, HARMS), *(("record", key) for key in RECORDS * 2)]
    else:
        rounds = [(kind, rng.choice(list(HARMS))) for kind in FILES if kind != "snapshot"] + [("record", RECORDS[0])]
    with site_in_use(tmp_path, storage=0) as site:
        if SEEDS:
            make_etcd_take_a_snapshot(site.coordinators[0])
        for kind, how in rounds:
            victim = rng.choice(site.coordinators)
            stopped = rng.choice([[victim], site.coordinators] + ([[]] if SEEDS else []))
            for machine in stopped:
                machine.kill()
            done = flip_in_records(victim.data, how, rng) if kind == "record" else harm(victim.data, kind, how, rng)
            print(f"{victim.host}, with {len(stopped)} stopped: {done}")
            if not stopped:  # What the running processes don't read must not harm their next start.
                assert_heals(site, victim)
                victim.kill()
            for machine in stopped or [victim]:
                machine.start()
            assert_heals(site, victim)
        site.assert_nothing_is_lost()


def hide_uploads(machine):
    database = machine.data / FILES["database"]
    eventually(lambda: b"api/arrays/" in database.read_bytes())
    with open(database, "r+b") as file:
        contents, at = file.read(), 0
        while (at := contents.find(b"api/arrays/", at + 1)) > 0:
            file.seek(at)
            file.write(b"b")


def test_a_record_that_vanishes_from_a_running_member_is_restored(tmp_path):
    with site_in_use(tmp_path, storage=0) as site:
        victim = site.coordinators[0]
        hide_uploads(victim)
        assert_heals(site, victim)
        assert victim.said("this disk is damaged: the record bpi/arrays/")
        site.assert_nothing_is_lost()


def test_the_only_coordinator_notices_a_record_that_vanishes_when_etcd_restarts(tmp_path):
    """Until then, etcd finds the record through the index in its memory."""
    with site_in_use(tmp_path, coordinators=1, storage=0) as site:
        (only,) = site.coordinators
        site.await_repair()
        hide_uploads(only)
        for child in only.children():
            if child.name() == "etcd" or "store" in child.cmdline():  # The store's return starts a pass.
                child.kill()
        log = only.data / "logs/coordinator.log"
        eventually(lambda: "nothing is collected: the record bpi/arrays/" in log.read_text())


def test_the_only_coordinator_names_a_damaged_record_and_collects_nothing(tmp_path):
    with site_in_use(tmp_path, coordinators=1, storage=0) as site:
        (only,) = site.coordinators
        site.stop()
        database = only.data / FILES["database"]
        database.write_bytes(database.read_bytes().replace(b"api/arrays/", b"bpi/arrays/"))
        site.start()
        log = only.data / "logs/coordinator.log"
        eventually(lambda: "nothing is collected: the record bpi/arrays/" in log.read_text())
        site.stop()

        recover = ["recover", "--config", only.folder / "node.toml"]
        assert "1 records are damaged: bpi/arrays/" in run_program(*recover).stderr
        assert "Dropped the damaged record bpi/arrays/" in run_program(*recover, "--drop-damaged").stdout
        site.start()
        assert all(site.user().run(run).result() for run in site.trips)


def is_cached(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        resident, address = ctypes.c_ubyte(), ctypes.addressof(ctypes.c_char.from_buffer(pages))
        assert ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(1), ctypes.byref(resident)) == 0
        return bool(resident.value & 1)


@pytest.mark.parametrize("coordinators", [1, 3])
def test_etcd_restarts_on_what_the_disk_has_and_not_the_cache(tmp_path, coordinators):
    """A failed sync leaves pages in the cache that the disk lacks."""
    with open(tmp_path / "trial", "wb", buffering=0) as trial:
        trial.write(bytes(mmap.PAGESIZE))
        os.fsync(trial.fileno())
        os.posix_fadvise(trial.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if is_cached(tmp_path / "trial"):
        pytest.skip("this file system has nothing but its cache")
    with machines(tmp_path, coordinators) as group:
        for machine in group:
            machine.start()
        group[0].put("first")
        unread = group[0].data / "etcd/data/member/unread"
        unread.write_bytes(bytes(mmap.PAGESIZE))
        next(child for child in group[0].children() if child.name() == "etcd").kill()
        eventually(lambda: not is_cached(unread), seconds=20)
        assert group[0].has("first")
