"""Equal bytes get the same verdict by every route, and a key's repeat gives its run."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr
from launch_support import eventually, http, paused, processes

import loomsplit as ls
from loomsplit._cluster import transfers

MIB = 1 << 20
ONES = ls.trace(lambda k: {"u": ls.ones(10) * k}, k=1.0)


def user_with_quota(cluster, name, mebibytes):
    cluster.set_limits(name, max_bytes=mebibytes * MIB)
    return ls.connect(cluster.url, user=name)


def noise(mebibytes):
    return np.random.default_rng().random(mebibytes * MIB // 8)


def endless(x):
    return ls.fori_loop(0, 2**60, lambda _, y: ls.sin(y) + 0.5, x.sum())


def large_chunks(cluster):
    return [file for file in cluster.dir.glob("**/chunks/*/*") if file.is_file() and file.stat().st_size >= MIB]


def routes(cluster, client, user, x, path):
    np.save(path, x)
    graph, name = ls.trace(endless, x=x), {"Loomsplit-User": user}

    def send_ahead():
        headers = name | {"Content-Type": "application/octet-stream"}
        for part in np.split(x, range(MIB // 2, x.size, MIB // 2)):
            assert http("POST", f"{cluster.url}/v1/chunks", 60, data=part.tobytes(), headers=headers).ok

    return [
        lambda: client.upload(x),
        lambda: client.submit(graph, {"x": x}),
        lambda: client.upload(zarr.array(x)),
        lambda: client.submit(graph, {"x": ls.file(path, copy=True)}),
        lambda: send_ahead() or client.upload(x),
        lambda: send_ahead() or client.submit(graph, {"x": x}),
    ]


def test_every_route_takes_held_bytes_and_refuses_new_ones(tmp_path):
    with ls.LocalCluster(workers=1) as cluster:
        ada, held = user_with_quota(cluster, "ada", 10), noise(6)
        ada.upload(held)
        eventually(lambda: ada.limits("ada")["stored_bytes"] >= held.nbytes, 120, pause=0.2)
        for route in routes(cluster, ada, "ada", noise(6), tmp_path / "new.npy"):
            with pytest.raises(ls.Refused, match="has 6.0 MiB before these 6.0 MiB"):
                route()
        for route in routes(cluster, ada, "ada", held, tmp_path / "held.npy"):
            assert route().id


def test_held_bytes_that_were_never_sent_can_be_uploaded(cluster):
    ada = user_with_quota(cluster, "computing", 10)
    x = ada.submit(ls.trace(lambda k: ls.arange(6 * MIB // 8) * k, k=0.0), {"k": 0.3}).result()
    eventually(lambda: ada.limits("computing")["stored_bytes"] >= x.nbytes, 120, pause=0.2)
    assert np.array_equal(ada.upload(x).read(), x)


@pytest.mark.parametrize("copies", [False, True])
def test_a_stream_or_a_copy_ends_soon_after_the_quota_is_full(tmp_path, copies):
    np.save(tmp_path / "x.npy", np.arange(256 * MIB // 8))
    x = ls.file(tmp_path / "x.npy", copy=copies)
    with ls.LocalCluster(workers=1) as cluster:
        ada = user_with_quota(cluster, "ada", 40)
        with pytest.raises(ls.Refused, match="may keep 40"):
            ada.submit(ls.trace(lambda x: x.sum(), x=x), {"x": x}) if copies else ada.upload(x)
        assert 4 * len(large_chunks(cluster)) <= 128


def test_a_stalled_stream_goes_on_asking_the_cluster_to_hold_its_start(cluster, monkeypatch):
    def holds():
        lines = http("GET", f"{cluster.url}/metrics", 60).text.splitlines()
        return sum(float(line.split()[-1]) for line in lines if "/v1/chunks/hold" in line and '"200"' in line)

    class Stalling(dict):
        def __getitem__(self, name):
            if name == "4":  # The first block has been sent.
                before = holds()
                eventually(lambda: holds() >= before + 3)
            return super().__getitem__(name)

    monkeypatch.setattr(transfers, "_HOLD_EVERY_SECONDS", 0.1)
    zarr.array(x := noise(40), chunks=MIB, store=(chunks := {}))
    assert np.array_equal(cluster.upload(zarr.open_array(Stalling(chunks), "r")).read(), x) and holds() >= 3


def test_a_copy_that_is_far_beyond_the_quota_is_refused_unread(cluster, tmp_path):
    zarr.open(str(tmp_path / "u.zarr"), "w", shape=(1 << 37,), chunks=1 << 20, dtype="f8")
    u = ls.file(tmp_path / "u.zarr", copy=True)
    with pytest.raises(ls.Refused, match="has 1048576 MiB"):
        cluster.submit(ls.trace(lambda u: u.sum(), u=u), {"u": u})


def test_a_key_gives_its_run_though_its_inputs_no_longer_fit(tmp_path):
    np.save(tmp_path / "x.npy", x := noise(40))
    graph, file = ls.trace(lambda x: x.sum(), x=x), ls.file(tmp_path / "x.npy", copy=True)
    with ls.LocalCluster(workers=1) as cluster:
        ada = ls.connect(cluster.url, user="ada")
        (first := ada.submit(graph, {"x": file}, key="once")).wait()
        cluster.set_limits("ada", max_bytes=MIB)
        assert ada.submit(graph, {"x": file}, key="once").id == first.id
        assert ada.submit(graph, {"x": x}, key="once").id == first.id  # She has never sent these.
        with pytest.raises(ls.Refused, match="belongs to run"):
            ada.submit(graph, {"x": x + 1}, key="once")
        with pytest.raises(ls.Refused, match="may keep"):
            ada.submit(graph, {"x": x}, key="twice")


def test_the_key_decides_before_an_output_that_was_taken_meanwhile(tmp_path):
    # The late request finds that the key has no run, and then waits for the workers.
    with ls.LocalCluster(workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.submit(ONES, {"k": 1.0}).wait()
        with paused(processes(cluster, "worker")):
            late = pool.submit(cluster.submit, ONES, {"k": 1.0}, key="job", outputs={"u": tmp_path / "u.npy"})
            time.sleep(1)
            first = ls.connect(cluster.url).submit(ONES, {"k": 1.0}, key="job")
            np.save(tmp_path / "u.npy", 0)
        with pytest.raises(ls.Refused, match=f"belongs to run {first.id}"):
            late.result()


def test_saved_values_that_wait_for_an_earlier_loop_stay_counted():
    def program(x):
        with ls.device(0):
            ls.save("u", one := endless(x))
        with ls.device(1):
            return one, ls.fori_loop(0, 8, lambda i, y: ls.save("u", ls.arange(MIB // 8) * y + i) or y, x, name="later")

    with ls.LocalCluster(workers=2, team=1) as cluster:
        ada, bob = (ls.connect(cluster.url, user=name) for name in ("ada", "bob"))
        run = ada.submit(ls.trace(program, x=0.0), {"x": 0.3}, workers=2, checkpoint_every=0)
        eventually(lambda: ada.limits("ada")["stored_bytes"] >= 8 * MIB)
        bob.upload(noise(1))
        eventually(lambda: bob.limits("bob")["stored_bytes"], 120, pause=0.2)  # So there has been a new count.
        assert ada.limits("ada")["stored_bytes"] >= 8 * MIB and not run.saved("u")


@pytest.mark.parametrize("wrong", ["output", "input"])
def test_a_long_sweep_submits_nothing_if_a_late_case_is_wrong(cluster, tmp_path, wrong):
    client, cases = ls.connect(cluster.url, user=wrong), [{"k": 1.0}] * 130
    np.save(tmp_path / "120.npy", 1.0)
    if wrong == "input":
        cases[120] = {"k": ls.file(tmp_path / "120.npy")}
        (tmp_path / "120.npy").unlink()
    with pytest.raises((ls.Invalid, ls.NotFound), match="120"):
        client.sweep(ONES, cases, outputs={"u": f"{tmp_path}/{{}}.npy"} if wrong == "output" else None)
    assert not client.runs()


def test_limits_that_are_set_ahead_are_kept_and_a_last_holders_are_not(secure):
    admin = ls.connect(**secure.admin)
    admin.add_user("guest")
    admin.remove_user("guest")
    admin.set_limits("guest", max_workers=2)
    admin.add_user("guest")
    assert admin.limits("guest")["max_workers"] == 2
    admin.remove_user("guest")
    admin.add_user("guest")
    assert admin.limits("guest")["max_workers"] is None
