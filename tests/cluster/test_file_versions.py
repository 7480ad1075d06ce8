"""A path never stands for its contents: each use of a file gives one version of it, or an error."""

import contextlib
import itertools
import os
import pickle
import shutil
import subprocess
import threading
from pathlib import Path

import h5py
import numpy as np
import pytest
from file_support import noise, save, submit_and_then
from s3_support import FaultyEndpoint

import loomsplit as ls

pytestmark = pytest.mark.xdist_group("file_versions")
SHAPE = 400, 3
FILL = ls.trace(lambda k: {"u": ls.ones(SHAPE) * k}, k=1.0)
SAME = ls.trace(lambda u: u, u=np.empty(SHAPE))


@pytest.fixture(scope="module")
def endpoint(s3_server):
    with FaultyEndpoint(s3_server) as endpoint:
        yield endpoint


@pytest.fixture(scope="module")
def cluster(s3_server, endpoint, tmp_path_factory):
    account = s3_server.write_account(tmp_path_factory.mktemp("account") / "s3.toml", endpoint.endpoint)
    with ls.LocalCluster(workers=2, s3=account) as cluster:
        yield cluster


@pytest.fixture
def own_keys(s3_server, endpoint, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint.endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", s3_server.access_key)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", s3_server.secret_key)


def uses_of(cluster, run):
    return [
        lambda: cluster.run(run.id).result()["u"].read(),
        lambda: run.output("u")[-1],
        lambda: ls.run_local(SAME, run.result()),
        lambda: cluster.submit(SAME, run.result()).result(),
        lambda: cluster.submit(SAME, {"u": run.output("u")}).result(),
        lambda: cluster.submit(SAME, {"u": cluster.upload(run.result()["u"])}).result(),
    ]


def expect_refusals(cluster, run):
    for use in uses_of(cluster, run):
        with pytest.raises(ls.Invalid, match="has changed since its run wrote it"):
            use()


@pytest.mark.parametrize("name, values", [("u.npy", "u.npy"), ("u.zarr", "u.zarr/0.0")])
def test_an_output_is_known_by_its_values(cluster, tmp_path, name, values):
    path, kept = tmp_path / name, tmp_path / "kept"
    (first := cluster.submit(FILL, {"k": 2.0}, outputs={"u": path})).wait()
    path.rename(kept)
    cluster.submit(FILL, {"k": 7.0}, outputs={"u": path}).wait()
    expect_refusals(cluster, first)
    path.rename(tmp_path / "second")
    (shutil.copytree if kept.is_dir() else shutil.copy)(kept, path)
    assert all((use() == 2).all() for use in uses_of(cluster, first))
    np.memmap(tmp_path / values)[-8] ^= 1
    expect_refusals(cluster, first)


@pytest.mark.parametrize("name", ["u.npy", "u.zarr"])
def test_so_is_one_on_s3(cluster, s3_server, name):
    outputs = {"u": f"s3://{(bucket := s3_server.make_bucket())}/{name}"}
    first = cluster.submit(FILL, {"k": 2.0}, outputs=outputs)
    assert all((use() == 2).all() for use in uses_of(cluster, first))
    for path in s3_server.sizes(f"{bucket}/{name}"):
        s3_server.delete(path)
    cluster.submit(FILL, {"k": 7.0}, outputs=outputs).result()
    expect_refusals(cluster, first)


@pytest.mark.parametrize("shape", [(), (0, 3), (3_000_001,), (1531, 2003), (3, 1_200_007), (2, 3, 701, 1009)])
def test_any_part_of_an_output_can_be_checked(cluster, tmp_path, monkeypatch, shape):
    monkeypatch.setattr(ls._cluster.output_files, "_MOST_SPANNED_BYTES", 1)
    u = (rng := np.random.default_rng(0)).integers(0, 200, shape, "u1")
    run = cluster.submit(ls.trace(lambda u: {"u": u}, u=u), {"u": u}, outputs={"u": tmp_path / "u.zarr"})
    assert np.array_equal(run.output("u").read(), u)
    assert cluster.submit(ls.trace(lambda u: u.sum(), u=u), {"u": run.output("u")}).result() == u.sum()
    for _ in range(6):
        index = tuple(slice(*sorted(rng.integers(0, extent + 1, 2)), rng.integers(1, 4)) for extent in shape)
        assert np.array_equal(run.output("u")[index], u[index])


