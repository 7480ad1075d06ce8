"""A shared folder or an S3 server as the home of large data."""

import contextlib
import functools
import itertools
import os
import re
import secrets
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from launch_support import PROGRAM, eventually, kill, machines, start
from s3_support import FaultyEndpoint
from site_support import SiteBucket, SiteFolder
from test_launch_stores import await_repair, client_of, health_text, tool, wait_for_word

import loomsplit as ls

SIZE = 3 << 19


def array(seed):
    return np.random.default_rng(seed).uniform(0.1, 0.9, SIZE)


@functools.cache
def graph():
    def program(x, trips):
        ls.save("half", x / 2)
        return {"x": ls.fori_loop(0, trips, lambda _, x: 3.97 * x * (1 - x), x, name="steps")}

    return ls.trace(program, x=array(0), trips=0)


def submit(client, seed, trips=3, **options):
    return client.submit(graph(), {"x": array(seed), "trips": trips}, workers=2, **options)


def is_right(run, seed):
    expected = ls.run_local(graph(), {"x": array(seed), "trips": 3})["x"]
    return np.array_equal(run.result(120)["x"], expected)


def bytes_on(machine):
    total = 0
    for path in machine.data.glob("store/chunks/*/*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def start_with(site, coordinator, *others):
    site.configure(coordinator.folder / "node.toml")
    start(coordinator, *others)
    eventually(site.is_labelled)
    eventually(lambda: coordinator.health()["workers"] == 2)
    return client_of(coordinator)


def assert_nothing_leaks(site, client, group, *more):
    files = [path for each in group for path in (*each.data.glob("logs/*"), each.data / "running.toml")]
    text = "".join([*(path.read_text() for path in files), client.metrics(), str(client.runs()), *more])
    assert not [secret for secret in site.secrets + [name[-32:] for name in site.objects()] if secret in text]


@pytest.fixture(params=["folder", "bucket"])
def site(request, tmp_path):
    if request.param == "folder":
        return SiteFolder(tmp_path / "site")
    return SiteBucket(request.getfixturevalue("s3_server"))


@pytest.fixture
def group(tmp_path):
    with machines(tmp_path / "cluster", 1, workers=1) as everyone:
        yield everyone


def test_it_can_be_turned_on_with_data_in_place_and_then_takes_all_large_data(site, group):
    coordinator, _ = group
    start(*group)
    eventually(coordinator.health)
    earlier = submit(client_of(coordinator), 1)
    assert is_right(earlier, 1)
    kill(*group)
    before, client = bytes_on(coordinator), start_with(site, *group)

    assert is_right(client.run(earlier.id), 1)
    upload = client.upload(array(2))
    assert site.stored_bytes() == 8 * SIZE
    run = client.submit(graph(), {"x": upload, "trips": 3}, workers=2)
    assert is_right(run, 2) and np.array_equal(run.saved("half")[0], array(2) / 2)
    assert site.stored_bytes() >= 3 * 8 * SIZE

    lasting, endless = set(site.objects()), submit(client, 2, trips=2**50)
    eventually(lambda: any(loop["iterations"] for loop in endless.status()["loops"].values()))
    endless.cancel()
    endless.wait(120)
    assert endless.state("steps").iteration
    assert set(site.objects()) > lasting and bytes_on(coordinator) < before + SIZE
    await_repair(coordinator)
    assert not coordinator.health()["warnings"]
    assert_nothing_leaks(site, client, group)


def test_a_backup_is_restored_to_another_location(tmp_path, group):
    coordinator, site = group[0], SiteFolder(tmp_path / "site")
    run = submit(start_with(site, *group), 1)
    assert is_right(run, 1) and tool("hold-store", coordinator).returncode == 0
    kill(*group)
    shutil.move(site.location, tmp_path / "backup")
    config = coordinator.folder / "node.toml"
    config.write_text(config.read_text().replace(f'"{site.location}"', f'"{tmp_path}/new"'))
    (tmp_path / "new").mkdir()
    assert tool("recover", coordinator).returncode == 0
    start(*group)
    wait_for_word(coordinator, "Is it mounted")
    eventually(lambda: "Is it mounted" in tool("await-repair", coordinator, "--timeout", 0).stderr)

    shutil.copytree(tmp_path / "backup", tmp_path / "new", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*-*-*"))
    eventually(lambda: "no copy left" in tool("await-repair", coordinator).stderr)
    shutil.copytree(tmp_path / "backup", tmp_path / "new", dirs_exist_ok=True)
    await_repair(coordinator)
    assert is_right(client_of(coordinator).run(run.id), 1)


def test_await_repair_does_not_vouch_for_data_in_a_store_whose_section_was_removed(tmp_path, group):
    coordinator, config = group[0], group[0].folder / "node.toml"
    without = config.read_text()
    client = start_with(SiteFolder(tmp_path / "site"), *group)
    client.upload(array(1))
    await_repair(coordinator)
    kill(*group)
    config.write_text(without)
    start(*group)
    wait_for_word(coordinator, "has no [site_store]")
    eventually(lambda: "has no [site_store]" in tool("await-repair", coordinator, "--timeout", 0).stderr)


def test_throttling_and_lost_replies_cost_only_time_and_garbage_goes_from_every_page(s3_server, group):
    turns, faults = itertools.count(), {0: (503, "SlowDown"), 2: "drop the reply", 5: (500, "InternalError"), 7: "drop"}
    with FaultyEndpoint(s3_server, lambda _: faults.get(next(turns) % 16)) as relay:
        site = SiteBucket(s3_server, relay.endpoint)
        client = start_with(site, *group)
        run = submit(client, 1)
        assert is_right(run, 1)
        needed = set(site.objects())
        folder = min(needed).rsplit("/", 2)[0]
        digests = [secrets.token_hex(32) for _ in range(1100)]
        garbage = {f"{folder}/{digest[:2]}/{digest}-300000-{secrets.token_hex(16)}" for digest in digests}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(s3_server.put, garbage))
        eventually(lambda: await_repair(group[0]) or not garbage & set(site.objects()), 120)
        assert is_right(client.run(run.id), 1) and site.stored_bytes() >= 3 * 8 * SIZE


def test_in_an_outage_new_data_goes_to_the_nodes_and_a_run_that_needs_old_data_waits(s3_server, group):
    with FaultyEndpoint(s3_server) as relay:
        site = SiteBucket(s3_server, relay.endpoint)
        client = start_with(site, *group)
        upload = client.upload(array(1))
        relay.fault = lambda _: (403, "AccessDenied")
        wait_for_word(group[0], "AccessDenied")
        waiting = client.submit(graph(), {"x": upload, "trips": 3}, workers=2)
        eventually(lambda: "the store is unavailable" in str(waiting.status()))
        attempts = waiting.status()["attempts"]
        assert is_right(submit(client, 2), 2)
        assert waiting.status()["attempts"] == attempts
        assert_nothing_leaks(site, client, group, health_text(group[0]), str(waiting.status()))
        relay.fault = lambda _: None
        assert is_right(waiting, 1)


def test_an_object_that_the_server_cannot_read_is_named_and_confirms_no_upload(s3_server, group):
    with FaultyEndpoint(s3_server) as relay:
        site = SiteBucket(s3_server, relay.endpoint)
        client = start_with(site, *group)
        upload = client.upload(array(1))
        rotten = site.objects()[0][-32:]

        def fail_its_reads(request):
            if rotten in request.path and request.headers["range"] not in (None, "bytes=0-0"):
                return 403, "InvalidObjectState"

        relay.fault = fail_its_reads
        assert upload.id in tool("await-repair", group[0], "--timeout", 50).stderr
        assert np.array_equal(client.upload(array(1)).read(), array(1))


def test_copies_of_users_files_go_there_but_no_reference_leads_into_it(site, tmp_path, group):
    config = group[0].folder / "node.toml"
    if isinstance(site, SiteBucket):
        config.write_text(f's3 = "site.toml"\n{config.read_text()}')
    client, scheme = start_with(site, *group), "s3://" if isinstance(site, SiteBucket) else ""
    client.set_folders("admin", write=[tmp_path, os.path.dirname(str(site.location).rstrip("/"))])
    np.save(tmp_path / "x.npy", array(1))
    inputs = {"x": ls.file(tmp_path / "x.npy", copy=True), "trips": 3}
    assert is_right(client.submit(graph(), inputs), 1) and bytes_on(group[0]) < SIZE
    with pytest.raises(ls.Denied, match="cluster's own"):
        client.submit(graph(), inputs, outputs={"x": f"{scheme}{site.objects()[0]}.npy"}).result(120)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can take another account")
def test_workers_of_another_account_can_use_the_folder_but_not_list_it(tmp_path, group):
    site, workers = SiteFolder(tmp_path / "site"), 54321
    os.chown(site.location, 0, workers)
    site.location.chmod(0o2770)
    start_with(site, *group).upload(array(1))
    name = os.path.relpath(site.objects()[0], site.location)

    def may(*command):
        options = {"user": workers, "group": workers, "extra_groups": [], "cwd": site.location, "capture_output": True}
        return subprocess.run(command, **options).returncode == 0

    assert may("cat", name) and may("touch", f"{name}.new")
    assert not may("ls", os.path.dirname(name)) and not may("rm", "-f", name)


def test_a_folder_that_other_machines_workers_reach_takes_data_only_if_they_are_trusted(tmp_path, group):
    (coordinator, workers), site, elsewhere = group, SiteFolder(tmp_path / "site"), tmp_path / "elsewhere"
    (tmp_path / "boot").write_text("another machine")
    elsewhere.write_text(f"""#!/bin/sh
exec unshare -m sh -c 'mount --bind {tmp_path}/boot /proc/sys/kernel/random/boot_id && exec "$@"' sh {PROGRAM} "$@"
""")
    elsewhere.chmod(0o700)
    if subprocess.run([elsewhere, "--help"], capture_output=True).returncode != 0:
        pytest.skip("this user can't mount")
    workers.start(elsewhere)
    client = start_with(site, coordinator)
    assert is_right(submit(client, 1), 1)
    wait_for_word(coordinator, "trusted_workers")
    before = set(site.objects())
    assert is_right(submit(client, 2), 2) and set(site.objects()) <= before

    coordinator.stop()
    site.reword(coordinator.folder / "node.toml", "trusted_workers = true")
    coordinator.start()
    eventually(lambda: coordinator.health()["workers"] == 2)
    assert is_right(submit(client, 3), 3) and set(site.objects()) - before


def test_a_folder_is_not_taken_into_use_without_a_word_on_the_workers(tmp_path, group):
    coordinator, site = group[0], SiteFolder(tmp_path / "site", word="")
    start(*group)
    eventually(lambda: (coordinator.folder / "node.started").exists())
    coordinator.stop()
    site.configure(coordinator.folder / "node.toml")
    coordinator.start()
    wait_for_word(coordinator, "trusted_workers")
    assert is_right(submit(client_of(coordinator), 1), 1) and not site.names()


def test_a_folder_that_was_used_without_that_word_is_read_and_takes_nothing_new(tmp_path, group):
    """LOOMSPLIT_OLD_BIN may name the program of a release that needed none."""
    coordinator, config, old = group[0], group[0].folder / "node.toml", os.environ.get("LOOMSPLIT_OLD_BIN")
    site = SiteFolder(tmp_path / "site", word="" if old else "trusted_workers = true")
    site.configure(config)
    for machine in group:
        machine.start(old or PROGRAM)
    eventually(lambda: site.is_labelled() and (coordinator.health() or {}).get("workers") == 2)
    client = client_of(coordinator)
    earlier, before = client.upload(array(0)), set(site.objects())
    site.reword(config, "")
    for machine in group:
        machine.stop(), machine.start()
    wait_for_word(coordinator, "trusted_workers")
    assert np.array_equal(earlier.read(), array(0)) and bytes_on(coordinator) < SIZE
    assert is_right(submit(client, 1), 1) and set(site.objects()) == before

    site.reword(config, "trusted_workers = true")
    coordinator.stop(), coordinator.start()
    eventually(lambda: (health := coordinator.health()) and health["workers"] == 2 and not health["warnings"])
    assert is_right(submit(client, 2), 2) and set(site.objects()) - before


def test_a_recovery_that_drops_the_list_of_stores_keeps_the_sites_data(tmp_path, group):
    coordinator = group[0]
    upload = start_with(SiteFolder(tmp_path / "site"), *group).upload(array(1))
    coordinator.stop()
    database = coordinator.data / "etcd/data/member/snap/db"
    data = bytearray(database.read_bytes())
    for found in re.finditer(rb"stores/roster\x10.{1,16}?\xffLS1", bytes(data), re.S):
        data[found.end() + 12] ^= 1
    database.write_bytes(data)
    assert "stores/roster" in tool("recover", coordinator, "--drop-damaged").stdout
    coordinator.start()
    eventually(lambda: "lack the cluster's id" in (coordinator.data / "logs/coordinator.log").read_text())
    (coordinator.data / "store.accept").touch()
    await_repair(coordinator)
    assert np.array_equal(client_of(coordinator).uploaded(upload.id).read(), array(1))


@pytest.mark.parametrize("lines, cause", [
    ('location = "/data"', "durable = true"),
    ('location = "/data"\ndurable = true', "trusted_workers"),
    ('location = "data"\ndurable = true', "absolute path"),
    ('location = "s3://bucket"\ndurable = true', "needs `s3`"),
    ('location = "s3://bucket"\ndurable = true\ns3 = "absent.toml"', "absent.toml"),
])
def test_a_wrong_section_is_refused_at_the_start(group, lines, cause):
    with open(group[0].folder / "node.toml", "a") as file:
        file.write(f"[site_store]\n{lines}\n")
    done = tool("node", group[0])
    assert done.returncode != 0 and cause in done.stderr


def test_it_is_turned_on_by_restarting_in_turn_and_holds_nothing_until_all_nodes_have_it(tmp_path):
    site = SiteFolder(tmp_path / "site")
    with machines(tmp_path / "cluster", 1, storage=2) as group:
        coordinator = group[0]
        start(*group)
        eventually(coordinator.health)
        uploads = []
        for machine in group:
            uploads.append(client_of(coordinator).upload(array(len(uploads))))
            if machine is not coordinator:
                wait_for_word(coordinator, f"isn't used until {machine.host}")
            assert not site.names()
            site.configure(machine.folder / "node.toml")
            machine.stop(), machine.start()
            await_repair(coordinator)
        eventually(site.is_labelled)
        eventually(lambda: not coordinator.health()["warnings"], 120)
        uploads.append(client_of(coordinator).upload(array(len(uploads))))
        assert site.stored_bytes() == 8 * SIZE
        assert all(np.array_equal(upload.read(), array(seed)) for seed, upload in enumerate(uploads))
