"""Stores whose disks are missing, mounted late, replaced, or another cluster's."""

import contextlib
import shutil
import signal

import numpy as np
import psutil
import pytest
from launch_support import API_PORT, admin_login, eventually, http, kill, machines, mounted, run_program, start

import loomsplit as ls

ARRAY = np.arange(20_000.0)


def client_of(machine):
    return ls.connect(**admin_login(machine.folder.parents[1], f"{machine.host}:{API_PORT}"))


def tool(name, machine, *flags):
    return run_program(name, "--config", machine.folder / "node.toml", *flags)


def await_repair(machine):
    done = tool("await-repair", machine, "--timeout", 50)
    assert done.returncode == 0, done.stderr


def health_text(machine):
    url = f"https://{machine.host}:{API_PORT}/v1/health"
    return http("GET", url, timeout=30, verify=machine.folder / "ca.pem").text


def wait_for_word(machine, text):
    eventually(lambda: text in health_text(machine))


def chunks_of(data):
    return sorted(path.name for path in data.glob("store/chunks/*/*"))


def unmount(machine):
    machine.data.rename(machine.folder / "away")


def mount(machine):
    """Under the running machine, if it runs."""
    with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
        machine.send(signal.SIGSTOP)
        eventually(lambda: psutil.Process(machine.process.pid).status() == psutil.STATUS_STOPPED)
    machine.data.rename(machine.folder / "bare")
    (machine.folder / "away").rename(machine.data)
    with contextlib.suppress(ProcessLookupError):
        machine.send(signal.SIGCONT)


@contextlib.contextmanager
def cluster_with_upload(root, coordinators, storage=0):
    with machines(root, coordinators, storage=storage) as group:
        start(*group)
        eventually(group[0].health)
        upload = client_of(group[0]).upload(ARRAY).id
        await_repair(group[0])
        yield group, lambda: np.array_equal(client_of(group[0]).uploaded(upload).read(), ARRAY)


def test_mount_points_alone_confirm_no_write(tmp_path):
    """Two of five coordinators, whose stores are a majority of some chunks' homes."""
    with cluster_with_upload(tmp_path, 5) as (group, is_whole):
        first, late = group[0], group[3:]
        kill(*late)
        for machine in late:
            unmount(machine)
        start(*late)
        wait_for_word(first, "store.accept")
        client = client_of(first)
        uploads = [client.upload(ARRAY + shift) for shift in range(1, 21)]
        assert sum(bool(chunks_of(machine.data)) for machine in late) <= 1
        kill(*late)
        for machine in late:
            mount(machine)
        start(*late)
        await_repair(first)
        assert is_whole() and all(np.array_equal(each.read(), ARRAY + i) for i, each in enumerate(uploads, 1))


def test_the_second_of_two_new_disks_takes_an_operators_word(tmp_path):
    with cluster_with_upload(tmp_path, 1, storage=2) as ((only, *nodes), is_whole):
        kill(*nodes)
        for machine in nodes:
            machine.empty_disk()
        start(*nodes)
        wait_for_word(only, "store.accept")
        (waiting,) = (each for each in nodes if f"{each.host} waits" in health_text(only))
        client_of(only).upload(ARRAY + 1)
        assert "store.accept" in tool("hold-store", only).stderr and not chunks_of(waiting.data)
        (waiting.data / "store.accept").touch()
        await_repair(only)
        assert is_whole() and not (waiting.data / "store.accept").exists()


def test_the_only_store_waits_for_its_disk(tmp_path):
    with cluster_with_upload(tmp_path, 1) as ((only,), is_whole):
        only.kill()
        (only.data / "store").rename(only.folder / "away")
        only.start()
        wait_for_word(only, "store.accept")
        assert not (only.data / "store").exists()
        (only.folder / "away").rename(only.data / "store")
        assert is_whole()


