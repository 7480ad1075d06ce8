"""Matrices of partial differential equations on grids."""

import functools
import itertools

import numpy as np
import scipy.sparse as sp


def diffusion(conductivity, stretch=None, is_held=True):
    """By finite volumes. Unless it is held at one side, it is singular."""
    k = np.asarray(conductivity, float)
    total = sp.diags(np.pad(k[:1] * is_held, [(0, len(k) - 1)] + [(0, 0)] * (k.ndim - 1)).ravel())
    for axis, factor in enumerate(stretch or [1] * k.ndim):
        parts = [sp.diags([-1.0, 1.0], [0, 1], (n - 1, n)) if i == axis else sp.eye(n) for i, n in enumerate(k.shape)]
        difference = functools.reduce(functools.partial(sp.kron, format="csr"), parts)
        total = total + difference.T @ sp.diags(2 * factor / (abs(difference) @ (1 / k.ravel()))) @ difference
    return total.tocsr().sorted_indices()


def elasticity(shape, lame=1.5, layers=1.0):
    """A block of multilinear elements that is clamped at one end, and its rigid modes.

    `layers` has the stiffness of each layer of elements along the last axis.
    """
    rank = len(shape)

    def integral(axis, first, second):
        """Of two hat functions, each of which may be differentiated."""
        own = {(0, 0): [[1 / 3, 1 / 6], [1 / 6, 1 / 3]], (1, 1): [[1, -1], [-1, 1]], (1, 0): [[-0.5, -0.5], [0.5, 0.5]],
               (0, 1): [[-0.5, 0.5], [-0.5, 0.5]]}[axis == first, axis == second]
        line = np.zeros((shape[axis] + (axis == 0),) * 2)
        for i, stiffness in enumerate(np.broadcast_to(layers if axis == rank - 1 else 1, len(line) - 1)):
            line[i:i + 2, i:i + 2] += stiffness * np.array(own)
        return sp.csr_matrix(line[axis == 0:, axis == 0:])

    pairs = {
        pair: functools.reduce(functools.partial(sp.kron, format="csr"), [integral(x, *pair) for x in range(rank)])
        for pair in itertools.product(range(rank), repeat=2)
    }
    laplacian, unit = sum(pairs[i, i] for i in range(rank)), np.eye(rank)
    matrix = sum(
        sp.kron(lame * pairs[i, j] + pairs[j, i] + (i == j) * laplacian, np.outer(unit[i], unit[j]), "csr")
        for i, j in pairs
    )
    x = np.indices(shape).reshape(rank, -1)
    shifts = [np.kron(np.ones(x.shape[1]), direction) for direction in unit]
    turns = [np.kron(x[i], unit[j]) - np.kron(x[j], unit[i]) for i, j in itertools.combinations(range(rank), 2)]
    return matrix.tocsr().sorted_indices(), np.stack(shifts + turns, 1)
