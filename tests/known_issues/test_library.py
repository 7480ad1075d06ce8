"""Programs and files that should work, and need no cluster."""

import numcodecs
import numpy as np
import scipy.sparse as sp
import zarr
from issue_support import heavy_issue, known_issue
from numpy_oracle import run

import loomsplit as ls
from loomsplit import solvers


@known_issue
def test_amg_keeps_cg_from_converging():
    random = np.random.default_rng(0)
    links = sp.coo_matrix((np.ones(8000), tuple(random.integers(2000, size=(2, 8000)))), (2000, 2000))
    A, b = sp.csr_matrix(sp.csgraph.laplacian(links + links.T) + 1e-3 * sp.eye(2000)), random.normal(size=2000)
    assert run(lambda A, b: solvers.cg(A, b, M=solvers.amg(A), maxiter=200)[1].converged, A, b)


@known_issue
def test_amg_update_refuses_its_own_pattern():
    A = sp.diags([-1.0, 2, -1], [-1, 0, 1], (300, 300), "csr")
    assert run(lambda A: solvers.amg(A).update(A + sp.eye(300, format="csr"))(A.diagonal()), A).all()


@known_issue
def test_map_runs_unused_results():
    def first_results(table, places):
        return ls.map(lambda i: (table[i], table[i + 1]), places)[0]

    assert run(first_results, np.arange(4.0), np.array([0, 3])).tolist() == [0, 3]


@heavy_issue(120)
def test_short_zarr_with_long_chunks_is_called_damaged(tmp_path):
    zarr.open_array(str(tmp_path / "u.zarr"), "w", shape=(3, 384, 384), chunks=(365, 384, 384), dtype="f8",
                    filters=[numcodecs.Shuffle(8)], compressor=numcodecs.Zstd())[:] = 7
    assert ls.file(tmp_path / "u.zarr")[0, 0, 0] == 7
