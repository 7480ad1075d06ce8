"""`python -m bench.whole.jax_peer NAME SCALE SEED` prints the seconds of a call under `jax.jit`, once compiled."""

import dataclasses
import sys
from time import perf_counter
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import scipy.sparse as sp
from jax.experimental.sparse import BCSR

from .everyday import EVERYDAY
from .form import Array
from .held_out import HELD_OUT
from .programs import PROGRAMS


class Namespace:
    """jax.numpy, with the loops and what else it lacks under Loomsplit's names."""

    def __getattr__(self, name: str) -> Any:
        in_lax = name in ("while_loop", "fori_loop", "scan", "cond", "top_k", "dynamic_slice")
        return getattr(jax.lax if in_lax else jnp, name)

    segment_sum = staticmethod(jax.ops.segment_sum)
    logsumexp = staticmethod(jax.nn.logsumexp)
    random = jax.random


@dataclasses.dataclass
class Matrix:
    """Multiplies as BCSR. The pattern of its transpose is made beforehand."""

    data: Array
    columns: Array
    starts: Array
    rows: Array
    transposed: Any
    shape: tuple[int, ...]

    def __matmul__(self, x: Array) -> Array:
        return BCSR((self.data, self.columns, self.starts), shape=self.shape, indices_sorted=True) @ x

    def diagonal(self) -> Array:
        return jax.ops.segment_sum(jnp.where(self.rows == self.columns, self.data, 0), self.rows, self.shape[0])

    @property
    def T(self) -> "Matrix":
        order, columns, starts = self.transposed
        return Matrix(self.data[order], columns, starts, None, None, self.shape[::-1])


def to_jax(a: Array) -> Array:
    if not sp.issparse(a):
        return jnp.asarray(a)
    t = sp.csr_matrix((np.arange(a.nnz), a.indices, a.indptr), a.shape).T.tocsr()
    parts = a.data, a.indices, a.indptr, a.tocoo().row, (t.data, t.indices, t.indptr)
    data, columns, starts, rows, transposed = jax.tree.map(jnp.asarray, parts)
    return Matrix(data, columns, starts, rows, transposed, a.shape)


def main(name: str, scale: str, seed: str) -> None:
    jax.config.update("jax_enable_x64", True)
    jax.tree_util.register_dataclass(Matrix, ["data", "columns", "starts", "rows", "transposed"], ["shape"])
    fn, inputs, check = (PROGRAMS | EVERYDAY | HELD_OUT)[name](Namespace(), scale, int(seed))
    inputs = jax.block_until_ready({key: to_jax(a) for key, a in inputs.items()})
    compiled = jax.jit(fn).lower(**inputs).compile()
    start = perf_counter()
    outputs = jax.block_until_ready(compiled(**inputs))
    print(perf_counter() - start)
    check({key: np.asarray(a) for key, a in outputs.items()})


if __name__ == "__main__":
    main(*sys.argv[1:])