def test_a_store_that_crashes_on_a_bare_mount_point_begins_no_other(tmp_path):
    with cluster_with_upload(tmp_path, 1, storage=2) as ((only, node, _), is_whole):
        (node.data / "store").rename(node.folder / "away")
        wait_for_word(only, f"{node.host} waits")
        for child in node.children():
            child.kill()
        eventually(lambda: node.said("Is the disk mounted?"))
        assert not (node.data / "store").exists()
        (node.folder / "away").rename(node.data / "store")
        await_repair(only)
        assert is_whole()


@pytest.mark.parametrize("labelled", [True, False])
def test_a_new_cluster_leaves_the_store_of_another_alone(tmp_path, labelled):
    with cluster_with_upload(tmp_path, 1, storage=1) as ((only, node), is_whole):
        kill(only, node)
        for machine in (only, node):
            unmount(machine)
            (machine.folder / "node.started").unlink()
        start(only, node)
        eventually(only.health)
        await_repair(only)
        kept = chunks_of(node.folder / "away")
        label = (node.folder / "away/store/LABEL").read_bytes()
        if not labelled:
            (node.folder / "away/store/LABEL").unlink()
        node.kill()
        mount(node)
        node.start()
        wait_for_word(only, "another cluster's data")
        assert "another cluster's data" in tool("await-repair", only, "--timeout", 0).stderr
        assert chunks_of(node.data) == kept

        kill(only, node)
        (node.data / "store/LABEL").write_bytes(label)
        mount(only)
        start(only, node)
        eventually(only.health)
        assert is_whole()


@pytest.mark.parametrize("witness", ["folder", "storage node"])
def test_the_only_coordinator_serves_nothing_from_a_disk_that_was_rolled_back(tmp_path, witness):
    with cluster_with_upload(tmp_path, 1, storage=int(witness == "storage node")) as ((only, *_), is_whole):
        only.copy_disk()
        eventually(only.health)
        client_of(only).upload(ARRAY + 1)
        only.put_old_disk_back()
        if witness == "storage node":
            (only.folder / "node.revision").unlink()
        only.start()
        wait_for_word(only, "lost changes that were acknowledged")
        only.kill()
        assert tool("recover", only).returncode == 0
        only.start()
        eventually(only.health)
        await_repair(only)
        assert is_whole()


def test_a_recovered_coordinator_is_healthy_before_the_storage_nodes_are_started(tmp_path):
    """The steps of a recovery wait for that."""
    with cluster_with_upload(tmp_path, 1, storage=1) as ((only, node), is_whole):
        kill(only, node)
        assert tool("recover", only).returncode == 0
        only.start()
        eventually(lambda: node.host in "".join(only.health()["warnings"]))
        node.start()
        assert is_whole()


@pytest.mark.parametrize("left", ["nothing", "a copy"])
def test_a_machine_waits_for_the_mount_that_its_data_was_under(tmp_path, left):
    with machines(tmp_path, 1, storage=1) as (only, node):
        disk = node.folder / "disk"
        disk.mkdir()
        with mounted(node, node.data, "--bind", disk):
            start(only, node)
            eventually((node.folder / "node.started").exists)
        if left == "a copy":
            shutil.copytree(disk, node.data, dirs_exist_ok=True)
        node.start()
        eventually(lambda: node.said("where none is mounted"))
        assert not node.children()
        node.data.rename(node.folder / "bare")
        with mounted(node, node.data, "--bind", disk):
            await_repair(only)


def test_a_store_without_its_mount_holds_up_only_itself(tmp_path):
    with machines(tmp_path, 3) as (first, second, third):
        disk = third.folder / "disk"
        disk.mkdir()
        with mounted(third, third.data / "store", "--bind", disk):
            start(first, second, third)
            await_repair(first)
            kill(first, second)
        start(first, second, third)
        eventually(lambda: third.host in "".join(first.health()["warnings"]))
        assert not list((third.data / "store").iterdir())
        (third.data / "store.accept").touch()
        await_repair(first)
