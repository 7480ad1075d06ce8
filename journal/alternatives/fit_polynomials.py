"""Prints the coefficients in src/kernels/simd/elementary.h: each series, interpolated exactly at Chebyshev nodes."""

import math
from fractions import Fraction


def fit(series, low, high, count):
    nodes = [Fraction((low + high + (high - low) * math.cos(math.pi * (i + 0.5) / count)) / 2) for i in range(count)]
    newton = [sum(c * x**n for n, c in enumerate(series)) for x in nodes]
    for level in range(1, count):
        for i in range(count - 1, level - 1, -1):
            newton[i] = (newton[i] - newton[i - 1]) / (nodes[i] - nodes[i - level])
    powers = []
    for c, x in zip(reversed(newton), reversed(nodes)):
        powers = [a - x * b for a, b in zip([c, *powers], [*powers, 0])]
    return ", ".join(repr(float(c)) for c in powers)


def tanh_series(terms):
    """From tanh' = 1 - tanh^2. Item n goes with x^(2n + 1)."""
    a = [Fraction(1)]
    for n in range(1, terms):
        a.append(-sum(a[i] * a[n - 1 - i] for i in range(n)) / (2 * n + 1))
    return a


TERMS = range(30)
FITS = {
    "kExp": ([Fraction(1, math.factorial(n + 2)) for n in TERMS], -0.3466, 0.3466, 11, 6),
    "kLog": ([Fraction(2, 2 * n + 3) for n in TERMS], 0, 0.02944, 7, 4),
    "kFineLog": ([Fraction(3, 2 * n + 5) for n in TERMS], 0, 0.02944, 8, 0),
    "kTanh": (tanh_series(31)[1:], 0, 0.625**2, 12, 6),
    "kSin": ([Fraction((-1) ** (n + 1), math.factorial(2 * n + 3)) for n in TERMS], 0, 0.618, 7, 4),
    "kCos": ([Fraction((-1) ** n, math.factorial(2 * n + 4)) for n in TERMS], 0, 0.618, 6, 3),
}

if __name__ == "__main__":
    for kind, column in (("double", 0), ("float", 1)):
        for name, (series, low, high, *counts) in FITS.items():
            if counts[column]:
                print(f"  {kind} {name}[] = {{{fit(series, low, high, counts[column])}}};")