def test_an_output_that_differs_here_is_read_through_the_cluster(cluster, tmp_path, monkeypatch):
    result = cluster.submit(FILL, {"k": 2.0}, outputs={"u": tmp_path / "u.npy"}).result()
    own, read = save(tmp_path / "own.npy", np.zeros(SHAPE)), ls._core.read_file_box
    monkeypatch.setattr(ls._core, "read_file_box", lambda program, _, *rest: read(program, own.location, *rest))
    assert (result["u"].read() == 2).all()


def test_an_output_outlasts_its_cluster(tmp_path, monkeypatch):
    with ls.LocalCluster(workers=1) as cluster:
        result = cluster.submit(FILL, {"k": 2.0}, outputs={"u": tmp_path / "u.npy"}).result()
    monkeypatch.delattr(ls._core, "Session")
    assert result["u"][0, 0] == pickle.loads(pickle.dumps(result))["u"][0, 0] == 2
    np.save(tmp_path / "u.npy", noise(*SHAPE))
    with pytest.raises(ls.Invalid, match="has changed"):
        result["u"].read()


def test_a_client_without_the_mount_gets_the_clusters_error(tmp_path):
    with ls.LocalCluster(workers=1) as cluster:
        u = cluster.submit(FILL, {"k": 2.0}, outputs={"u": tmp_path / "u.npy"}).result()["u"]
        u._local.location = str(tmp_path / "not mounted" / "u.npy")
        (tmp_path / "u.npy").write_bytes((tmp_path / "u.npy").read_bytes()[:-1])
        with pytest.raises(ls.Invalid, match="cut short"):
            u.read()


def test_an_output_without_checksums_is_read_as_it_is(tmp_path):
    with ls.LocalCluster(workers=1) as cluster:
        run = cluster.submit(FILL, {"k": 2.0}, outputs={"u": tmp_path / "u.npy"})
        for described in run._outputs():
            described.pop("checksums", None)
        assert ((u := run.result()["u"]).read() == 2).all()
    assert (u.read() == 2).all()


def test_a_local_run_publishes_no_output_until_it_has_written_all(program, tmp_path):
    ls.trace(lambda x: {"a": x, "b": x * ls.ones(1 << 20)}, x=0.0).save(tmp_path / "graph")
    command = [program, *"run graph --local -i x=1 -o rest.npz --write a=a.npy --write b=b.npy".split()]
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 100; exec "$@"', "sh"]
    assert b"b.npy: File too large" in subprocess.run([*limited, *command], cwd=tmp_path, capture_output=True).stderr
    assert os.listdir(tmp_path) == ["graph"]


def objects_of(folder, name, value):
    folder.mkdir()
    if name.endswith(".h5"):
        with h5py.File(folder / name, "w") as file:
            file["u"] = file["v"] = np.full(SHAPE, value)
    else:
        save(folder / name, np.full(SHAPE, value))
    paths = sorted(filter(Path.is_file, folder.rglob("*")))
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


@pytest.mark.parametrize("name", ["u.npy", "u.h5", "u.zarr"])
@pytest.mark.parametrize("use", ["read", "upload", "run_local", "submit", "sweep"])
def test_a_file_that_is_replaced_between_any_two_calls_gives_no_mix(
    cluster, endpoint, s3_server, own_keys, tmp_path, monkeypatch, name, use
):
    monkeypatch.setattr(ls._cluster.files, "_MOST_BOX_BYTES", 6000)
    monkeypatch.setattr(ls._cluster.streams, "BLOCK_BYTES", 6000)
    monkeypatch.setattr(ls._cluster.submissions, "_RUNS_PER_REQUEST", 1)
    bucket, turn = s3_server.make_bucket(), threading.Lock()
    old, new = (objects_of(tmp_path / str(value), name, value) for value in (1.0, 2.0))

    def put(objects):
        for key, contents in objects.items():
            s3_server.put(f"{bucket}/{key}", contents)

    put(old)
    url, datasets = f"s3://{bucket}/{name}", dict(zip("uv", "uv" if name == "u.h5" else [None] * 2))
    here, there = ({key: of(url, each, copy=True) for key, each in datasets.items()} for of in (ls.file, cluster.file))
    both = ls.trace(lambda u, v: ls.stack([u, v]), **here)

    def sweep():
        try:
            runs = cluster.sweep(SAME, [{}] * 2, shared={"u": there["u"]})
        except ls.SweepRefused as refusal:
            runs = refusal.runs
        return [run.result() for run in runs if run]

    read = {
        "read": there["u"].read,
        "upload": lambda: np.frombuffer(b"".join(map(bytes, ls._cluster.streams.blocks_of(here["u"])))),
        "run_local": lambda: ls.run_local(both, here),
        "submit": lambda: cluster.submit(both, there).result(),
        "sweep": sweep,
    }[use]

    def replace(request):
        with turn:
            if next(calls) == moment:
                put(new)

    seen = []
    monkeypatch.setattr(endpoint, "fault", replace)
    for moment in itertools.count():
        put(old)
        calls = itertools.count()
        try:
            seen.append(set(np.unique(read())))
        except ls.Invalid as error:
            assert "changed" in str(error)
        if next(calls) <= moment:
            break
    assert seen[0] == {2} and seen[-1] == {1} and {1, 2} not in seen


