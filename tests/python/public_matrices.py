"""Ill-conditioned matrices that Debian's scilab-doc installs.

From the Harwell-Boeing collection: bcsstk24, the stiffness of a winter sports arena, and arc130, A. R. Curtis's laser
problem. From the SPARSKIT collection: utm300, a tokamak's plasma, and ex14, a flow from FIDAP.
"""

import functools
import re
from pathlib import Path

import numpy as np
import scipy.sparse as sp

FOLDER = Path("/usr/share/scilab/modules/umfpack/demos")


def _numbers(lines, fortran_format):
    width = int(re.search(r"[IDE](\d+)", fortran_format)[1])
    fields = (line[at:at + width] for line in lines for at in range(0, len(line.rstrip()), width))
    return np.array([float(field.replace("D", "E")) for field in fields])


@functools.cache
def public(name):
    """SciPy's `hb_read` takes no symmetric matrix, and no file with a right-hand side."""
    (path,) = FOLDER.glob(f"{name}.r?a")
    _, counts, kind, formats, *lines = path.read_text().splitlines()
    _, *lengths, right_sides = map(int, counts.split())
    parts = np.split(lines[1:] if right_sides else lines, np.cumsum(lengths))
    starts, rows, values = map(_numbers, parts, formats.split()[:3])
    A = sp.csc_matrix((values, rows.astype(int) - 1, starts.astype(int) - 1))
    return (A + sp.tril(A, -1).T if kind.startswith("RSA") else A).tocsr()
