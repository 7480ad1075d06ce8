"""A proxy's cache gives the same damaged answer again and again, over `http`."""

import itertools
import os

import numpy as np
import pytest
import zarr
from launch_support import API_PORT, PROGRAM, admin_login, eventually, machines, run_program
from s3_support import FaultyEndpoint

import loomsplit as ls

X = np.arange(1 << 21, dtype=np.float64)
DOUBLE = ls.trace(lambda x: 2 * x, x=X)


def damaging(number, times):
    """A relay's fault, which makes that number 0 in the first so many answers that have it."""
    sound, turns = np.float64(number).tobytes(), itertools.count()

    def answer(request, status, headers, body):
        is_hit = sound in body and next(turns) < times
        type(request).answer(request, status, headers, body.replace(sound, bytes(8)) if is_hit else body)

    def fault(request):
        request.answer = lambda *reply: answer(request, *reply)

    return fault


def double_through(fault, s3_server, path):
    url = s3_server.copy_in(path, s3_server.make_bucket())
    with FaultyEndpoint(s3_server, fault) as endpoint:
        with ls.LocalCluster(1, s3=s3_server.write_account(path.with_name("s3.toml"), endpoint.endpoint)) as cluster:
            return cluster.submit(DOUBLE, {"x": cluster.file(url, copy=True)}).result()


def test_a_chunk_of_a_zarr_store_must_match_its_etag(s3_server, tmp_path):
    zarr.save_array(tmp_path / "x.zarr", X, chunks=1 << 18, compressor=None)
    assert np.array_equal(double_through(damaging(X[-9], times=5), s3_server, tmp_path / "x.zarr"), 2 * X)


def test_no_damaged_piece_gets_into_an_output(s3_server, tmp_path):
    url, graph = f"s3://{s3_server.make_bucket()}/u.npy", ls.trace(lambda x: {"u": x[:, None] + x}, x=X[:2100])
    with FaultyEndpoint(s3_server, damaging(7, times=np.inf)) as endpoint:
        account = s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)
        with ls.LocalCluster(3, team=1, s3=account) as cluster:  # One team would read no pieces back.
            with pytest.raises(ls.RunFailed, match="parts of it were removed or changed"):
                cluster.submit(graph, {"x": np.full(2100, 3.5)}, outputs={"u": url}, workers=3).result()
    assert s3_server.load(url) is None


def as_if_remote(endpoint):
    """It still leads to loopback, but isn't spelt so that Loomsplit knows."""
    return endpoint.replace("127.0.0.1", "127.1")


@pytest.fixture
def url(s3_server, tmp_path):
    np.save(tmp_path / "x.npy", X)
    return s3_server.copy_in(tmp_path / "x.npy", s3_server.make_bucket())


def test_equal_damage_in_every_answer_gives_no_wrong_value(s3_server, url, tmp_path):
    with FaultyEndpoint(s3_server, damaging(X[-9], times=np.inf)) as endpoint:
        account = s3_server.write_account(tmp_path / "s3.toml", s3_server.endpoint, as_if_remote(endpoint.endpoint))
        with ls.LocalCluster(1, s3=account) as cluster, pytest.raises(ls.Denied, match="unchecked_http = true"):
            cluster.submit(DOUBLE, {"x": cluster.file(url)})


def test_a_new_cluster_needs_the_word_on_http(s3_server, tmp_path):
    account = s3_server.write_account(tmp_path / "s3.toml", as_if_remote(s3_server.endpoint))
    command = "init", tmp_path / "cluster", "--coordinators", "127.0.0.1", "--s3", account
    assert "unchecked_http = true" in run_program(*command).stderr and not (tmp_path / "cluster").exists()
    account.write_text(account.read_text() + "unchecked_http = true\n")
    assert run_program(*command).returncode == 0


def test_so_does_a_client_with_keys(s3_server, url, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", as_if_remote(s3_server.endpoint))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", s3_server.access_key)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", s3_server.secret_key)
    with pytest.raises(ls.Denied, match="LOOMSPLIT_UNCHECKED_HTTP=1"):
        ls.file(url)
    monkeypatch.setenv("LOOMSPLIT_UNCHECKED_HTTP", "1")
    assert ls.file(url)[-9] == X[-9]


def test_an_upgraded_cluster_without_the_word_writes_and_opens_outputs(s3_server, url, tmp_path):
    """LOOMSPLIT_OLD_BIN may name the program of an earlier release."""
    old_program, folder = os.environ.get("LOOMSPLIT_OLD_BIN", PROGRAM), url.rpartition("/")[0]
    account = s3_server.write_account(tmp_path / "s3.toml", as_if_remote(s3_server.endpoint))
    with machines(tmp_path / "cluster", 1, 1, program=old_program) as group:
        settings = group[0].folder / "node.toml"
        settings.write_text(f's3 = "{account}"\n{settings.read_text()}')
        for machine in group:
            machine.start(old_program)
        eventually(lambda: (group[0].health() or {}).get("workers"))
        client = ls.connect(**(login := admin_login(tmp_path / "cluster", f"{group[0].host}:{API_PORT}")))
        client.set_folders("admin", write=folder)

        DOUBLE.save(graph := tmp_path / "double.graph")
        (output_name,) = DOUBLE.outputs

        def write(name, program=PROGRAM):
            """A cluster takes runs only from a client with its own arithmetic."""
            flags = "-i", f"x={tmp_path}/x.npy", "--write", f"{output_name}={folder}/{name}"
            done = run_program("submit", graph, *flags, *(f"--{k}={v}" for k, v in login.items()), program=program)
            assert done.returncode == 0, done.stderr
            run = client.run(int(done.stdout))
            assert run.wait(60)["state"] == "succeeded"
            return run

        runs = [write("old.npy", old_program), write("old.zarr", old_program)]
        for machine in group:
            machine.stop(), machine.start()
        eventually(lambda: (health := group[0].health()) and health["workers"] and "unchecked_http" in str(health))
        runs += [write("new.npy"), write("new.zarr")]
        for output in (client.run(run.id).result() for run in runs):
            assert np.array_equal(output.read(), 2 * X)
            assert client.file(output.location)[-9] == 2 * X[-9]  # As an output without a checksum is read.
        for refused in lambda: client.file(url), lambda: client.submit(DOUBLE, {"x": runs[0].result()}):
            with pytest.raises(ls.Denied, match="unchecked_http = true"):
                refused()

        account.write_text(account.read_text() + "unchecked_http = true\n")
        group[0].stop(), group[0].start()
        eventually(lambda: (health := group[0].health()) and health["workers"] and "unchecked_http" not in str(health))
        assert np.array_equal(client.submit(DOUBLE, {"x": client.file(url)}).result(), 2 * X)
