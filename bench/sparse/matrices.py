"""Matrices whose entries all differ: each is the Laplacian of a graph with random weights, plus a little."""

from pathlib import Path
from typing import Any

import numpy as np
import scipy.io
import scipy.sparse as sp
from scipy.sparse.csgraph import reverse_cuthill_mckee
from scipy.spatial import Delaunay

Matrix = Any
KINDS = ("p7", "p27", "block", "mesh", "shuffled")
BLOCK = 3


def _graph(kind: str, side: int) -> Matrix:
    line = sp.diags([1.0, 1.0, 1.0], [-1, 0, 1], (side, side), format="csr")
    if kind == "p7":
        return sp.kronsum(sp.kronsum(line, line), line, "csr")
    if kind in ("p27", "block"):
        cube = sp.kron(sp.kron(line, line, "csr"), line, "csr")
        return cube if kind == "p27" else sp.kron(cube, np.ones((BLOCK, BLOCK)), "csr")
    indptr, neighbours = Delaunay(np.random.default_rng(0).random((side**3, 2))).vertex_neighbor_vertices
    edges = sp.csr_matrix((np.ones(len(neighbours)), neighbours, indptr))
    if kind == "shuffled":
        return edges
    order = reverse_cuthill_mckee(edges, symmetric_mode=True)
    return edges[order][:, order]


def make_matrix(name: str, symmetric: bool) -> Matrix:
    """`name` is a Matrix Market file, or a kind and the cube root of its count of points, as in p27:100."""
    if ":" not in name:
        return sp.csr_matrix(scipy.io.mmread(name), dtype=np.float64)
    kind, side = name.split(":")
    upper = sp.triu(_graph(kind, int(side)), 1, "csr")
    upper.data = np.random.default_rng(1).uniform(0.5, 1.5, upper.nnz)
    weights = upper + (1.0 if symmetric else 1.3) * upper.T
    matrix = (sp.diags(1.001 * np.ravel(weights.sum(1))) - weights).tocsr()
    matrix.sum_duplicates()
    return matrix


def hierarchy(A: Matrix) -> list[dict[str, Matrix]]:
    """By smoothed aggregation of boxes of 27, for a matrix on a cube of points."""
    side = round(A.shape[0] ** (1 / 3))
    if side <= 5:
        return [{"A": A}]
    line = sp.csr_matrix((np.ones(side), np.arange(side) // 3, np.arange(side + 1)))
    boxes = sp.kron(sp.kron(line, line), line, "csr")
    P = (boxes - sp.diags(0.66 / A.diagonal()) @ (A @ boxes)).sorted_indices()
    R = P.T.tocsr()
    return [{"A": A, "P": P, "R": R}, *hierarchy((R @ (A @ P)).sorted_indices())]


def save_problem(folder: Path, levels: list[dict[str, Matrix]], b: Any) -> None:
    """For petsc_rank.py."""
    np.save(folder / "b.npy", b)
    matrices = {"A": levels[0]["A"]} | {f"P{depth}": level["P"] for depth, level in enumerate(levels[:-1])}
    for name, matrix in matrices.items():
        for part in ("indptr", "indices", "data", "shape"):
            np.save(folder / f"{name}_{part}.npy", getattr(matrix, part))
