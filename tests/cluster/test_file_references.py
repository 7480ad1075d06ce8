"""Runs whose workers read and write the user's own files."""

import contextlib
import json
import os
import signal
import threading

import h5py
import numpy as np
import pytest
import requests
import scipy.sparse
import zarr
from file_support import noise, save, smooth, smoothing, submit_and_then, write_safetensors
from launch_support import eventually

import loomsplit as ls
from bench.reference import digest


@pytest.mark.parametrize("name", ["u.npy", "fortran.npy", "u.h5", "u.zarr", "u.safetensors"])
def test_a_file_gives_the_bits_of_its_array(cluster, tmp_path, name):
    u = noise(1201, 1103)
    file, graph = save(tmp_path / name, u), smoothing(u)
    expected = digest(ls.run_local(graph, {"u": u, "trips": 3}))
    remote, copied = cluster.file(file.location), ls.file(file.location, copy=True)
    for given, workers in [(file, 1), (file, 3), (remote, 4), (copied, 4)]:
        assert digest(cluster.submit(graph, {"u": given, "trips": 3}, workers=workers).result()) == expected


def test_each_submission_reads_the_file_as_it_is_then(cluster, tmp_path):
    mapped = np.lib.format.open_memmap(tmp_path / "u.npy", "w+", "f8", (300_000,))
    file = ls.file(tmp_path / "u.npy")
    graph = ls.trace(lambda u: u.sum(), u=file)
    for value in (1, 2, 3):
        mapped[777] = value  # Only the first write to a page changes the file's times.
        assert cluster.submit(graph, {"u": file}, key=f"{tmp_path}/{value}").result() == value
    with pytest.raises(ls.Refused, match="other inputs"):
        cluster.submit(graph, {"u": file}, key=f"{tmp_path}/1")


def test_a_sweep_has_shared_files_and_its_own(cluster, tmp_path):
    shared = save(tmp_path / "u.h5", np.arange(4.0))
    cases = [{"x": save(tmp_path / f"{i}.npy", np.float64(i))} for i in range(5)] + [{"x": 5.0, "u": np.ones(4)}]
    runs = cluster.sweep(ls.trace(lambda u, x: u.sum() * x, u=shared, x=0.0), cases, shared={"u": shared})
    assert [run.result() for run in runs] == [0, 6, 12, 18, 24, 20]


def test_each_run_of_a_sweep_writes_its_own_file(cluster, tmp_path):
    graph, cases = ls.trace(lambda x: {"y": -x}, x=0.0), [{"x": float(i)} for i in range(3)]
    for wrong in ("y.npy", "{name}.npy", "{}{}.npy"):
        with pytest.raises(ls.Invalid, match="for the case's number"):
            cluster.sweep(graph, cases, outputs={"y": tmp_path / wrong})
    runs = cluster.sweep(graph, cases, outputs={"y": tmp_path / "y-{:02}.npy"})
    assert [run.result()["y"].location for run in runs] == [f"{tmp_path}/y-0{i}.npy" for i in range(3)]
    assert [np.load(tmp_path / f"y-0{i}.npy") for i in range(3)] == [0, -1, -2]


def test_a_sparse_matrix_from_files(cluster, tmp_path):
    n = 200_000
    matrix = scipy.sparse.diags([noise(n - 9), noise(n), noise(n - 1)], [-9, 0, 1], format="csr")
    arrays = {"data": matrix.data, "indices": matrix.indices, "indptr": matrix.indptr, "x": noise(n)}
    files = {name: save(tmp_path / f"{name}.npy", array) for name, array in arrays.items()}

    def powers(data, indices, indptr, x):
        A = ls.csr_matrix((data, indices, indptr), (n, n))
        return {"x": ls.fori_loop(0, 5, lambda _, x: A @ x, x)}

    graph = ls.trace(powers, **files)
    by_file, by_value = (cluster.submit(graph, inputs, workers=4) for inputs in (files, arrays))
    assert digest(by_file.result()) == digest(by_value.result()) == digest(ls.run_local(graph, files))
    assert by_file.report()["messages"]["data"] == by_value.report()["messages"]["data"] > 0


@pytest.fixture(scope="module")
def own():
    with ls.LocalCluster(workers=2) as cluster:
        yield cluster


def flip_last_byte(path):
    np.memmap(path, "u1")[-8] ^= 1


