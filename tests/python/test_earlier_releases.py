"""Programs that release 0.1.0 ran give what they gave then."""

import collections
import enum
import re
import tomllib
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse
from numpy_oracle import assert_same

import loomsplit as ls

ROOT = Path(__file__).parents[2]
X = np.arange(1, 5, dtype=np.float32)
Before, After = collections.namedtuple("Before", "x k"), collections.namedtuple("After", "y n")


class Settings(dict):
    __getattr__ = dict.__getitem__


class Pair(list):
    def first(self):
        return self[0]


class Name(str, enum.Enum):
    y = "y"


def run(fn, later=None, **inputs):
    return ls.run_local(ls.trace(fn, **inputs), {**inputs, **(later or {})})["y"]


@pytest.mark.parametrize("dtype", ["bool", "int8", "uint8", "int16", "uint16", "int32", "uint32"])
@pytest.mark.parametrize("wrap", [lambda A: A, lambda A: ls.shard(A, 2), lambda A: ls.shard(A.T, 2).T, ls.csr_matrix])
@pytest.mark.parametrize("x", [X, X.astype(np.int32)])
def test_a_matrix_of_small_integers_promotes_as_in_scipy(dtype, wrap, x):
    A = scipy.sparse.csr_matrix(np.eye(4, k=1, dtype=dtype))
    assert_same(run(lambda x: {"y": wrap(A) @ x}, x=x), A @ x)


@pytest.mark.parametrize("fn", [
    lambda x: {"y": ls.cond(x[0] > 0, lambda s: s.w, lambda s: -s.w, Settings(w=x))},
    lambda x: {"y": ls.cond(x[0] > 0, lambda s: s[0].data["w"], lambda s: -x, [collections.UserDict(w=x)])},
    lambda x: {"y": ls.cond(x[0] > 0, Pair.first, lambda s: -s.first(), Pair([x, 1]))},
    lambda x: {"y": ls.fori_loop(0, 1, lambda _, s: [s.first(), 1], Pair([x, 0])).first()},
    lambda x: {"y": ls.fori_loop(0, 1, lambda _, s: After(*s), Before(x, 0)).x},
    lambda x: {Name.y: x},
])
def test_containers_and_keys_of_the_users_own_classes(fn):
    assert_same(run(fn, x=X), X)


def test_an_input_named_by_an_enum():
    assert list(ls.trace(lambda p: {"y": p[Name.y]}, p={Name.y: X}).inputs) == ["p.y"]


def test_an_arm_cannot_change_a_container_that_the_other_would_see():
    with pytest.raises(ls.Invalid, match="container of your own class"):
        run(lambda x: {"y": ls.cond(x[0] > 0, lambda s: s.update(w=1.0) or x, lambda s: x * s.w, Settings(w=2.0))}, x=X)


def test_a_later_matrix_may_lack_empty_columns_at_its_end():
    A, later = (scipy.sparse.csr_matrix((X[:2], ([0, 1], [0, last]))) for last in (3, 1))
    assert_same(run(lambda A, x: {"y": A @ x}, {"A": later}, A=A, x=X), np.float32([1, 4]))


def test_all_parts_have_one_version():
    versions = {
        tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"],
        re.search(r"project\(loomsplit VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1],
    }
    assert versions == {ls.__version__}
