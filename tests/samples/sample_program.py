"""The program in the samples. Its arithmetic is exact, so no release may give it another answer."""

import numpy as np
import scipy.sparse

import loomsplit as ls

MODULUS = 2**31 - 1
MULTIPLIER = 48271
STEPS = 100
USER, SHARE = "ada", 2

INPUTS = {"seeds": np.arange(1, 17).reshape(2, 8), "mask": np.arange(8) % 3 == 0}
# The first logs enough to fill a segment of its own. The second lasts long enough to be cancelled.
SHORT_ROUNDS, LONG_ROUNDS = 1500, 10_000


def generators(seeds, mask, rounds):
    """Steps Lehmer's generator on two devices. It has nested loops, a branch, a check, a log and every dtype."""

    def step(_, parts):
        new = []
        for d, part in enumerate(reversed(parts)):
            with ls.device(d):
                new.append(part * MULTIPLIER % MODULUS)
        return new

    def one_round(i, parts):
        ls.log("first", parts[0][0])
        return ls.fori_loop(0, STEPS, step, parts, name="step")

    ls.check(rounds > 0, "there must be a round")
    state = ls.stack(ls.fori_loop(0, rounds, one_round, [seeds[0], seeds[1]], name="round"))
    return _views_of(ls.cond(rounds % 2 == 0, lambda x: x, lambda x: -x, state), mask)


def _views_of(state, mask):
    return {
        "int64": state,
        "int32": np.where(mask, state, 0).astype(np.int32),
        "float64": state.astype(np.float64) / 4,
        "float32": (state % 1000).astype(np.float32),
        "bool": state % 2 == 0,
    }


def answer(rounds):
    """The outputs after an even number of rounds, worked out without Loomsplit."""
    return _views_of(INPUTS["seeds"] * pow(MULTIPLIER, STEPS * rounds, MODULUS) % MODULUS, INPUTS["mask"])


def logged(rounds):
    return [pow(MULTIPLIER, STEPS * i, MODULUS) for i in range(rounds)]


SAVING_INPUTS = {"A": scipy.sparse.csr_matrix(np.roll(np.eye(8), 1, 1) + np.eye(8)), "u": np.arange(8.0)}
# Enough saved values to fill a segment of their list.
SAVING_ROUNDS = 1100


def saving(A, u, rounds):
    """Has what graphs gained after 0.1.0: saves, nests, a hint, and a sparse argument's width and diagonal."""

    def step(_, u):
        ls.save("u", u)
        return (A @ u + A.diagonal()) % 1009

    return {"last": (ls.fori_loop(0, rounds, step, ls.shard(u), name="time"), rounds)}


def saved(rounds):
    """The values that `saving` saves, and then its result."""
    values = [SAVING_INPUTS["u"]]
    for _ in range(rounds):
        values.append((SAVING_INPUTS["A"] @ values[-1] + 1) % 1009)
    return np.array(values)


STORAGE_DTYPES = "int8 int16 uint8 uint16 uint32 uint64 float16 complex64 complex128".split()
STORAGE_INPUTS = {name: np.arange(1, 5).astype(name) for name in STORAGE_DTYPES}


def storage(**arrays):
    """Needs version 3 of the graph file. It uses each dtype that came with that."""
    results = {name: x * STORAGE_INPUTS[name][::-1] + x for name, x in arrays.items()}
    return {**results, "bfloat16": (arrays["float16"].astype(ls.bfloat16) + 256).astype(np.float32)}


def stored():
    """With 8 bits, 257 and 259 round to the even neighbour."""
    results = {name: np.array([5, 8, 9, 8], name) for name in STORAGE_DTYPES}
    return {**results, "bfloat16": np.float32([256, 258, 260, 260])}


# Large enough for the site's store, and small once compressed.
LARGE = np.arange(1 << 17) % 7


def large(x, y):
    ls.save("twice", 2 * x)
    return {"kept": x + y + 1, "filed": x - y}