@pytest.mark.parametrize(
    "name, harm, cause",
    [
        ("u.npy", flip_last_byte, "has changed"),
        ("u.npy", os.remove, "no such file"),
        ("u.npy", lambda path: np.save(path, np.ones(3)), r"changed from float64\[700,900\]"),
        ("u.h5", lambda path: os.truncate(path, 1 << 20), "cut short"),
        ("u.zarr", lambda path: os.remove(path / "1.1"), "has changed"),
        ("u.zarr", lambda path: os.link(path / "1.1", path / "0.0"), "has changed"),
    ],
)
def test_a_harmed_file_fails_the_run_until_it_is_put_back(own, tmp_path, name, harm, cause):
    u, path = noise(700, 900), tmp_path / name
    u[:333, :333] = 0
    graph = smoothing(u)
    run = submit_and_then(own, lambda: harm(path), graph, {"u": save(path, u), "trips": 2})
    with pytest.raises(ls.RunFailed, match=f"{path}: .*{cause}"):
        run.result()
    assert run.status()["attempts"] == 1
    save(path, u)
    assert digest(run.resume().result()) == digest(ls.run_local(graph, {"u": u, "trips": 2}))


def test_a_copied_file_need_not_last(own, tmp_path):
    u, path = noise(2300, 2100), tmp_path / "fortran.npy"
    file = ls.file(save(path, u).location, copy=True)
    assert np.array_equal(submit_and_then(own, path.unlink, ls.trace(lambda u: -u, u=u), {"u": file}).result(), -u)


def test_a_state_says_that_a_carried_input_is_in_its_file(cluster, tmp_path):
    file = save(tmp_path / "u.npy", noise(9))
    graph = ls.trace(lambda u: ls.fori_loop(0, 2**60, lambda _, s: (s[0], s[0] + s[1]), (u, u), name="sum")[1], u=file)
    run = cluster.submit(graph, {"u": file}, checkpoint_every=0.1)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    state = run.state("sum")
    assert state.value[0] is None and file.location in str(state.missing) and state.value[1].shape == (9,)


def test_a_restart_never_sees_other_values(tmp_path):
    file = save(tmp_path / "u.npy", noise(300, 300))
    with ls.LocalCluster(workers=2, dir=tmp_path / "cluster") as cluster:
        run = cluster.submit(smoothing(file), {"u": file, "trips": 2**60}, checkpoint_every=0.1)
        eventually(lambda: run.status()["checkpoints"])
    flip_last_byte(file.location)
    with ls.LocalCluster(workers=2, dir=tmp_path / "cluster") as cluster:
        with pytest.raises(ls.RunFailed, match=r"u\.npy: it has changed"):
            cluster.run(run.id).result(60)


@contextlib.contextmanager
def repeating(action):
    def repeat():
        while not done.wait(0.0002):
            action()

    done, thread = threading.Event(), threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@pytest.mark.parametrize("name, part", [("u.npy", "u.npy"), ("u.zarr", "u.zarr/2.1")])
def test_a_file_that_is_being_written_is_refused(cluster, tmp_path, name, part):
    file = save(tmp_path / name, noise(2000, 2000))
    with repeating(lambda: os.utime(tmp_path / part)), pytest.raises(ls.Invalid, match=f"{name}: it changed while"):
        for _ in range(20):
            cluster.submit(ls.trace(lambda u: u[0, 0], u=file), {"u": file})


@pytest.mark.parametrize("copy", [False, True])
def test_a_writer_that_leaves_no_times_gives_no_mix(cluster, tmp_path, copy):
    mapped = np.lib.format.open_memmap(tmp_path / "u.npy", "w+", "f8", (10_000_000,))
    mapped[::500_000] += 1
    file = ls.file(tmp_path / "u.npy", copy=copy)
    graph = ls.trace(lambda u: u[0] - u[9_500_000], u=file)
    with repeating(lambda: np.add(mapped[::500_000], 1, out=mapped[::500_000])):
        for _ in range(3):
            try:
                assert cluster.submit(graph, {"u": file}).result() in (0, 1)
            except (ls.Invalid, ls.RunFailed) as error:
                assert "u.npy: it" in str(error) and "changed" in str(error)


def test_others_read_the_share_of_a_paused_worker(tmp_path):
    file = save(tmp_path / "u.npy", np.ones(10_000_000))
    with ls.LocalCluster(workers=2) as cluster:
        paused = cluster.workers()[0]["pid"]
        os.kill(paused, signal.SIGSTOP)
        try:
            run = cluster.submit(ls.trace(lambda u: u.sum(), u=file), {"u": file})
        finally:
            os.kill(paused, signal.SIGCONT)
        assert run.result() == file.size


