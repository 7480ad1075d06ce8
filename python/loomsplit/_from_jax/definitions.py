"""Primitives that are defined by a JAX function, which is traced and imported in their place.

JAX and the libraries on top of it give the compiler such a function for many of theirs. The others are written here.
Only this module reaches into JAX's private ones.
"""

import functools
import inspect
from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax
from jax._src.interpreters import mlir, pxla
from jax.experimental import sparse
from jax.extend import source_info_util

from ..errors import Invalid
from . import folds, matrices
from .calls import settings_of


def _registered(primitive: Any) -> Callable[..., Any] | None:
    """The function that `mlir.lower_fun` was given."""
    entry = mlir._platform_specific_lowerings["cpu"].get(primitive) or mlir._lowerings.get(primitive)
    rule: Any = getattr(entry, "rule", None)
    return inspect.getclosurevars(rule).nonlocals["fun"] if getattr(rule, "__name__", "") == "f_lowered" else None


def _for_each_key(function: Callable[[Any], Any], keys: Any) -> Any:
    for _ in keys.shape:
        function = jax.vmap(function)
    return function(jax.random.key_data(keys))


def _old_split(keys: Any, shape: Any) -> Any:
    words = _for_each_key(lambda key: keys.dtype._impl.split(key, shape), keys)
    return jax.random.wrap_key_data(words, impl=jax.random.key_impl(keys))


def _old_bits(keys: Any, bit_width: int, shape: Any) -> Any:
    return _for_each_key(lambda key: keys.dtype._impl.random_bits(key, bit_width, shape), keys)


def _unsigned(x: Any) -> Any:
    return lax.bitcast_convert_type(x, f"uint{8 * x.dtype.itemsize}")


def _population_count(x: Any) -> Any:
    """Neighbouring fields are added, and so double in width."""
    counts, width = _unsigned(x), 8 * x.dtype.itemsize
    for field in (2**i for i in range(width.bit_length() - 1)):
        mask = counts.dtype.type((2**width - 1) // (2**field + 1))
        counts = (counts & mask) + (counts >> field & mask)
    return counts.astype(x.dtype)


def _leading_zeros(x: Any) -> Any:
    smeared = _unsigned(x)
    for i in range((8 * x.dtype.itemsize).bit_length() - 1):
        smeared |= smeared >> 2**i
    return _population_count(~smeared).astype(x.dtype)


def _next_after(x: Any, target: Any) -> Any:
    bits = _unsigned(x)
    moved = lax.bitcast_convert_type(jnp.where((x < target) == (x > 0), bits + 1, bits - 1), x.dtype)
    moved = jnp.where(x == 0, jnp.sign(target) * jnp.finfo(x.dtype).smallest_subnormal, moved)
    return jnp.where((x < target) | (x > target), moved, jnp.where(x == target, target, jnp.nan))


def _reduce_precision(x: Any, exponent_bits: int, mantissa_bits: int) -> Any:
    own, result = jnp.finfo(x.dtype), x
    if (dropped := own.nmant - mantissa_bits) > 0:
        bits = _unsigned(x)
        bits += bits.dtype.type(2 ** (dropped - 1) - 1) + (bits >> dropped & 1)
        result = lax.bitcast_convert_type(bits >> dropped << dropped, x.dtype)
    if exponent_bits < own.nexp:
        limit = 2.0 ** 2 ** (exponent_bits - 1)
        result *= jnp.where(abs(result) >= limit, jnp.inf, abs(result) >= 4 / limit).astype(x.dtype)
    return jnp.where(jnp.isnan(x), x, result)


def _approximate_top_k(x: Any, k: int, reduction_dimension: int, is_max_k: bool, **_: Any) -> Any:
    """For the least, the two zeros tie."""
    indices = lax.top_k(x if is_max_k else 0 - x, k, axis=reduction_dimension)[1]
    return jnp.take_along_axis(x, indices, reduction_dimension), indices


def _csr_product(data: Any, indices: Any, indptr: Any, dense: Any, lhs_spinfo: Any, **options: Any) -> Any:
    matrix = sparse.BCSR((data, indices, indptr), shape=lhs_spinfo.shape)
    return sparse.bcoo_dot_general(matrix.to_bcoo(), dense, **options)


_DEFINITIONS: dict[str, Callable[..., Any]] = {
    "population_count": _population_count, "clz": _leading_zeros, "nextafter": _next_after,
    "reduce_precision": _reduce_precision, "approx_top_k": _approximate_top_k,
    "random_split": _old_split, "random_bits": _old_bits, "bcsr_dot_general": _csr_product,
    **folds.DEFINITIONS, **matrices.DEFINITIONS,
}


def _with_own_refs(traced: Any) -> Any:
    """A ref that the function closes over is a constant, as an array would be. A run can't write to it."""
    if any(type(effect).__name__ in ("WriteEffect", "AccumEffect") for effect in traced.effects):
        raise Invalid("the function writes to a ref that it closes over; pass its value in, and return the new one")
    values = [x[...] if isinstance(x, jax.Ref) else x for x in traced.consts]

    def with_copies(*arguments: Any) -> Any:
        constants = [jax.new_ref(x) if isinstance(old, jax.Ref) else x for x, old in zip(values, traced.consts)]
        return jax.core.eval_jaxpr(traced.jaxpr, constants, *arguments)

    return jax.make_jaxpr(with_copies)(*traced.in_avals)


def without_refs(traced: Any) -> Any:
    """Reads and writes of `jax.new_ref` become functions of arrays, as they do in `jit`."""
    if any(isinstance(constant, jax.Ref) for constant in traced.consts):
        traced = _with_own_refs(traced)
    has_refs = any(type(effect).__name__ == "InternalMutableArrayEffect" for effect in traced.effects)
    return pxla._discharge_internal_refs(traced) if has_refs else traced


def definition_of(equation: Any) -> Any:
    """A jaxpr with the equation's inputs and outputs, or None."""
    function = _DEFINITIONS.get(equation.primitive.name) or _registered(equation.primitive)
    if function is None:
        return None
    source = equation.source_info
    with (
        source_info_util.user_context(source.traceback, name_stack=source.name_stack), settings_of(equation),
        jax.numpy_dtype_promotion("standard"), jax.numpy_rank_promotion("allow"),
    ):
        traced = jax.make_jaxpr(functools.partial(function, **equation.params))(*(var.aval for var in equation.invars))
    for found, wanted in zip(traced.out_avals, (var.aval for var in equation.outvars)):
        if (found.shape, found.dtype) != (wanted.shape, wanted.dtype):
            raise Invalid(f"with these options it would give {found.str_short()}, and not {wanted.str_short()}")
    return traced
