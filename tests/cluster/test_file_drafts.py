"""What becomes of drafts on S3, and of their outputs' names, once a run has ended."""

import os
import signal
import threading
import time

import numpy as np
import pytest
import requests
import zarr
from launch_support import eventually
from s3_support import FaultyEndpoint, is_a_probe

import loomsplit as ls

FILL = ls.trace(lambda k: {"u": ls.ones((2100, 1100)) * k}, k=1.0)
DENIED = 403, "AccessDenied"


@pytest.fixture
def endpoint(s3_server):
    with FaultyEndpoint(s3_server) as endpoint:
        yield endpoint


@pytest.fixture
def start(s3_server, endpoint, tmp_path):
    account = s3_server.write_account(tmp_path / "s3.toml", endpoint.endpoint)
    return lambda: ls.LocalCluster(workers=1, s3=account, dir=tmp_path / "cluster")


@pytest.fixture
def bucket(s3_server):
    return s3_server.make_bucket()


def test_cleaning_up_after_a_success_leaves_the_name_alone(start, endpoint, s3_server, bucket):
    late, is_known = [], threading.Event()

    def note(request):
        if request.command == "DELETE" and "uploadId" in request.path:
            return  # Aborting an upload touches no object.
        if request.path.startswith(f"/{bucket}/u.zarr") and is_known.is_set() and run.status()["state"] == "succeeded":
            late.append((request.command, request.path))

    endpoint.fault = note
    with start() as cluster:
        run = cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"})
        is_known.set()
        run.result()
        eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    assert not late


def test_a_cancel_lets_a_store_that_is_appearing_finish_first(start, endpoint, s3_server, bucket):
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold_the_metadata(request):
        if request.command == "PUT" and "/.zarray" in request.path:
            is_held.set()
            may_go_on.wait()

    endpoint.fault = hold_the_metadata
    with start() as cluster:
        run = cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"})
        is_held.wait()
        threading.Timer(0.3, may_go_on.set).start()
        assert run.cancel()["state"] == "succeeded"


@pytest.mark.parametrize("name", ["0.0", ".zarray"])
def test_a_write_that_arrives_late_brings_nothing_back(start, endpoint, s3_server, bucket, name):
    writes = []

    def note(request):
        if request.command in ("PUT", "POST") and f"/u.zarr/{name}" in request.path:
            writes.append((request.command, request.path, request.body, dict(request.headers)))

    endpoint.fault = note
    with start() as cluster:
        cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"}).result()
    for path in s3_server.sizes(f"{bucket}/u.zarr/"):
        s3_server.delete(path)
    for method, path, body, headers in list(writes):
        reply = requests.request(method, endpoint.endpoint + path, data=body, headers=headers, timeout=60)
        assert reply.status_code in (200, 404)
    assert writes and not s3_server.sizes(f"{bucket}/u.zarr/")


def test_nor_does_one_of_the_attributes_that_got_no_answer(start, endpoint, s3_server, bucket):
    held = []

    def hold_the_name(request):
        if request.command == "PUT" and "/.zattrs" in request.path and not held:
            held.append(dict(url=endpoint.endpoint + request.path, data=request.body, headers=dict(request.headers)))
            return 504, "GatewayTimeout"

    endpoint.fault = hold_the_name
    with start() as cluster:
        cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"}).result()
    for path in s3_server.sizes(f"{bucket}/u.zarr/"):
        s3_server.delete(path)
    assert requests.put(**held[0], timeout=60).status_code == 403
    assert not s3_server.sizes(f"{bucket}/u.zarr/")


def test_a_store_gets_its_name_though_each_first_try_is_turned_away(start, endpoint, s3_server, bucket):
    last = [""]

    def balance(request):
        is_naming = request.command == "PUT" and "/.zattrs" in request.path
        if "/.zattrs" in request.path:
            last.append(request.command)
        return (503, "ServiceUnavailable") if is_naming and last[-2] != "PUT" else None

    endpoint.fault = balance
    with start() as cluster:
        cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"}).result(120)
    assert (s3_server.load(f"s3://{bucket}/u.zarr") == 7).all()


def test_a_publisher_whose_chunks_are_gone_gives_the_name_back(start, endpoint, s3_server, bucket):
    def lose_the_chunks(request):
        if is_a_probe(request):
            return None
        if request.command == "POST" and "uploadId" in request.path and "/.z" not in request.path:
            return 404, "NoSuchUpload"

    endpoint.fault = lose_the_chunks
    with start() as cluster:
        assert cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.zarr"}).wait()["state"] == "failed"
    assert not s3_server.sizes(f"{bucket}/u.zarr/")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_half_made_store_is_removed_once_the_storage_is_back(start, endpoint, s3_server, bucket, restarts):
    url, refused = f"s3://{bucket}/u.zarr", []

    def fail_from_the_second_chunk_on(request):
        if refused or (request.command == "POST" and "/1.0?" in request.path and "uploadId" in request.path):
            eventually(lambda: s3_server.sizes(f"{bucket}/u.zarr/0.0"))
            refused.append(request.path)
            return DENIED

    def expect_it_gone():
        later = []
        endpoint.fault = lambda request: later.append((request.command, request.path))
        eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
        assert not s3_server.sizes(bucket)
        assert not [path for method, path in later if method in ("PUT", "POST") and "/u.zarr/" in path]

    endpoint.fault = fail_from_the_second_chunk_on
    with start() as cluster:
        assert cluster.submit(FILL, {"k": 7.0}, outputs={"u": url}).wait()["state"] == "failed"
        eventually(lambda: len(refused) > 1)
        if not restarts:
            return expect_it_gone()
    with start():
        expect_it_gone()