@pytest.mark.parametrize("suffix, read", [(".npy", np.load), (".zarr", lambda path: zarr.open(str(path), "r")[...])])
def test_workers_write_outputs(cluster, tmp_path, suffix, read):
    def results(u):
        wide = ls.stack([u, -u, u * u]).astype("complex64")
        return {**smooth(u, 2), "wide": wide, "mask": u > 0.5, "none": u[:0], "kept": u[3]}

    u = noise(1500, 1499)
    graph = ls.trace(results, u=u)
    expected = ls.run_local(graph, {"u": u})
    paths = {name: tmp_path / f"{name}{suffix}" for name in expected.keys() - {"kept"}}
    run = cluster.submit(graph, {"u": u}, outputs=paths, workers=4, key=str(tmp_path))
    result = run.result()
    assert digest({name: read(path) for name, path in paths.items()} | {"kept": result["kept"]}) == digest(expected)
    assert result["u"].location == str(paths["u"]) and np.array_equal(run.output("u")[7:9], expected["u"][7:9])
    eventually(lambda: set(tmp_path.iterdir()) == set(paths.values()))
    assert cluster.submit(graph, {"u": u}, outputs=paths, workers=4, key=str(tmp_path)).id == run.id
    for earlier in (result["u"], run.output("u")):
        assert cluster.submit(ls.trace(lambda u: u[5, 6], u=u), {"u": earlier}).result() == expected["u"][5, 6]


def test_an_output_replaces_nothing(own, tmp_path, job):
    path, other = tmp_path / "x.npy", tmp_path / "trips.npy"
    both = {"x": path, "trips": other}
    run = submit_and_then(own, lambda: path.write_text("mine"), job.graph, job.inputs, outputs=both)
    with pytest.raises(ls.RunFailed, match=r"x\.npy: it exists already"):
        run.result()
    eventually(lambda: list(tmp_path.iterdir()) == [path])
    for outputs, error, cause in [
        ({"x": path}, ls.Invalid, "exists already"),
        ({"y": other}, ls.Invalid, "only: trips, x"),
        ({"x": other, "trips": other}, ls.Invalid, "two outputs"),
        ({"x": tmp_path / "x.h5"}, ls.Invalid, ".npy or .zarr"),
        ({"x": "s3://bucket/x.npy"}, ls.Invalid, "has no S3 server"),
        ({"x": tmp_path / "absent/x.npy"}, ls.NotFound, "folder doesn't exist"),
    ]:
        with pytest.raises(error, match=cause):
            own.submit(job.graph, job.inputs, outputs=outputs)
    assert path.read_text() == "mine"
    path.unlink()
    job.check({name: file.read() for name, file in run.resume().result().items()})


@pytest.mark.parametrize("name", ["u.npy", "u.zarr"])
def test_workers_that_die_while_writing_leave_no_part(tmp_path, name):
    graph = ls.trace(lambda x: {"u": x[:, None] + x}, x=(x := np.arange(6000.0)))
    with ls.LocalCluster(workers=2) as cluster:
        pids = [worker["pid"] for worker in cluster.workers()]
        run = cluster.submit(graph, {"x": x}, outputs={"u": tmp_path / name}, workers=2)
        while not os.listdir(tmp_path):
            pass
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while not (tmp_path / name).exists():
            assert run.status()["state"] != "failed"
        assert np.array_equal(ls.file(tmp_path / name).read(), x[:, None] + x)
        assert run.wait()["state"] == "succeeded"
        eventually(lambda: os.listdir(tmp_path) == [name])


def test_a_run_that_is_cancelled_as_it_publishes_can_be_resumed(cluster, tmp_path):
    graph = ls.trace(lambda x: {f"x{i:02}": x + i for i in range(30)}, x=0.0)
    run = cluster.submit(graph, {"x": 0.0}, outputs={name: tmp_path / f"{name}.npy" for name in graph.outputs})
    eventually((tmp_path / "x00.npy").exists, pause=0)
    if run.cancel()["state"] == "cancelled":
        run.resume()
    assert [file.read() for file in run.result().values()] == list(range(30))


def test_a_slice_of_an_output_downloads_only_its_chunks(cluster, monkeypatch):
    x = noise(3000)
    run = cluster.submit(ls.trace(lambda x: {"a": x.sum(), "u": x[:, None] * x}, x=x), {"x": x}, workers=3)
    for index in (np.s_[990:1010], np.s_[-1], np.s_[::-700, 5:9], np.s_[3, 4], np.s_[5:5]):
        assert np.array_equal(run.output("u")[index], np.outer(x, x)[index])
    assert run.output("a")[()] == run.output("a").read()
    fetched, download = [], ls._cluster.transfers.download
    monkeypatch.setattr(ls._cluster.transfers, "download", lambda *x: fetched.extend(download(*x)) or fetched[-1:])
    run.output("u")[990:1010]
    assert 0 < sum(map(len, fetched)) <= 8 << 20


