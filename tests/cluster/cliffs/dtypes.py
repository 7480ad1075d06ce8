"""Arrays of the storage dtypes."""

import numpy as np

from . import Row, along_each_axis, on_a_square, on_each_shape


def scrambled(xp, x, i):
    bits = x.view("uint64") * 0x9E3779B97F4A7C15
    return (bits >> 40).astype("uint16") % bits.max().astype("uint8")


def running(xp, x, i, axis):
    bits = x.view("uint64") * 0x9E3779B97F4A7C15
    return xp.cumsum((bits >> 40).astype("uint16"), axis, "uint16") % bits.max().astype("uint8")


def embedded(xp, x, i, table):
    return table[(x[:, 0] * 1e6).astype("uint32") % len(table)] * x[:, :1].astype(table.dtype)


def wave(xp, x, i, u):
    """Its input is complex, and so is what it saves."""
    z = xp.pad(u * xp.exp(1j * x), 1)
    z = z[2:, 1:-1] + z[:-2, 1:-1] + z[1:-1, 2:] + z[1:-1, :-2]
    xp.save("z", z)
    return z / xp.vdot(z, u)


def zeros(shape, dtype):
    return np.broadcast_to(np.zeros((), dtype), shape)


ROWS = [
    *on_each_shape("unsigned", scrambled),
    *along_each_axis("unsigned cumsum", running),
    on_a_square("halves", lambda xp, x, i: xp.softmax(x.astype("bfloat16")) + x.astype("float16").T),
    Row("embedding", embedded, lambda n: (n, 8), lambda n: {"table": zeros((n, 8), "float16")}, n=1 << 23),
    Row("weights", lambda xp, x, i, w: w @ x[:, 0].astype("float16"), lambda n: (n, n),
        lambda n: {"w": zeros((n, n), "float16")}, n=4096, small_factor=True),
    Row("complex", wave, lambda n: (n, n), lambda n: {"u": zeros((n, n), "complex128")}, n=2048),
]
