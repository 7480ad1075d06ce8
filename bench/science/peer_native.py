"""A program with FFTW, OpenBLAS and Numba, on all allowed cores: python -m bench.science.peer_native NAME [SCALE].

Prints the seconds of three calls after a first one, which compiles and plans. The last answer is checked.
"""

import os
import sys
import time

import numba
import numpy as np
import pyfftw
import scipy.fft
import scipy.linalg as la
from numba import prange

from .programs import SCIENCE

THREADS = len(os.sched_getaffinity(0))
parallel = numba.njit(parallel=True)


@parallel
def _curl(v, w, out):
    for i in prange(v.shape[1]):
        for j in range(v.shape[2]):
            for k in range(v.shape[3]):
                a, b, c = v[0, i, j, k], v[1, i, j, k], v[2, i, j, k]
                out[0, i, j, k], out[1, i, j, k], out[2, i, j, k] = a, b, c
                out[3, i, j, k] = 1j * (w[j] * c - k * b)
                out[4, i, j, k] = 1j * (k * a - w[i] * c)
                out[5, i, j, k] = 1j * (w[i] * b - w[j] * a)


@parallel
def _cross(u, factor, out):
    for i in prange(u.shape[1]):
        out[0, i] = factor * (u[1, i] * u[5, i] - u[2, i] * u[4, i])
        out[1, i] = factor * (u[2, i] * u[3, i] - u[0, i] * u[5, i])
        out[2, i] = factor * (u[0, i] * u[4, i] - u[1, i] * u[3, i])


@parallel
def _stage(f, v, base, share, w, dt, nu, out):
    n = len(w)
    for i in prange(n):
        for j in range(n):
            for k in range(v.shape[3]):
                k2, q = w[i] ** 2 + w[j] ** 2 + k * k, (w[i], w[j], float(k))
                kept = 1.0 if max(abs(w[i]), abs(w[j]), k) < n / 3 else 0.0
                p = (q[0] * f[0, i, j, k] + q[1] * f[1, i, j, k] + q[2] * f[2, i, j, k]) * (1 / max(k2, 1))
                for d in range(3):
                    rate = kept * (f[d, i, j, k] - q[d] * p) - nu * k2 * v[d, i, j, k]
                    out[d, i, j, k] = share * base[d, i, j, k] + (1 - share) * (v[d, i, j, k] + dt * rate)


def spectral_flow(scale, u):
    n, steps = u.shape[1], 4 if scale == "small" else 10
    w = np.fft.fftfreq(n, 1 / n)
    waves, fields = pyfftw.empty_aligned((6, n, n, n // 2 + 1), complex), pyfftw.empty_aligned((6, n, n, n))
    force, product = pyfftw.empty_aligned((3, n, n, n // 2 + 1), complex), pyfftw.empty_aligned((3, n, n, n))
    inverse = pyfftw.FFTW(waves, fields, (1, 2, 3), "FFTW_BACKWARD", threads=THREADS, planning_timelimit=2)
    forward = pyfftw.FFTW(product, force, (1, 2, 3), threads=THREADS, planning_timelimit=2)

    def run():
        v = scipy.fft.rfftn(u, axes=(1, 2, 3), workers=THREADS)
        guess = np.empty_like(v)
        for _ in range(steps):
            for source, share, target in ((v, 0.0, guess), (guess, 0.5, v)):
                _curl(source, w, waves)
                inverse.execute()
                _cross(fields.reshape(6, -1), float(n) ** -6, product.reshape(3, -1))
                forward.execute()
                _stage(force, source, v, share, w, 0.002, 1 / 1600, target)
        return {"u": scipy.fft.irfftn(v, axes=(1, 2, 3), workers=THREADS)}

    return run


@parallel
def _matern(a, b):
    K = np.empty((len(a), len(b)))
    for i in prange(len(a)):
        for j in range(len(b)):
            r = 5 * np.sqrt((a[i, 0] - b[j, 0]) ** 2 + (a[i, 1] - b[j, 1]) ** 2 + (a[i, 2] - b[j, 2]) ** 2)
            K[i, j] = (1 + r) * np.exp(-r)
    return K


def gaussian_process(scale, x, y, new):
    def run():
        K = _matern(x, x)
        K.flat[::len(x) + 1] += 0.01
        L = la.cholesky(K.T, lower=True, overwrite_a=True, check_finite=False)
        z, V = (la.solve_triangular(L, b, lower=True, check_finite=False) for b in (y, _matern(x, new)))
        return {"weights": la.solve_triangular(L, z, lower=True, trans="T", check_finite=False), "mean": z @ V,
                "variance": 1 - (V * V).sum(axis=0), "evidence": -0.5 * z @ z - np.log(L.diagonal()).sum()}

    return run


@parallel
def _burn(T, fuel, knots, rates):
    for i in prange(len(T)):
        t, f, left = T[i], fuel[i], 0.05
        while left > 0:
            j = np.searchsorted(knots, t, "right") - 1
            r = rates[j] + (rates[j + 1] - rates[j]) * (t - knots[j]) / (knots[j + 1] - knots[j])
            h = min(left, 0.005 / (r * f + 1e-30))
            burnt = f * r * h / (1 + r * h)
            t, f, left = t + burnt, f - burnt, left - h
        T[i], fuel[i] = t, f


@parallel
def _diffuse(a):
    out, m = np.empty_like(a), len(a)
    for i in prange(m):
        for j in range(m):
            for k in range(m):
                around = (a[(i + m - 1) % m, j, k] + a[(i + 1) % m, j, k] + a[i, j - 1, k] + a[i, (j + 1) % m, k]
                          + a[i, j, k - 1] + a[i, j, k + 1 - m])
                out[i, j, k] = a[i, j, k] + 0.05 * (around - 6 * a[i, j, k])
    return out


def ignition(scale, T, knots, rates):
    def run():
        t, fuel = T.copy(), np.ones_like(T)
        for _ in range(3 if scale == "small" else 4):
            _burn(t.reshape(-1), fuel.reshape(-1), knots, rates)
            t, fuel = _diffuse(t), _diffuse(fuel)
        return {"T": t, "fuel": fuel}

    return run


def symmetric_eigenvalues(scale, a):
    return lambda: dict(zip(("eigenvalues", "eigenvectors"), np.linalg.eigh(a)))


def tall_qr(scale, a):
    return lambda: dict(zip("QR", np.linalg.qr(a)))


def main(name, scale="full"):
    _, inputs, check = SCIENCE[name](np, scale, 0)
    run, seconds = globals()[name](scale, **inputs), []
    for _ in range(4):
        start = time.perf_counter()
        out = run()
        seconds.append(f"{time.perf_counter() - start:.3f}")
    check(out)
    print(name, "peer:", *seconds[1:], "s")


if __name__ == "__main__":
    main(*sys.argv[1:])