def test_a_slice_of_a_saved_value_downloads_only_its_parts(cluster, monkeypatch):
    def saving(x):
        ls.save("u", x[:, None] * x)
        return x

    x = noise(1300)
    (run := cluster.submit(ls.trace(saving, x=x), {"x": x}, workers=3)).result()
    saved, fetched, read = run.saved("u"), [], run._session.read
    for index in (np.s_[400:410, :], np.s_[-1, ...], np.s_[::-700, 5:9], np.s_[3, 4]):
        assert np.array_equal(saved[(-1, *index)], np.outer(x, x)[index])
    monkeypatch.setattr(run._session, "read", lambda *x, **query: fetched.append(read(*x, **query)) or fetched[-1])
    saved[0, 10:20]
    assert list(map(len, fetched)) == [4 << 20]


def test_upload_streams_arrays_on_disk(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(ls._cluster.streams, "BLOCK_BYTES", 4 << 20)
    u = noise(2, 700, 801)
    files = [save(tmp_path / name, u) for name in ("fortran.npy", "u.h5", "u.zarr")]
    for kind in (h5py.Dataset, zarr.Array, ls.FileArray):
        monkeypatch.setattr(kind, "__array__", None)
    with h5py.File(files[1].location) as hdf5:
        arrays = [np.load(files[0].location, mmap_mode="r"), hdf5["u"], zarr.open(files[2].location), files[0], u]
        assert len({cluster.upload(array).id for array in arrays}) == 1


@pytest.mark.parametrize("where", [[], ["--local"]])
def test_the_command_line(cluster, cli, tmp_path, job, where):
    save(tmp_path / "in#1.h5", job.x)
    save(tmp_path / "trips.npy", np.int64(5))
    job.graph.save(tmp_path / "graph")
    command = ["run", "graph", *where, "-i", "x=file:in#1.h5#u", "-i", "trips=copy:trips.npy", "--write", "x=x.zarr"]
    summary = json.loads(cli(*command, "-o", "rest.npz", "--json", url=cluster.url).stdout)
    job.check({"x": zarr.load(summary["outputs"]["x"]["file"]), **np.load(tmp_path / "rest.npz")})
    assert "exists already" in cli(*command, "-o", "rest.npz", url=cluster.url, code=2).stderr


def test_plain_http(cluster, tmp_path, job):
    def post(path, **body):
        return requests.post(cluster.url + path, timeout=60, **body)

    inputs = {"x": {"file": save(tmp_path / "x.h5", job.x).location, "name": "u"}}
    inputs["trips"] = {"file": save(tmp_path / "trips.npy", np.int64(5)).location, "copy": True}
    graph = post("/v1/chunks", data=job.graph.to_bytes(), headers={"Content-Type": "application/octet-stream"})
    body = {"graph": graph.json()["chunks"], "inputs": inputs}
    run = post("/v1/runs", json={**body, "outputs": {"x": str(tmp_path / "x.npy")}}).json()["id"]
    job.check({**cluster.run(run).result(), "x": np.load(tmp_path / "x.npy")})
    for path in ("x.h5", f"{tmp_path}/../x.h5", "s3://bucket/x.npy", 5):
        assert post("/v1/runs", json={**body, "inputs": {**inputs, "x": {"file": path}}}).status_code == 400


def test_safetensors_from_the_command_line_and_over_http(cluster, cli, tmp_path, job):
    path = write_safetensors(tmp_path / "in.safetensors", {"a.trips": np.int64(5), "a.x": job.x})
    job.graph.save(tmp_path / "graph")
    cli("run", "graph", "-i", f"x=file:{path}#a.x", "-i", f"trips=copy:{path}#a.trips", "-o", "y.npz", url=cluster.url)
    job.check(dict(np.load(tmp_path / "y.npz")))
    kind = {"Content-Type": "application/octet-stream"}
    graph = requests.post(cluster.url + "/v1/chunks", job.graph.to_bytes(), headers=kind, timeout=60).json()["chunks"]
    inputs = {name: {"file": str(path), "name": f"a.{name}"} for name in ("x", "trips")}
    run = requests.post(cluster.url + "/v1/runs", json={"graph": graph, "inputs": inputs}, timeout=60).json()["id"]
    job.check(cluster.run(run).result())
