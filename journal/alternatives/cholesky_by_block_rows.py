"""Left-looking Cholesky with the blocks of rows as a batch axis, for a multiple of 16 rows. See ../dense-factors.md."""

import loomsplit as ls
from loomsplit._symbolic.array import apply


def cholesky(a, count=16):
    size, step = len(a), len(a) // count
    a = a.reshape(count, step, size)
    known, rows = a[:, :, :0], []
    for k in range(count):
        column = a[k:, :, k * step:(k + 1) * step]
        if k:
            column = column - known @ known[0].T
        corner = apply("cholesky", [column[0]])
        rows.append(ls.pad(ls.concatenate([known[:1], corner[None]], 2), [(0, 0), (0, 0), (0, size - (k + 1) * step)]))
        if k + 1 < count:
            corners = ls.broadcast_to(corner, (count - k - 1, step, step))
            known = ls.concatenate([known[1:], apply("solve_triangular", [corners, column[1:].mT], [1, 0]).mT], 2)
    return ls.concatenate(rows).reshape(size, size)
