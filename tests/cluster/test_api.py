"""The HTTP API itself, as a client that checks nothing would use it."""

import base64
import hashlib
import http.client
import json

import numpy as np
import pytest

import loomsplit as ls


@pytest.fixture
def api(cluster):
    def call(method, path, body=None, **headers):
        connection = http.client.HTTPConnection(cluster.url.removeprefix("http://"))
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        connection.request(method, path, data, {"Content-Type": "application/json", **named})
        response = connection.getresponse()
        is_json = response.headers["Content-Type"] == "application/json"
        return response.status, json.load(response) if is_json else response.read()

    return call


def chunks(*pieces):
    return [{"sha256": hashlib.sha256(piece).hexdigest(), "bytes": len(piece)} for piece in pieces]


def submission(api, job, graph=None):
    pieces = [graph or job.graph.to_bytes(), job.x[0].tobytes(), job.x[1].tobytes(), np.int64(5).tobytes()]
    sizes = ",".join(str(len(piece)) for piece in pieces)
    assert api("POST", f"/v1/chunks?sizes={sizes}", b"".join(pieces)) == (200, {"chunks": chunks(*pieces)})
    inputs = {
        "x": {"dtype": "float64", "shape": [2, 50], "chunks": chunks(*pieces[1:3])},
        "trips": {"dtype": "int64", "shape": [], "chunks": chunks(pieces[3])},
    }
    return {"graph": chunks(pieces[0]), "inputs": inputs}


def assert_error(answer, status, cause):
    assert answer[0] == status and cause in answer[1]["error"]["message"], answer


def test_a_run_by_hand(api, job, cluster):
    _, run = api("POST", "/v1/runs", submission(api, job))
    outputs = cluster.run(run["id"]).result()
    job.check(outputs)
    path = f"/v1/runs/{run['id']}/outputs/data"
    assert api("GET", path) == (200, outputs["trips"].tobytes() + outputs["x"].tobytes())
    assert_error(api("GET", f"{path}?first=1&count={2**64 - 1}"), 400, "only")


@pytest.mark.parametrize("size", [0, 2047, 2048])
def test_a_small_result_comes_with_the_status_that_asks_for_it(api, cluster, size):
    x = np.arange(size)
    run = cluster.submit(ls.trace(lambda x: {"x": x + 1, "sum": ls.sum(x)}, x=x), {"x": x})
    result = run.result()
    assert result["sum"] == x.sum() and np.array_equal(result["x"], x + 1) and result["x"].flags.writeable
    path = f"/v1/runs/{run.id}"
    expected = api("GET", f"{path}/outputs")[1]
    if size < 2048:
        expected["data"] = base64.b64encode(x.sum().tobytes() + (x + 1).tobytes()).decode()
    assert api("GET", f"{path}?result=1")[1]["result"] == expected
    assert "result" not in api("GET", path)[1]


def test_a_long_array_is_streamed_whole(api, cluster):
    x = np.random.default_rng().random(1_200_000)
    assert api("GET", f"/v1/arrays/{cluster.upload(x).id}/data") == (200, x.tobytes())


def test_the_server_names_the_chunks_that_it_lacks(api, job):
    body, fresh = submission(api, job), np.random.default_rng().bytes(400)
    body["inputs"]["x"]["chunks"][1:] = chunks(fresh)
    status, answer = api("POST", "/v1/runs", body)
    assert (status, answer["error"]["missing"]) == (409, [hashlib.sha256(fresh).hexdigest()])


@pytest.mark.parametrize(
    "dtype, shape, data, cause",
    [("int64", [], "!", "not base64"), ("int64", [], "AAAA", "bytes"), ("bool", [1], "Ag==", "0 or 1"),
     ("bool", [90_000], "A" * 120_000, "at most 65536")],
    ids=["text", "size", "boolean", "long"],
)
def test_enclosed_data_is_checked(api, job, dtype, shape, data, cause):
    body = submission(api, job)
    body["inputs"]["trips"] = {"dtype": dtype, "shape": shape, "data": data}
    assert_error(api("POST", "/v1/runs", body), 400, cause)


def test_a_chunk_cannot_be_given_another_size(api, job):
    body = submission(api, job)
    first, second = body["inputs"]["x"]["chunks"]
    first["bytes"], second["bytes"] = 8, 792
    assert api("POST", "/v1/runs", body)[0] == 409


def test_a_damaged_graph_is_refused(api, job):
    assert_error(api("POST", "/v1/runs", submission(api, job, job.graph.to_bytes()[:-9])), 400, "graph")