@pytest.mark.parametrize("resumes", [False, True])
def test_a_removal_that_is_held_up_hits_no_later_store(start, endpoint, s3_server, bucket, resumes):
    outputs, is_held, may_go_on = {"u": f"s3://{bucket}/u.zarr"}, threading.Event(), threading.Event()

    def refuse_the_metadata_and_hold_the_removals(request):
        if request.command == "PUT" and "/.zarray" in request.path and not is_held.is_set():
            return DENIED
        if request.command == "DELETE" and "/u.zarr/" in request.path and "uploadId" not in request.path:
            assert "X-Amz-Expires=45&" in request.path
            is_held.set()
            may_go_on.wait()

    endpoint.fault = refuse_the_metadata_and_hold_the_removals
    with start() as cluster:
        try:
            run = cluster.submit(FILL, {"k": 7.0}, outputs=outputs)
            assert run.wait()["state"] == "failed" and is_held.wait(60)
            for path in [] if resumes else s3_server.sizes(f"{bucket}/u.zarr/"):
                s3_server.delete(path)
            run = run.resume() if resumes else cluster.submit(FILL, {"k": 7.0}, outputs=outputs)
            eventually(lambda: "being removed" in str(status := run.status()) or status["state"] == "succeeded")
        finally:
            may_go_on.set()
        run.result()
        eventually(lambda: not s3_server.sizes(f"{bucket}/.loomsplit-"))
    assert (s3_server.load(outputs["u"]) == 7).all()


def test_a_bucket_that_fails_keeps_no_draft_in_a_folder(start, endpoint, bucket, tmp_path):
    (folder := tmp_path / "out").mkdir()
    graph = ls.trace(lambda k: {"a": k, "b": -k}, k=1.0)
    endpoint.fault = lambda request: DENIED if request.command == "DELETE" else None
    with start() as cluster:
        cluster.submit(graph, {"k": 7.0}, outputs={"a": f"s3://{bucket}/a.npy", "b": folder / "b.npy"}).result()
        eventually(lambda: os.listdir(folder) == ["b.npy"])


def test_sweeping_in_an_outage_holds_up_no_folder(start, endpoint, bucket, tmp_path):
    graph, is_back = ls.trace(lambda k: {"u": k + 1}, k=1.0), threading.Event()

    def hang_the_sweeps(request):
        if request.command == "DELETE":
            is_back.wait()

    endpoint.fault = hang_the_sweeps
    with start() as cluster:
        try:
            runs = cluster.sweep(graph, [{"k": float(k)} for k in range(80)], outputs={"u": f"s3://{bucket}/{{}}.npy"})
            runs = [*runs, cluster.submit(graph, {"k": 1.0}, outputs={"u": tmp_path / "u.npy"})]
            assert max(run.wait(120)["seconds"]["store"] for run in runs) < 20
        finally:
            is_back.set()


def test_a_slow_read_that_moves_is_not_cut_off(start, endpoint, s3_server, bucket, tmp_path):
    zarr.array(np.arange(60.0), chunks=1, store=str(tmp_path / "x.zarr"))
    with start() as cluster:
        file, slow_until = cluster.file(s3_server.copy_in(tmp_path / "x.zarr", bucket)), time.monotonic() + 30
        endpoint.fault = lambda request: time.sleep(time.monotonic() < slow_until)
        assert np.array_equal(file.read(), np.arange(60.0))


def test_a_dead_attempts_draft_goes_while_the_next_writes(start, endpoint, s3_server, bucket):
    may_go_on = threading.Event()

    def drafts_of_first():
        return [path for path in s3_server.sizes(bucket) if "-1.unfinished/" in path]

    def hold_parts(request):
        if "partNumber" in request.path and "loomsplit-probe" not in request.path:
            may_go_on.wait()

    endpoint.fault = hold_parts
    with start() as cluster:
        try:
            run = cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.npy"})
            eventually(drafts_of_first)
            os.kill(cluster.workers()[0]["pid"], signal.SIGKILL)
            eventually(lambda: not drafts_of_first())
        finally:
            may_go_on.set()
        assert np.all(run.result()["u"].read() == 7)


def test_a_server_that_is_slow_to_answer_the_probe_gets_outputs(start, endpoint, bucket):
    queries = []

    def delay_the_plain_probe(request):
        if "loomsplit-probe" in request.path and "copy-source" not in request.path + str(request.headers).lower():
            queries.append(time.sleep(2.2))

    endpoint.fault = delay_the_plain_probe
    with start() as cluster:
        assert cluster.submit(FILL, {"k": 7.0}, outputs={"u": f"s3://{bucket}/u.npy"}).result()["u"][0, 0] == 7
    assert queries
