"""Real answers against the OpenAPI description. A unit test checks that it lists exactly the routes."""

import numpy as np
import requests
from launch_support import eventually

TYPES = {"object": dict, "array": list, "string": str, "integer": int, "number": (int, float), "boolean": bool}


def flatten(schema, description):
    if "$ref" in schema:
        return flatten(description["components"]["schemas"][schema["$ref"].rpartition("/")[2]], description)
    if "allOf" not in schema:
        return schema
    parts = [flatten(part, description) for part in schema["allOf"]]
    return {"type": "object", "properties": {k: v for part in parts for k, v in part["properties"].items()}}


def mismatches(value, schema, description, where):
    schema = flatten(schema, description)
    if value is None and schema.get("nullable"):
        return
    if not isinstance(value, TYPES[schema["type"]]) or value not in schema.get("enum", [value]):
        yield f"{where} is {value!r}"
    elif isinstance(value, list):
        for item in value:
            yield from mismatches(item, schema["items"], description, f"{where}[]")
    elif isinstance(value, dict) and ("properties" in schema or "additionalProperties" in schema):
        for name, item in value.items():
            if described := schema.get("properties", {}).get(name) or schema.get("additionalProperties"):
                yield from mismatches(item, described, description, f"{where}.{name}")
            else:
                yield f"{where}.{name} isn't described"


def test_every_field_of_an_answer_is_described(cluster, job, tmp_path):
    np.save(tmp_path / "x.npy", job.x)
    description = requests.get(f"{cluster.url}/v1/openapi.json", timeout=30).json()
    upload = cluster.upload(job.x)
    ended = cluster.submit(job.graph, job.inputs, timeline=True)
    ended.result()
    running = cluster.submit(job.graph, job.endless, checkpoint_every=0.1)
    eventually(lambda: running.status()["checkpoints"])

    file, shape = f"?file={tmp_path}/x.npy", ",".join(map(str, job.x.shape))
    box = f"&dtype={job.x.dtype}&shape={shape}&size={shape}&start={'0,' * job.x.ndim}"
    found = set()
    for path, methods in description["paths"].items():
        content = methods.get("get", {}).get("responses", {}).get("200", {}).get("content", {})
        if "application/json" not in content:
            continue
        ids = [upload.id] if "arrays" in path else [ended.id, running.id]
        path += {"/v1/files": file, "/v1/files/stamp": file + box}.get(path, "")
        answers = [requests.get(cluster.url + path.format(id=each, name="admin"), timeout=30) for each in ids]
        assert answers[0].ok, path
        for answer in filter(lambda answer: answer.ok, answers):
            found.update(mismatches(answer.json(), content["application/json"]["schema"], description, path))
    running.cancel()
    assert found == set()