@pytest.mark.parametrize(
    "spoil, cause",
    [
        (lambda body: body["inputs"].pop("x"), "x"),
        (lambda body: body["inputs"].update(extra=body["inputs"]["x"]), "extra"),
        (lambda body: body["inputs"]["x"].update(shape=[50, 2]), "float64[2,50]"),
        (lambda body: body["inputs"]["x"].update(dtype="int64"), "float64[2,50]"),
        (lambda body: body["inputs"]["x"].update(dtype="float16"), "float16"),
        (lambda body: body["inputs"]["x"].update(shape=[-2, -50]), "input `x`"),
        (lambda body: body["inputs"]["x"]["chunks"].pop(), "800 bytes"),
        (lambda body: body["inputs"].update(x=7), "input `x`"),
        (lambda body: body["graph"][0].update(sha256="../x"), "hexadecimal"),
        (lambda body: body.pop("graph"), "graph"),
        (lambda body: body.update(timelimit=3), "timelimit"),
        (lambda body: body["inputs"]["x"].update(order="F"), "order"),
        (lambda body: body["inputs"].update(x={"array": "0" * 32, "slice": [0, 1]}), "slice"),
        (lambda body: body["inputs"].update(x={"run": "1", "output": "x", "dtype": "bool"}), "dtype"),
        (lambda body: body["inputs"]["x"].update(data=""), "chunks"),
        (lambda body: body["inputs"]["x"]["chunks"][0].update(offset=8), "offset"),
        (lambda body: body["inputs"].update({"x" * 257: body["inputs"]["x"]}), "1 to 256 bytes"),
    ],
)
def test_a_wrong_submission_is_refused_with_its_cause(api, job, spoil, cause):
    body = submission(api, job)
    spoil(body)
    assert_error(api("POST", "/v1/runs", body), 400, cause)


@pytest.mark.parametrize(
    "method, path, body, status, cause",
    [
        ("POST", "/v1/runs", b"{", 400, "not JSON"),
        ("POST", "/v1/runs", b"\xff\xfe", 400, "not JSON"),
        ("POST", "/v1/runs", b"[]", 400, "object"),
        ("POST", "/v1/runs", b'{"graph":' + b"[" * 20, 400, "nested"),
        ("POST", "/v1/runs/1/cancel", {"force": True}, 400, "force"),
        ("POST", "/v1/chunks", b"", 400, "size"),
        ("POST", "/v1/chunks?sizes=2,2", b"abc", 400, "shorter"),
        ("POST", "/v1/chunks?sizes=2", b"abc", 400, "longer"),
        pytest.param("POST", "/v1/chunks", bytes(5 << 20), 400, "at most", id="long chunk"),
        ("GET", "/v1/runs/1?wait=nan", None, 400, "wait"),
        ("GET", "/v1/runs?state=asleep", None, 400, "asleep"),
        ("GET", "/v1/arrays/%ff%00", None, 404, "no uploaded array"),
        ("GET", "/v2/runs", None, 404, "openapi.json"),
        ("PUT", "/v1/users/ada", {"token_hash": "0" * 64}, 400, "no tokens"),
    ],
)
def test_a_wrong_request_gets_a_clear_error(api, method, path, body, status, cause):
    assert_error(api(method, path, body), status, cause)


def test_a_sweep_is_measured_before_its_shared_inputs_are_copied(api):
    inputs = {f"{n:0256}": {"dtype": "bool", "shape": [0], "data": ""} for n in range(300)}
    body = {"graph": chunks(b"graph"), "inputs": inputs, "runs": [{}] * 1000}
    assert_error(api("POST", "/v1/sweeps", body), 400, "names")


def test_a_deleted_runs_data_is_not_served_from_memory(api, cluster):
    run = cluster.submit(ls.trace(lambda x: (ls.save("s", x), x + 1)[1], x=0.0), {"x": 1.0})
    list(run.logs(follow=True))
    paths = [f"/v1/runs/{run.id}/{end}" for end in ("outputs/data", "saved/data?index=0")]
    assert [api("GET", path)[0] for path in paths] == [200, 200]
    run.delete()
    assert [api("GET", path)[0] for path in paths] == [404, 404]


def test_a_key_of_0_is_a_key_and_an_empty_one_is_refused(cluster, cli, job, tmp_path):
    first, again = (cluster.sweep(job.graph, [job.inputs], key=0)[0].id for _ in range(2))
    assert first == again
    ls.trace(lambda: {}).save(tmp_path / "g.graph")
    assert "empty" in cli("submit", "g.graph", "--key", "", url=cluster.url, code=2).stderr


def test_a_web_page_cannot_use_a_cluster_without_tokens(api):
    assert_error(api("GET", "/v1/runs", Host="pages.example"), 401, "loopback")
    assert_error(api("POST", "/v1/chunks", b"abc", Origin="https://pages.example"), 401, "web pages")
    assert_error(api("POST", "/v1/chunks", b"abc", Content_Type="text/plain"), 400, "Content-Type")


def test_health_metrics_and_the_description(api):
    assert api("GET", "/v1/health")[1]["workers"] == 4
    assert "/v1/runs" in api("GET", "/v1/openapi.json")[1]["paths"]
    assert b'loomsplit_api_requests_total{route="GET /v1/health",status="200"}' in api("GET", "/metrics")[1]
