"""Runs whose workers read and write the user's arrays on a real S3 server."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qs

import netCDF4
import numpy as np
import pytest
import requests
from file_support import noise, save, smooth, smoothing, submit_and_then
from launch_support import admin_login, eventually, free_ports
from s3_support import FaultyEndpoint, is_a_probe

import loomsplit as ls
from bench.reference import digest

pytestmark = pytest.mark.xdist_group("files_on_s3")
OUTER = ls.trace(lambda x: {"u": x[:, None] + x}, x=(X := np.arange(2100.0)))


@pytest.fixture(scope="module")
def site(s3_server, tmp_path_factory):
    with FaultyEndpoint(s3_server) as endpoint:
        account = s3_server.write_account(tmp_path_factory.mktemp("account") / "s3.toml", endpoint.endpoint)
        with ls.LocalCluster(workers=3, s3=account) as cluster:
            yield SimpleNamespace(cluster=cluster, endpoint=endpoint)


@pytest.fixture
def cluster(site):
    eventually(lambda: [worker["state"] for worker in site.cluster.workers()] == ["idle"] * 3)
    yield site.cluster
    site.endpoint.fault = lambda request: None


@pytest.fixture
def bucket(s3_server):
    return s3_server.make_bucket()


@pytest.fixture
def put(s3_server, bucket, tmp_path):
    return lambda name, array: s3_server.copy_in(Path(save(tmp_path / name, array).location), bucket)


@pytest.fixture
def own_keys(s3_server, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3_server.endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", s3_server.access_key)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", s3_server.secret_key)


@pytest.mark.parametrize("name", ["u 1+ü.npy", "fortran.npy", "u.h5", "u.zarr"])
def test_an_object_gives_the_bits_of_its_array(cluster, put, name):
    u = noise(1201, 1103)
    url, graph = put(name, u), smoothing(u)
    expected = digest(ls.run_local(graph, {"u": u, "trips": 3}))
    for given, workers in [(cluster.file(url), 1), (cluster.file(url), 3), (cluster.file(url, copy=True), 2)]:
        assert digest(cluster.submit(graph, {"u": given, "trips": 3}, workers=workers).result()) == expected
    assert np.array_equal(cluster.file(url)[500:900:7, -3:], u[500:900:7, -3:])


@pytest.mark.parametrize("name", ["u.npy", "u.zarr", "u.h5"])
def test_a_run_fetches_each_byte_about_once_and_in_long_ranges(cluster, site, s3_server, bucket, put, name):
    u, fetched = noise(200, 20_000), []
    file, sizes = cluster.file(put(name, u)), s3_server.sizes(bucket)

    def count(request):
        first, last = map(int, request.headers.get("range", "bytes=0-0").removeprefix("bytes=").split("-"))
        if last > first:
            fetched.append(min(last + 1, sizes.get(request.path[1:].partition("?")[0], 0)) - first)

    site.endpoint.fault = count
    assert cluster.submit(ls.trace(lambda u: u.max(), u=u), {"u": file}, workers=1).result() == u.max()
    times = 1 if name == "u.zarr" else 2  # Over http, a part of an object is confirmed by a second reading.
    assert sum(fetched) < 1.6 * times * sum(sizes.values()) and len(fetched) < 250 * times


def test_loading_a_netcdf_variable_reads_no_neighbours_header(cluster, site, s3_server, bucket, tmp_path):
    with netCDF4.Dataset(tmp_path / "history.nc", "w") as file:
        file.createDimension("t"), file.createDimension("x", 32768)
        for index in range(60):
            file.createVariable(f"v{index}", "f4", ("t", "x"), fill_value=-1)[: 2 + (index == 30)] = index
    url, calls = s3_server.copy_in(tmp_path / "history.nc", bucket), []
    site.endpoint.fault = lambda request: calls.append(request.path)
    variable, to_open = cluster.file(url, "v7"), len(calls)
    run = cluster.submit(ls.trace(lambda v: v.sum(1), v=variable), {"v": variable}, workers=1)
    assert run.result().tolist() == [7 * 32768, 7 * 32768, -32768]
    assert len(calls) - to_open < 2.6 * to_open  # The submission describes it, and then pins it.


def test_a_client_with_keys_reads_by_itself(s3_server, bucket, own_keys, tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "python/zarr3_samples.zip", tmp_path)
    for store in tmp_path.glob("*.zarr"):
        file = ls.file(s3_server.copy_in(store, bucket) + "/", "u" if store.stem == "xarray" else None)
        np.testing.assert_array_equal(file.read(), np.load(store.with_suffix(".npy")))
    file = ls.file(f"s3://{bucket}/sharded.zarr")
    assert np.array_equal(ls.run_local(ls.trace(lambda u: u, u=file), {"u": file}), np.load(tmp_path / "sharded.npy"))


@pytest.mark.parametrize(
    "name, part, change, cause",
    [
        ("u.npy", "", lambda old: old[:-8] + bytes(8), "has changed"),
        ("u.npy", "", None, "no such array"),
        ("u.h5", "", lambda old: old[: 1 << 20], "cut short"),
        ("u.zarr", "/1.1", None, "has changed"),
        ("u.zarr", "/.zarray", lambda old: old.replace(b'"<f8"', b'">f8"'), "has changed"),
    ],
)
def test_a_harmed_object_fails_the_run_until_it_is_put_back(cluster, s3_server, put, name, part, change, cause):
    u = noise(700, 900)
    url, graph = put(name, u), smoothing(u)
    old = s3_server.get(path := url.removeprefix("s3://") + part)

    def harm():
        s3_server.put(path, change(old)) if change else s3_server.delete(path)

    run = submit_and_then(cluster, harm, graph, {"u": cluster.file(url), "trips": 2})
    with pytest.raises(ls.RunFailed, match=f"{url}: .*{cause}"):
        run.result()
    s3_server.put(path, old)
    assert digest(run.resume().result()) == digest(ls.run_local(graph, {"u": u, "trips": 2}))


def test_an_absent_chunk_is_pinned_too(cluster, put):
    u = noise(700, 900)
    file = cluster.file(put("u.zarr", u * (np.arange(900) >= 333)))
    run = submit_and_then(cluster, lambda: put("u.zarr", u), smoothing(u), {"u": file, "trips": 2})
    with pytest.raises(ls.RunFailed, match="u.zarr: it has changed"):
        run.result()


def test_an_object_that_is_replaced_during_the_load_gives_no_mix(cluster, site, put):
    file, reads = cluster.file(put("u.npy", np.zeros(3 << 20))), itertools.count()

    def replace(request):
        first, _, last = request.headers.get("range", "bytes=0-0").removeprefix("bytes=").partition("-")
        if int(last) - int(first) > 1 << 20 and next(reads) == 1:
            put("u.npy", np.ones(file.shape))

    graph = ls.trace(lambda u: u.sum(), u=file)
    run = submit_and_then(cluster, lambda: setattr(site.endpoint, "fault", replace), graph, {"u": file})
    with pytest.raises(ls.RunFailed, match="u.npy: it .*changed"):
        run.result()


def test_a_key_goes_by_the_contents(cluster, put, bucket):
    file = cluster.file(put("x.npy", X))
    first, again = (cluster.submit(OUTER, {"x": file}, key=bucket) for _ in range(2))
    assert first.id == again.id and first.wait()["state"] == "succeeded"
    with pytest.raises(ls.Refused, match="other inputs"):
        cluster.submit(OUTER, {"x": cluster.file(put("x.npy", -X))}, key=bucket)


@pytest.mark.parametrize("suffix", [".npy", ".zarr"])
def test_workers_write_outputs(cluster, s3_server, bucket, tmp_path, suffix):
    def results(u):
        wide = ls.stack([u, -u]).astype("complex64")
        return {**smooth(u, 2), "wide": wide, "mask": u > 0.5, "none": u[:0], "near": u[3]}

    u = noise(1500, 1499)
    graph = ls.trace(results, u=u)
    expected = ls.run_local(graph, {"u": u})
    urls = {name: f"s3://{bucket}/out/{name}{suffix}" for name in expected.keys() - {"near"}}
    run = cluster.submit(graph, {"u": u}, outputs={**urls, "near": tmp_path / "near.npy"}, workers=3)
    result, near = run.result(), np.load(tmp_path / "near.npy")
    assert digest({name: s3_server.load(url) for name, url in urls.items()} | {"near": near}) == digest(expected)
    assert digest({name: file.read() for name, file in result.items()}) == digest(expected)
    assert np.array_equal(run.output("u")[7:9], expected["u"][7:9])
    eventually(lambda: not s3_server.sizes(f"{bucket}/out/.loomsplit-"))
    for path in s3_server.sizes(bucket):
        assert b"<Upload>" not in s3_server.call("GET", bucket, query={"uploads": "", "prefix": path.split("/", 1)[1]})
    assert cluster.submit(ls.trace(lambda u: u[5, 6], u=u), {"u": run.output("u")}).result() == expected["u"][5, 6]


def test_a_team_shares_out_loading_and_storing(s3_server, bucket, put, tmp_path):
    u = noise(2300, 2001)
    graph, url = ls.trace(lambda u: {"a": -u, "b": u * u}, u=u), put("u.npy", u)
    with ls.LocalCluster(workers=3, team=3, s3=s3_server.write_account(tmp_path / "s3.toml")) as teams:
        for source, folder in [(url, f"s3://{bucket}"), (tmp_path / "u.npy", tmp_path)]:
            outputs = {"a": f"{folder}/a.npy", "b": f"{folder}/b.zarr"}
            result = teams.submit(graph, {"u": teams.file(source)}, outputs=outputs, workers=3).result()
            assert np.array_equal(result["a"].read(), -u) and np.array_equal(result["b"].read(), u * u)


@pytest.mark.parametrize("name, taken", [("u.npy", "u.npy"), ("u.zarr", "u.zarr/0.0"), ("u.zarr", "u.zarr/.zattrs")])
def test_an_output_replaces_nothing(cluster, s3_server, bucket, name, taken):
    outputs, taken = {"u": f"s3://{bucket}/{name}"}, f"{bucket}/{taken}"
    run = submit_and_then(cluster, lambda: s3_server.put(taken, b"mine"), OUTER, {"x": X}, outputs=outputs)
    with pytest.raises(ls.RunFailed, match=f"{name}: it exists already"):
        run.result()
    with pytest.raises(ls.Invalid, match="exists already"):
        cluster.submit(OUTER, {"x": X}, outputs=outputs)
    eventually(lambda: s3_server.sizes(bucket) == {taken: 4})
    s3_server.delete(taken)
    run.resume().result()
    assert np.array_equal(s3_server.load(outputs["u"]), X[:, None] + X)


@pytest.mark.parametrize("name", ["u.npy", "u.zarr"])
def test_each_request_is_throttled_and_then_loses_its_reply(cluster, site, s3_server, bucket, put, name):
    tries = {}

    def fault(request):
        path, _, query = request.path.partition("?")
        words = [word for word in query.split("&") if not word.startswith("X-Amz-")]
        kind = (request.command, path, request.headers["range"], *words)
        return next(tries.setdefault(kind, iter([(503, "SlowDown"), "drop the reply"])), None)

    site.endpoint.fault, url = fault, f"s3://{bucket}/{name}"
    cluster.submit(OUTER, {"x": cluster.file(put("x.zarr", X))}, outputs={"u": url}, workers=3).result()
    assert np.array_equal(s3_server.load(url), X[:, None] + X)


@pytest.mark.parametrize("name", ["u.npy", "u.zarr"])
def test_what_an_old_attempt_had_signed_cannot_touch_the_output(cluster, site, s3_server, bucket, name):
    url, held, first, is_over = f"s3://{bucket}/{name}", [], threading.Lock(), threading.Event()

    def hold_one_part(request):
        if "partNumber" in request.path and "loomsplit-probe" not in request.path and first.acquire(blocking=False):
            held.extend([request.path, request.body, {"content-md5": request.headers["content-md5"]}])
            is_over.wait()
            return "drop"

    def send_late(body):
        return requests.put(site.endpoint.endpoint + held[0], body, headers=held[2], timeout=60)

    site.endpoint.fault = hold_one_part
    pids = [worker["pid"] for worker in cluster.workers()]
    run = cluster.submit(OUTER, {"x": X}, outputs={"u": url}, workers=3)
    eventually(lambda: held)
    upload = parse_qs(held[0])["uploadId"][0].encode()
    eventually(lambda: any(upload in s3_server.get(path) for path in s3_server.sizes(bucket) if "/uploads-" in path))
    assert s3_server.load(url) is None and not s3_server.sizes(f"{bucket}/{name}")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    is_over.set()
    assert run.wait()["attempts"] > 1
    assert not send_late(bytes(1000)).ok
    send_late(held[1])
    assert np.array_equal(s3_server.load(url), X[:, None] + X)
    eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    assert "NoSuchUpload" in send_late(held[1]).text


def test_a_store_that_is_cancelled_as_it_is_published_has_no_holes(cluster, site, s3_server, bucket):
    url, completions = f"s3://{bucket}/u.zarr", itertools.count()
    is_held, may_go_on, late_answers = threading.Event(), threading.Event(), []

    def hold_one_chunk(request):
        if is_a_probe(request):
            return
        if request.command == "POST" and "uploadId" in request.path and next(completions) == 1:
            request.answer = lambda status, headers, body: late_answers.append(status)
            is_held.set()
            may_go_on.wait()

    site.endpoint.fault = hold_one_chunk
    run = cluster.submit(OUTER, {"x": X}, outputs={"u": url})
    is_held.wait()
    assert s3_server.load(url) is None
    assert run.cancel()["state"] == "cancelled"
    eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    may_go_on.set()
    eventually(lambda: late_answers)
    assert late_answers == [404] and not s3_server.sizes(f"{bucket}/u.zarr/")
    assert np.array_equal(run.resume().result()["u"].read(), X[:, None] + X)


@pytest.mark.parametrize("method, name", [("POST", "2.0"), ("PUT", ".zarray")])
def test_a_store_that_is_removed_as_it_is_published_is_no_array(cluster, site, s3_server, bucket, method, name):
    store = f"{bucket}/u.zarr"

    def remove(request):
        if request.command == method and request.path.startswith(f"/{store}/{name}") and "uploads=" not in request.path:
            eventually(lambda: s3_server.sizes(f"{store}/0.0"))
            for path in s3_server.sizes(f"{store}/"):
                s3_server.delete(path)

    site.endpoint.fault = remove
    with pytest.raises(ls.RunFailed, match="u.zarr: parts of it were removed"):
        cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{store}"}).result()
    assert s3_server.load(f"s3://{store}") is None


def test_nor_is_one_whose_publisher_fails_before_it_sees_that(cluster, site, s3_server, bucket):
    store, failures = f"{bucket}/u.zarr", []

    def remove_and_fail(request):
        if request.command == "PUT" and request.path.startswith(f"/{store}/.zarray"):
            for path in s3_server.sizes(f"{store}/"):
                s3_server.delete(path)
            failures.append((403, "AccessDenied"))
        elif failures and request.path.startswith(f"/{store}/.zattrs"):
            return failures.pop()

    site.endpoint.fault = remove_and_fail
    with pytest.raises(ls.RunFailed, match="AccessDenied"):
        cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{store}"}).result()
    eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    assert not s3_server.sizes(f"{store}/")


def test_a_run_that_waits_to_publish_says_why(cluster, site, s3_server, bucket):
    def refuse_to_complete(request):
        if is_a_probe(request):
            return None
        return (503, "ServiceUnavailable") if request.command == "POST" and "uploadId" in request.path else None

    site.endpoint.fault = refuse_to_complete
    run = cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{bucket}/u.npy"})
    limited = cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{bucket}/v.npy"}, time_limit=20)
    eventually(lambda: "ServiceUnavailable" in str(run.status()), 120)
    with pytest.raises(ls.RunFailed, match="time limit"):
        limited.result(120)
    site.endpoint.fault = lambda request: None
    assert np.array_equal(s3_server.load(run.result()["u"].location), X[:, None] + X)


@pytest.mark.parametrize("name", [".zarray", "0.0"])
def test_a_store_takes_nothing_of_another_writers_for_its_own(cluster, site, s3_server, bucket, name):
    store, foreign = f"{bucket}/u.zarr", bytes(700 * X.nbytes)  # As long as a chunk.

    def interfere(request):
        if request.command == "PUT" and request.path.startswith(f"/{store}/.zattrs"):
            s3_server.put(f"{store}/{name}", foreign)

    site.endpoint.fault = interfere
    with pytest.raises(ls.RunFailed, match="u.zarr: it exists already"):
        cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{store}"}).result()
    eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    left = s3_server.sizes(f"{store}/")
    assert s3_server.get(f"{store}/{name}") == foreign
    assert len(left) == 1 if name == ".zarray" else f"{store}/.zarray" not in left


@pytest.mark.parametrize("where", [[], ["--local"]])
def test_the_command_line(cluster, s3_server, bucket, put, own_keys, cli, tmp_path, job, where):
    job.graph.save(tmp_path / "graph")
    inputs = ["-i", f"x={put('in.h5', job.x)}#u", "-i", f"trips=copy:{put('trips.npy', np.int64(5))}"]
    command = ["run", "graph", *where, *inputs, "--write", f"x=s3://{bucket}/x.zarr", "-o", "rest.npz", "--json"]
    summary = json.loads(cli(*command, url=cluster.url).stdout)
    job.check({"x": s3_server.load(summary["outputs"]["x"]["file"]), **np.load(tmp_path / "rest.npz")})
    assert "exists already" in cli(*command, url=cluster.url, code=2).stderr


def test_plain_http(cluster, s3_server, bucket, put):
    def call(method, path, **options):
        return requests.request(method, cluster.url + path, timeout=60, **options)

    url, target = put("x.npy", X), f"s3://{bucket}/u.npy"
    graph = call("POST", "/v1/chunks", data=OUTER.to_bytes(), headers={"Content-Type": "application/octet-stream"})
    body = {"graph": graph.json()["chunks"], "inputs": {"x": {"file": url}}}
    cluster.run(call("POST", "/v1/runs", json={**body, "outputs": {"u": target}}).json()["id"]).result()
    box = {"file": target, "dtype": "float64", "shape": "2100,2100", "start": "5,7", "size": "1,2"}
    assert list(np.frombuffer(call("GET", "/v1/files/data", params=box).content)) == [12, 13]
    for wrong in [{"start": "5"}, {"start": "-1,0"}, {"size": "1,2100"}, {"size": "2090,2090"}, {"dtype": "int64"}]:
        assert call("GET", "/v1/files/data", params=box | wrong).status_code == 400
    server = s3_server.endpoint
    for wrong in [
        {"file": url, "endpoint": server},
        {"file": f"{server}/{bucket}/x.npy"},
        {"file": f"s3://{server.removeprefix('http://')}/{bucket}/x.npy"},
        {"file": f"s3://{bucket}/a/../x.npy"},
    ]:
        assert call("POST", "/v1/runs", json={**body, "inputs": {"x": wrong}}).status_code == 400


def test_what_is_missing_is_named(cluster, bucket, put):
    for url, cause in [(f"s3://{bucket}/x", "no such array"), (f"s3://{bucket}-not/x.npy", "NoSuchBucket")]:
        with pytest.raises(ls.NotFound, match=f"{url}: .*{cause}"):
            cluster.file(url)
    with pytest.raises(ls.NotFound, match="NoSuchBucket"):
        cluster.submit(OUTER, {"x": X}, outputs={"u": f"s3://{bucket}-not/u.npy"})
    with pytest.raises(ls.Invalid, match="lost a slash"):
        cluster.file(Path(put("x.npy", X)))


def test_a_server_that_stays_down_is_named_in_the_end(cluster, site, bucket, put):
    file = cluster.file(put("x.npy", X))
    site.endpoint.fault = lambda request: (503, "ServiceUnavailable")
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(cluster.submit, OUTER, {"x": file})
        writing = pool.submit(cluster.submit, OUTER, {"x": X}, outputs={"u": f"s3://{bucket}/u.npy"})
        try:
            with pytest.raises(ls.Unavailable):
                cluster.file(file.location)
            for submission, name in [(reading, "x.npy"), (writing, "u.npy")]:
                with pytest.raises(ls.Refused, match=f"{name}: the S3 server answers 503"):
                    submission.result(200)
        finally:
            site.endpoint.fault = lambda request: None


def test_users_get_only_their_prefixes_and_workers_no_keys(program, cli, s3_server, bucket, tmp_path):
    root, (coordinator, worker) = tmp_path / "cluster", (f"127.0.0.{n}:{free_ports()}" for n in (1, 2))
    account = s3_server.write_account(tmp_path / "s3.toml")
    cli("init", root, "--coordinators", coordinator, "--workers", worker, "--workers-per-machine", 1, "--s3", account)
    np.save(tmp_path / "x.npy", X)
    mine, other, public = (s3_server.copy_in(tmp_path / "x.npy", f"{bucket}/{each}") for each in ("ada", "adam", "all"))
    login = admin_login(root, coordinator)
    admin = ls.connect(**login)
    nodes = [subprocess.Popen([program, "node", "--config", each]) for each in root.glob("machines/*/node.toml")]
    try:
        eventually(admin.workers)
        ada = ls.connect(**{**login, "token": cli("user", "add", "ada", **login).stdout.strip()})
        with pytest.raises(ls.Denied, match="until an admin lists"):
            ada.file(mine)
        cli("user", "folders", "ada", "--read", f"s3://{bucket}/all/", "--write", f"s3://{bucket}/ada", **login)
        run = ada.submit(OUTER, {"x": ada.file(public)}, outputs={"u": f"s3://{bucket}/ada/u.npy"})
        assert np.array_equal(run.result()["u"][3], X + 3) and ada.file(mine)[9] == 9
        for forbidden in [
            lambda: ada.file(other),
            lambda: ada.file(f"s3://{bucket}", "adam"),
            lambda: ada.submit(OUTER, {"x": ls.FileArray(other, None, OUTER.inputs["x"], copy=True)}),
            lambda: ada.submit(OUTER, {"x": X}, outputs={"u": f"s3://{bucket}/all/u.npy"}),
        ]:
            with pytest.raises(ls.Denied, match="outside the folders"):
                forbidden()
        with pytest.raises(ls.Invalid, match="must have no"):
            ada.file(f"s3://{bucket}/ada", "../adam")
        assert s3_server.secret_key not in json.dumps([run.status(), run.report(), admin.health(), admin.workers()])
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
    keys = s3_server.access_key.encode(), s3_server.secret_key.encode()
    holders = [file for file in filter(Path.is_file, root.rglob("*")) if any(key in file.read_bytes() for key in keys)]
    assert holders == [root / "machines" / coordinator.replace(":", "-") / "s3.toml"]
