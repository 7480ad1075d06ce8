"""`ls.shard` only marks an array. tests/cluster/ shows what the compiler makes of that."""

import numpy as np
import pytest
import scipy.sparse
from numpy_oracle import assert_same, run

import loomsplit as ls

X = np.sin(np.arange(24_000.0)).reshape(8000, 3)


@pytest.mark.parametrize("options", [
    {}, {"devices": 7}, {"devices": [5, 1], "axis": -1}, {"devices": range(3)}, {"axis": (1, 0)}, {"axis": ()},
])
def test_a_hint_changes_no_bit(options):
    assert_same(run(lambda x: ls.shard(x, **options).sum(0) + ls.shard(X, **options).sum(), X),
                run(lambda x: x.sum(0) + x.sum(), X))


def test_a_hint_is_one_operation_whatever_the_devices():
    graphs = [ls.trace(lambda x: {"y": ls.shard(x, n, (1, 0))}, x=X) for n in (None, 1, 4096)]
    assert {graph.num_ops for graph in graphs} == {1} and len({graph.to_bytes() for graph in graphs}) == 1


@pytest.mark.parametrize("fn, cause", [
    (lambda x: ls.shard(x, 0), "from 1 to 65536 devices, not 0"),
    (lambda x: ls.shard(x, [1, 1]), "different devices"),
    (lambda x: ls.shard(x, 2.5), "must be an integer"),
    (lambda x: ls.shard(x, 2, axis=1), "axis 1 is out of range"),
    (lambda x: ls.shard(x, axis=(0, -1)), "an axis is repeated"),
    (lambda x: ls.shard(x[0], 2), "out of range for an array of 0 axes"),
    (lambda x: ls.shard(x, 2) + x[1:], r"add\(float64\[6\], float64\[5\]\): the shapes don't broadcast"),
    (lambda x: scipy.sparse.eye(5) @ ls.shard(x, 2), r"sparse matrix of shape \(5, 5\) by Array\(float64\[6\]"),
    (lambda x: scipy.sparse.eye(6, dtype=np.longdouble) @ x, "float128 is not supported"),
    (lambda x: scipy.sparse.csr_matrix(([1.0], [9], [0, 1]), (1, 6)) @ x, "malformed"),
    (lambda x: ls.shard(scipy.sparse.eye(6), 2, axis=1), "only by rows"),
    (lambda x: np.asarray(ls.shard(x, 2)), "NumPy can't use it"),
])
def test_a_mistake_is_named_with_its_line(fn, cause):
    with pytest.raises(ls.Invalid, match=f"{cause}.*at test_hints.py"):
        run(fn, np.ones(6))
