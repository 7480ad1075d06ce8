"""The rows of tests/cluster/test_no_cliffs.py split as well when JAX writes them."""

import cliffs
import jax
import jax.numpy as jnp
import pytest
from cliffs import boxes
from traffic import assert_split_with_little_traffic

import loomsplit as ls


class Namespace:
    """jax.numpy, and what Loomsplit has under jax.lax's names."""

    def __getattr__(self, name):
        return getattr(jnp if hasattr(jnp, name) else jax.lax, name)


@pytest.mark.parametrize("row", boxes.PORTABLE, ids=lambda row: row.name)
def test_memory_and_bytes_received_fall_with_the_width(row, tmp_path):
    cliffs.check(row, *cliffs.trace(row, ls.from_jax, xp=Namespace(), loop=jax.lax.fori_loop), tmp_path)


WITHIN_ROWS = {
    "take": lambda row, j: row[j],
    "window": lambda row, j: jax.lax.dynamic_slice(row, [j], [2]),
    "scatter-add": lambda row, j: row.at[j].add(1.0),
}


@pytest.mark.parametrize("name", WITHIN_ROWS)
def test_computed_indices_under_vmap_send_no_rows(name, tmp_path):
    def fn(xp, x, i):
        return jax.vmap(WITHIN_ROWS[name])(x, (x[:, 0] * 1e9).astype("int32") % 7)

    row = cliffs.Row(name, fn, lambda n: (n, 8), n=1 << 20)
    graph, inputs = cliffs.trace(row, ls.from_jax, xp=Namespace(), loop=jax.lax.fori_loop)
    assert_split_with_little_traffic(graph, inputs, 8, 1024, tmp_path)
