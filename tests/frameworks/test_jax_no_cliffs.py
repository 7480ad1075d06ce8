"""The rows of tests/cluster/test_no_cliffs.py split as well when JAX writes them."""

import cliffs
import jax
import jax.numpy as jnp
import pytest
from cliffs import boxes

import loomsplit as ls


class Namespace:
    """jax.numpy, and what Loomsplit has under jax.lax's names."""

    def __getattr__(self, name):
        return getattr(jnp if hasattr(jnp, name) else jax.lax, name)


@pytest.mark.parametrize("row", boxes.PORTABLE, ids=lambda row: row.name)
def test_memory_and_bytes_received_fall_with_the_width(row, tmp_path):
    cliffs.check(row, *cliffs.trace(row, ls.from_jax, xp=Namespace(), loop=jax.lax.fori_loop), tmp_path)
