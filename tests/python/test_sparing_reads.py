"""A read takes the memory that it needs, and little more."""

import tracemalloc

import h5py
import numcodecs
import numpy as np
import pytest
import zarr

import loomsplit as ls
from loomsplit._base import lazy_array


@pytest.mark.parametrize("steps", [(1000, 1000), (-7, 50), (1, -5000)])
def test_a_strided_slice_holds_little_more_than_it_selects(tmp_path, steps):
    store = zarr.open_array(str(tmp_path / "u.zarr"), "w", shape=(6000, 6000), chunks=(250, 250), fill_value=1)
    store[:500, 4900:] = np.arange(500 * 1100).reshape(500, -1)
    index, file = tuple(slice(None, None, step) for step in steps), ls.file(tmp_path / "u.zarr")
    tracemalloc.start()
    try:
        part, peak = file[index], tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    np.testing.assert_equal(part, store[:][index])
    assert peak < 70 << 20


class Remote(lazy_array.LazyArray):
    values = np.arange(11 * 13 * 17).reshape(11, 13, 17)
    shape, dtype = values.shape, values.dtype

    def _read_box(self, start, out):
        out[...] = self.values[tuple(slice(at, at + count) for at, count in zip(start, out.shape))]


def test_the_pieces_of_any_slice_make_up_numpys(monkeypatch):
    rng, array = np.random.default_rng(0), Remote()
    for _ in range(500):
        monkeypatch.setattr(lazy_array, "_MOST_THINNED_BYTES", 1 << rng.integers(3, 14))
        monkeypatch.setattr(lazy_array, "_BYTES_OF_A_CALL", 1 << rng.integers(3, 14))
        array._tile = tuple(rng.integers(1, 6, 3))
        starts, steps = rng.integers(-11, 11, 3), rng.integers(-5, 6, 3)
        index = tuple(slice(start, None, step) if step else start for start, step in zip(starts, steps))
        np.testing.assert_array_equal(array[index], array.values[index], strict=True)


def test_the_pieces_of_a_strided_slice_are_of_one_version(tmp_path, monkeypatch):
    store = zarr.open_array(str(tmp_path / "u.zarr"), "w", shape=(40, 1 << 20), chunks=(1, 1 << 20))
    file = ls.file(tmp_path / "u.zarr")
    read = file._read_part

    def read_and_change(*arguments):
        read(*arguments)
        store[20, 0] = 1

    monkeypatch.setattr(file, "_read_part", read_and_change)
    with pytest.raises(ls.Invalid, match="changed"):
        file[::20]


def test_a_zarr_array_may_be_far_shorter_than_its_chunks(tmp_path):
    zarr.open_array(str(tmp_path / "u.zarr"), "w", shape=(3, 384, 384), chunks=(250, 384, 384), dtype="f8",
                    filters=[numcodecs.Shuffle(8)], compressor=numcodecs.Zstd())[:] = 7
    assert ls.file(tmp_path / "u.zarr")[0, 0, 0] == 7


def test_an_hdf5_dataset_may_be_far_shorter_than_its_chunks(tmp_path):
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file.create_dataset("u", data=[7.0], maxshape=(None,), chunks=(36 << 20,), compression="lzf", shuffle=True)
    assert ls.file(tmp_path / "u.h5")[0] == 7


def test_a_chunks_file_that_is_far_too_long_is_not_read(tmp_path):
    zarr.save_array(str(tmp_path / "u.zarr"), np.ones(4))
    with open(tmp_path / "u.zarr" / "0", "r+b") as chunk:
        chunk.truncate(400 << 20)
    with pytest.raises(ls.Invalid, match="takes 419430400 bytes to store 32"):
        ls.file(tmp_path / "u.zarr")[0]
