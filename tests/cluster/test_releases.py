"""A cluster gives the bits of its client's local run, or refuses, naming both releases."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
from test_client_failover import proxy

import loomsplit as ls

OLD_GRAPH = Path(__file__).parents[1] / "samples/0.1.0/unfinished.graph"
GRAPH, INPUTS = ls.trace(lambda x: {"y": x + 1}, x=0), {"x": 1}


@pytest.fixture(scope="module")
def cluster():
    with ls.LocalCluster(workers=1) as started:
        yield started


@pytest.fixture
def client_that_sends():
    with contextlib.ExitStack() as stack:
        yield lambda cluster, headers: ls.connect(
            stack.enter_context(proxy(cluster.url, headers={"Loomsplit-Release": None, **headers}))
        )


@pytest.mark.parametrize("headers, release", [
    ({"Loomsplit-Release": "0.3.0+0123456789abcdef"}, "0.3.0+0123456789abcdef"),
    ({}, "0.1.0"),  # As its command line.
    ({"User-Agent": "python-urllib3/1.26.12"}, "0.1.0"),  # As its Python package.
])
def test_a_client_of_another_release_can_read_but_not_submit(cluster, client_that_sends, headers, release):
    client, graph = client_that_sends(cluster, headers), ls.load(OLD_GRAPH)
    both = re.escape(f"client is Loomsplit {release} and the cluster is {ls.__version__}+")
    with pytest.raises(ls.Refused, match=both):
        client.submit(graph, {"rounds": 1})
    with pytest.raises(ls.Refused, match=both):
        client.sweep(graph, [{"rounds": 1}])
    assert client.run(cluster.submit(GRAPH, INPUTS).id).result()["y"] == 2


def test_plain_callers_and_releases_with_the_same_arithmetic_are_served(cluster, client_that_sends):
    renamed = cluster.health()["release"].replace(ls.__version__, "9.9.9", 1)
    for headers in ({"User-Agent": "curl/8"}, {"Loomsplit-Release": renamed}):
        result = client_that_sends(cluster, headers).submit(ls.load(OLD_GRAPH), {"rounds": 0}).result()
        assert np.array_equal(result["state"], [1, 2])
    assert client_that_sends(cluster, {}).submit(GRAPH, INPUTS).result()["y"] == 2


def test_both_clients_notice_a_cluster_that_is_too_old_to_check(cluster, cli):
    def as_first_release(path, _, body):
        return json.dumps({"ok": True, "version": "0.1.0"}).encode() if path == "/v1/health" else body

    with proxy(cluster.url, as_first_release) as url:
        with pytest.raises(ls.Refused, match="and the cluster is 0.1.0,"):
            ls.connect(url).submit(GRAPH, INPUTS)
        refused = cli("submit", OLD_GRAPH, "-i", "rounds=1", url=url, code=4)
    assert f"Loomsplit {ls.__version__}+" in refused.stderr and "the cluster is 0.1.0," in refused.stderr


def test_the_release_names_the_sleef_that_is_loaded(cluster, tmp_path):
    (library,) = (mapped.path for mapped in psutil.Process().memory_maps() if "libsleef" in mapped.path)
    (tmp_path / "libsleef.so.3").symlink_to(shutil.copy(library, tmp_path / "libsleef.so.3.99.0"))
    source = f"import loomsplit as ls; ls.connect({cluster.url!r}).submit(ls.trace(lambda x: [x], x=0), dict(x=1))"
    environment = {**os.environ, "LD_LIBRARY_PATH": str(tmp_path)}
    done = subprocess.run([sys.executable, "-c", source], env=environment, capture_output=True, text=True, timeout=60)
    assert "Refused" in done.stderr and "sleef3.99.0 and the cluster is" in done.stderr
