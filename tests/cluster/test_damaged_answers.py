"""A proxy's cache gives the same damaged answer again and again, over `http`."""

import itertools

import numpy as np
import zarr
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