def test_a_link_that_is_turned_during_an_upload_gives_no_mix(tmp_path, monkeypatch):
    monkeypatch.setattr(ls._cluster.streams, "BLOCK_BYTES", 6000)
    for value in "12":
        np.save(tmp_path / value, np.full(SHAPE, float(value)))
        (tmp_path / f"link{value}.npy").symlink_to(f"{value}.npy")
    next(blocks := ls._cluster.streams.blocks_of(ls.file(tmp_path / "link1.npy")))
    os.replace(tmp_path / "link2.npy", tmp_path / "link1.npy")
    with pytest.raises(ls.Invalid, match="changed while it was being read"):
        next(blocks)


@pytest.mark.parametrize("values", [(1, 2, 3), (1, 2, 1), (4, 4, 4)])
def test_a_sweep_takes_each_file_as_its_generator_gave_it(cluster, tmp_path, values):
    mapped = np.lib.format.open_memmap(tmp_path / "u.npy", "w+", "f8", SHAPE)
    file, before = ls.file(tmp_path / "u.npy"), len(cluster.runs(limit=None))

    def cases():
        for mapped[-1] in values:
            yield {"u": file}

    is_steady = len(set(values)) == 1
    with contextlib.nullcontext() if is_steady else pytest.raises(ls.Refused, match="u.npy: it has changed"):
        assert tuple(run.result()[-1, 0] for run in cluster.sweep(SAME, cases())) == values
    assert len(cluster.runs(limit=None)) == before + 3 * is_steady


def test_a_files_version_is_the_same_by_any_folder(tmp_path):
    """Machines may mount it in different places, and each checks what another saw."""
    (tmp_path / "other").mkdir()
    os.link(save(tmp_path / "u.npy", noise(3)).location, tmp_path / "other/u.npy")
    assert len({ls.file(tmp_path / path)._stamp_of(((0,), (3,))) for path in ("u.npy", "other/u.npy")}) == 1


def test_a_run_whose_folder_has_moved_goes_there_once_it_is_resumed(cluster, tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
        (tmp_path / f"to-{name}").symlink_to(name)
    link, outputs = tmp_path / "to-a", {"u": tmp_path / "to-a/u.npy"}
    run = submit_and_then(cluster, lambda: os.replace(tmp_path / "to-b", link), FILL, {"k": 2.0}, outputs=outputs)
    with pytest.raises(ls.RunFailed, match="the folder that it had at the submission"):
        run.result()
    assert run.resume().result()["u"][0, 0] == np.load(tmp_path / "b/u.npy")[0, 0] == 2


def test_a_link_that_is_turned_back_and_forth_gives_no_mix(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(ls._cluster.files, "_MOST_BOX_BYTES", 6000)
    stores = itertools.cycle([save(tmp_path / f"{n}.zarr", np.full(SHAPE, n)).location for n in (1.0, 2.0)])
    (link := tmp_path / "latest").symlink_to(next(stores))
    file, read = cluster.file(link), cluster._session.read

    def turn_and_read(*path, **query):
        link.unlink()
        link.symlink_to(next(stores))
        return read(*path, **query)

    os.utime(tmp_path / "1.0.zarr/.zarray", (0, 0))
    monkeypatch.setattr(cluster._session, "read", turn_and_read)
    with pytest.raises(ls.Invalid, match="changed while it was being read"):
        file.read()


def test_an_output_without_checksums_needs_no_worker_to_see_it(cluster, tmp_path, monkeypatch):
    run = cluster.submit(FILL, {"k": 2.0}, outputs={"u": tmp_path / "u.npy"})
    for described in run._outputs():
        described.pop("checksums", None)
    only_here, read = str((tmp_path / "u.npy").rename(tmp_path / "here.npy")), ls._core.read_file_box
    monkeypatch.setattr(ls._core, "read_file_box", lambda program, _, *rest: read(program, only_here, *rest))
    assert (run.result()["u"].read() == 2).all()
