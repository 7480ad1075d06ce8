"""`ls.fft` against NumPy's."""

import numpy as np
import pytest
from numpy_oracle import run

import loomsplit as ls

# Powers of each radix, mixtures, primes on both sides of the kernel's limit, and lines too long for one kernel.
LENGTHS = [*range(1, 20), 25, 27, 32, 49, 60, 64, 97, 128, 143, 149, 151, 302, 1000, 1009, 4096, 4097, 6561, 10007]


def noise(rng, shape, dtype):
    real, imag = rng.normal(size=(2, *shape))
    return (real + 1j * imag if np.dtype(dtype).kind == "c" else real).astype(dtype)


def agree(name, x, *arguments, **options):
    got = run(lambda x: getattr(ls.fft, name)(x, *arguments, **options), x)
    want = getattr(np.fft, name)(x.astype(np.result_type(x, np.float64)), *arguments, **options)
    single = x.dtype in (np.float16, np.float32, np.complex64)
    assert (got.shape, got.dtype) == (want.shape, f"{want.dtype.kind}{want.itemsize // (1 + single)}")
    assert np.abs(got - want).max(initial=0) <= 12 * np.finfo(got.dtype).eps * np.abs(want).max(initial=0)


@pytest.mark.parametrize("dtype", [np.complex128, np.complex64])
@pytest.mark.parametrize("n", LENGTHS)
def test_every_kind_of_length(n, dtype):
    rng = np.random.default_rng(n)
    shape = [*rng.integers(1, 21 if n < 200 else 3, rng.integers(3))]
    shape.insert(axis := rng.integers(len(shape) + 1), n)
    z = noise(rng, shape, dtype) * dtype(10.0 ** rng.integers(-25, 25))
    agree("fft", z, axis=axis)
    agree("ifft", z, axis=axis)
    agree("rfft", z.real.copy(), axis=axis)
    agree("irfft", z, n, axis)


@pytest.mark.parametrize("seed", range(40))
def test_lengths_axes_and_norms(seed):
    rng = np.random.default_rng(seed)
    z, norm = noise(rng, rng.integers(2, 12, 3), complex), [None, "backward", "ortho", "forward"][seed % 4]
    axes = list(rng.permutation([-3, 1, -1])[:rng.integers(1, 4)])
    lengths = None if seed % 3 else list(rng.integers(1, 15, len(axes)))
    for name in ("fft", "ifft", "rfft", "irfft", "hfft", "ihfft"):
        x = z.real.copy() if name in ("rfft", "ihfft") else z
        agree(name, x, lengths and lengths[0], axes[0], norm)
        if "h" not in name:
            agree(f"{name}n", x, lengths, axes, norm)
            agree(f"{name}{'2n'[seed % 2]}", x, norm=norm)


@pytest.mark.parametrize("dtype", [bool, np.int8, np.int64, np.float16, np.float32])
def test_other_dtypes_and_empty_batches(dtype):
    agree("fft", np.arange(6).astype(dtype))
    agree("rfft", np.ones((0, 5), dtype))


@pytest.mark.parametrize("n", [1, 6, 7])
def test_frequencies_and_shifts(n):
    x = np.arange(3.0 * n).reshape(3, n)

    def helpers(fft, x):
        return fft.fftfreq(n, 0.3), fft.rfftfreq(n), fft.fftshift(x), fft.ifftshift(x, 1)

    np.testing.assert_equal(run(lambda x: helpers(ls.fft, x), x), helpers(np.fft, x))


def test_numpys_own_functions_work_in_loops():
    x = np.random.default_rng(0).normal(size=331)
    got = run(lambda x: ls.fori_loop(0, 3, lambda i, x: 2 * np.fft.irfft(np.fft.rfft(x), len(x)), x), x)
    np.testing.assert_allclose(got, 8 * x, atol=1e-12)


def test_a_nan_stays_in_its_line():
    x = np.ones((9, 12))
    x[4, 3] = np.nan
    assert np.isnan(run(ls.fft.rfft, x)).any(1).tolist() == [i == 4 for i in range(9)]


@pytest.mark.parametrize("fn, message", [
    (lambda x: ls.fft.fft(x, 0), "1 point or more"),
    (lambda x: ls.fft.fft(x[:0]), "1 point or more"),
    (lambda x: ls.fft.irfft(x[:1]), "1 point or more"),
    (lambda x: ls.fft.fft(x, norm="unit"), "norm must be"),
    (lambda x: ls.fft.fft2(x), "axis -2 is out of range"),
    (lambda x: ls.fft.fftn(x, (2, 2), (0,)), "2 lengths for 1 axes"),
    (lambda x: ls.fft.rfft(x * 1j), "complex"),
])
def test_bad_arguments_are_refused(fn, message):
    with pytest.raises(ls.Invalid, match=message):
        ls.trace(fn, x=np.ones(4))
