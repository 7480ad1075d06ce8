"""`ls.file` on this machine, with files that NumPy, h5py, zarr-python and xarray wrote. Workers read alike."""

import json
import os
import pickle
import shutil
from pathlib import Path

import h5py
import numcodecs
import numpy as np
import pytest
import xarray
import zarr
from file_support import write_safetensors

import loomsplit as ls

DTYPES = ["?", "i1", "u1", *(order + code for code in "f2 f4 f8 i2 i4 i8 u2 u4 u8 c8 c16".split() for order in "<>")]
SHAPES = [(), (0,), (3, 0), (1,), (5, 7, 3)]


def values(shape, dtype="f8"):
    """Any bits, so also NaNs with payloads."""
    size = int(np.prod(shape)) * np.dtype(dtype).itemsize
    return np.random.default_rng(size).integers(0, 2 if dtype == "?" else 256, size, "u1").view(dtype).reshape(shape)


def assert_holds(file, expected):
    expected = np.asarray(expected)
    native = expected.astype(expected.dtype.newbyteorder("="))
    assert (file.shape, file.dtype) == (native.shape, native.dtype)
    assert file.read().tobytes() == native.tobytes()


def save_npy(folder, array):
    np.save(folder / "u.npy", array)
    return folder / "u.npy"


def save_fortran(folder, array):
    return save_npy(folder, np.array(array, order="F"))


def save_hdf5(folder, array, **options):
    with h5py.File(folder / "u.h5", "w") as file:
        file.create_dataset("u", data=array, **options)
    return folder / "u.h5"


def save_safetensors(folder, array):
    return write_safetensors(folder / "u.safetensors", {"u": array})


def save_zarr(folder, array, **options):
    zarr.array(array, store=str(folder / "u.zarr"), overwrite=True, **options)
    return folder / "u.zarr"


@pytest.mark.parametrize("save", [save_npy, save_fortran, save_hdf5, save_zarr])
def test_every_dtype_byte_order_and_shape(tmp_path, save):
    cases = [((9, 4), dtype) for dtype in DTYPES] + [(shape, ">f8") for shape in [*SHAPES, (70, 9001), (2500, 30, 11)]]
    for shape, dtype in cases:
        assert_holds(ls.file(save(tmp_path, values(shape, dtype))), values(shape, dtype))


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"compression": "gzip", "shuffle": True, "fletcher32": True},
        {"compression": "lzf"},
        {"compression": "szip"},
        {"scaleoffset": 0},
        {"maxshape": (None, None)},
    ],
    ids=str,
)
def test_hdf5s_filters(tmp_path, options):
    array = values((1100, 1000), "i4") % 50
    assert_holds(ls.file(save_hdf5(tmp_path, array, chunks=(130, 70), **options), "u"), array)


def test_hdf5_with_a_chunk_for_each_row(tmp_path):
    array = values((200_000, 3))
    with h5py.File(tmp_path / "u.h5", "w") as file:
        dataset = file.create_dataset("u", array.shape, "f8", chunks=(1, 3))
        for first in range(0, len(array), 1000):
            dataset[first : first + 1000] = array[first : first + 1000]
    assert_holds(ls.file(tmp_path / "u.h5"), array)


def test_hdf5s_groups_links_and_unwritten_values(tmp_path):
    with h5py.File(tmp_path / "u.h5", "w", libver="latest", userblock_size=1024) as file:
        file.create_dataset("a/u", (50, 40), "f4", chunks=(8, 8), fillvalue=-1)[3:20, 5] = 2
        file.create_dataset("never", (5,), "i2")
        file["link"] = h5py.SoftLink("/a/u")
    with h5py.File(tmp_path / "u.h5") as file:
        for name in ("a/u", "/a/u", "never", "link"):
            assert_holds(ls.file(tmp_path / "u.h5", name), file[name])
    for name in (None, "a", "b/c"):
        with pytest.raises(ls.Invalid, match=r"u\.h5.*: a/u, never"):
            ls.file(tmp_path / "u.h5", name)


def test_hdf5_never_leads_to_another_file(tmp_path):
    other = save_hdf5(tmp_path, np.ones(4))
    layout = h5py.VirtualLayout((4,), "f8")
    layout[:] = h5py.VirtualSource(other, "u", (4,))
    with h5py.File(tmp_path / "links.h5", "w") as file:
        file["link"] = h5py.ExternalLink(other, "u")
        file.create_dataset("raw", (4,), "u1", external=[(str(other), 0, 4)])
        file.create_virtual_dataset("virtual", layout)
    for name in ("link", "raw", "virtual"):
        with pytest.raises(ls.Invalid, match="other (datasets or )?file"):
            ls.file(tmp_path / "links.h5", name)


def test_an_hdf5_file_that_is_being_written_is_refused(tmp_path):
    with h5py.File(save_hdf5(tmp_path, np.ones(4)), "r+"), pytest.raises(ls.Invalid, match="open for writing"):
        ls.file(tmp_path / "u.h5")


@pytest.mark.parametrize(
    "options",
    [
        {"compressor": None},
        *({"compressor": each} for each in (numcodecs.Zstd(), numcodecs.GZip(), numcodecs.Zlib(), numcodecs.LZ4())),
        {"compressor": numcodecs.Blosc("zstd", shuffle=2)},
        {"filters": [numcodecs.Shuffle(4)]},
        {"order": "F"},
        {"dimension_separator": "/"},
    ],
    ids=str,
)
def test_zarr_2s_codecs(tmp_path, options):
    array = values((50, 31, 9), "i4") % 50
    assert_holds(ls.file(save_zarr(tmp_path, array, chunks=(13, 40, 4), **options)), array)


@pytest.mark.parametrize("dtype, fill", [(">f4", np.nan), ("f2", -np.inf), ("i2", -3), ("?", True), ("c16", 1 - 2j)])
def test_absent_chunks_have_the_fill_value(tmp_path, dtype, fill):
    array = zarr.open(str(tmp_path / "u.zarr"), "w", shape=(9, 9), chunks=(4, 4), dtype=dtype, fill_value=fill)
    array[5, 5] = 0
    assert_holds(ls.file(tmp_path / "u.zarr"), array)


def test_zarr_3(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("zarr3_samples.zip"), tmp_path)
    stores = sorted(tmp_path.glob("*.zarr"))
    assert len(stores) == 18
    for store in stores:
        assert_holds(ls.file(store, "u" if store.stem == "xarray" else None), np.load(store.with_suffix(".npy")))
    for shard in (tmp_path / "sharded.zarr/c/0/0/0", tmp_path / "index_first.zarr/c/0/0/0"):
        shard.write_bytes(shard.read_bytes()[:-1])
        with pytest.raises(ls.Invalid, match="cut short"):
            ls.file(shard.parents[3]).read()


@pytest.mark.parametrize("dtype", [each for each in DTYPES if np.dtype(each).kind in "iu"])
def test_integers_of_few_bits_and_unnamed_members_of_enumerations(tmp_path, dtype):
    narrow = h5py.h5t.py_create(dtype).copy()
    narrow.set_precision(7)
    with h5py.File(tmp_path / "u.h5", "w") as file:
        h5py.h5d.create(file.id, b"counts", narrow, h5py.h5s.create_simple((3,)))
        file["counts"][:] = np.array([-5, 30, 60])
        file.create_dataset("flags", data=[1, 2, 3], dtype=h5py.enum_dtype({"a": 1, "b": 2}, dtype))
    with h5py.File(tmp_path / "u.h5") as file:
        for name, dataset in file.items():
            assert_holds(ls.file(tmp_path / "u.h5", name), dataset[:])


def test_a_scale_of_plain_hdf5_lengthens_nothing(tmp_path):
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file.create_dataset("t", data=[0, 1, 2], maxshape=[None]).make_scale("t")
        file.create_dataset("u", data=[5, 6], maxshape=[None]).dims[0].attach_scale(file["t"])
        file["u"].attrs["NAME"] = "of any length"
        file["u"].attrs.create("CLASS", "fixé".encode(), dtype=h5py.string_dtype("utf-8", 9))
    assert_holds(ls.file(tmp_path / "u.h5", "u"), [5, 6])


@pytest.mark.parametrize("is_netcdf", [False, True])
def test_a_virtual_dataset_spoils_no_neighbour(tmp_path, is_netcdf):
    x, unlimited = np.arange(24.0).reshape(6, 4), h5py.h5s.UNLIMITED
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file.create_dataset("t", data=x[:, 0], maxshape=[None]).make_scale("t")
        file.create_dataset("u", data=x, maxshape=(None, 4)).dims[0].attach_scale(file["t"])
        layout = h5py.VirtualLayout((6, 4), "f8", maxshape=(None, 4))
        layout[:unlimited] = h5py.VirtualSource("frames.h5", "u", (6, 4), maxshape=(None, 4))[:unlimited]
        file.create_virtual_dataset("frames", layout)
        if is_netcdf:
            file.attrs["_NCProperties"] = "version=2"
    assert_holds(ls.file(tmp_path / "u.h5", "u"), x)
    with pytest.raises(ls.Invalid, match="lie in other datasets"):
        ls.file(tmp_path / "u.h5", "frames")


@pytest.mark.parametrize("is_netcdf", [False, True])
def test_an_unreadable_neighbour_matters_only_in_netcdf(tmp_path, is_netcdf):
    with h5py.File(path := tmp_path / "u.h5", "w") as file:
        file.create_dataset("t", data=[0, 1], maxshape=[None]).make_scale("t")
        file.create_dataset("u", data=[5, 6], maxshape=[None]).dims[0].attach_scale(file["t"])
        offset = file.create_dataset("later", data=np.ones(7)).id.get_offset()
        if is_netcdf:
            file.attrs["_NCProperties"] = "version=2"
    layout = b"\x01" + offset.to_bytes(8, "little")  # Its version comes first.
    path.write_bytes(path.read_bytes().replace(b"\x03" + layout, b"\x09" + layout))
    with pytest.raises(ls.Invalid, match="bad version"):
        ls.file(path, "later")
    if is_netcdf:
        with pytest.raises(ls.Invalid, match="`later` can't be read"):
            ls.file(path, "u")
    else:
        assert_holds(ls.file(path, "u"), [5, 6])


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::RuntimeWarning")
def test_what_xarray_wrote(tmp_path):
    data = xarray.Dataset({"u": (("t", "x"), np.arange(60.0).reshape(6, 10))}, {"x": np.arange(10)})
    data.to_netcdf(tmp_path / "d.nc", encoding={"u": {"zlib": True}}, unlimited_dims=["t"])
    data.to_zarr(tmp_path / "d.zarr")
    data.to_netcdf(tmp_path / "classic.nc", format="NETCDF3_64BIT")
    for location, name in [("d.nc", "u"), ("d.zarr", "u"), ("d.zarr/u/", None)]:
        assert_holds(ls.file(f"{tmp_path}/{location}", name), data["u"])
    for location, cause in [("d.zarr", "name one"), ("d.nc", "name one"), ("classic.nc", "nccopy")]:
        with pytest.raises(ls.Invalid, match=cause):
            ls.file(tmp_path / location)


def test_safetensors_of_every_dtype_and_shape(tmp_path):
    arrays = {f"layer.{code}": values((9, 4), code) for code in "? i1 u1 f2 f4 f8 i2 i4 i8 u2 u4 u8 c8".split()}
    arrays |= {str(shape): values(shape) for shape in [*SHAPES, (70, 9001)]}
    path = write_safetensors(tmp_path / "model.safetensors", arrays)
    for name, array in arrays.items():
        assert_holds(ls.file(path, name), array)
    assert ls.file(path, "(70, 9001)")[3:60:7, 8000:].tobytes() == arrays["(70, 9001)"][3:60:7, 8000:].tobytes()
    for name in (None, "layer", "__metadata__"):
        with pytest.raises(ls.Invalid, match=r"name one of its tensors: \(\), .*layer\.f4"):
            ls.file(path, name)


@pytest.mark.parametrize("entry, cause", [
    ({"dtype": "F8_E4M3"}, "F8_E4M3 is not supported"), ({"shape": [3, 3]}, "wrong size"),
    ({"shape": [-2, -3]}, "damaged"), ({"shape": [2.5, 3]}, "damaged"), ({"shape": [2**62, 4]}, "over the limit"),
    ({"data_offsets": [8, 56]}, "cut short"), ({"data_offsets": [2**64 - 48, 0]}, "damaged"), ({"dtype": 5}, "damaged"),
])
def test_a_wrong_header_of_safetensors_is_refused(tmp_path, entry, cause):
    with pytest.raises(ls.Invalid, match=cause):
        ls.file(write_safetensors(tmp_path / "u.safetensors", {"u": values((2, 3))}, **entry))


@pytest.mark.parametrize("save", [save_npy, save_hdf5, save_safetensors, save_zarr])
def test_a_file_that_is_cut_short_is_named(tmp_path, save):
    path = save(tmp_path, values((100, 10)))
    cut = path / "0.0" if path.is_dir() else path
    for size in (cut.stat().st_size - 1, 3, 0):
        os.truncate(cut, size)
        with pytest.raises(ls.Invalid, match=f"{path}: .*cut short"):
            ls.file(path).read()


def test_damaged_hdf5_never_harms_the_caller(tmp_path):
    path = save_hdf5(tmp_path, np.arange(400.0).reshape(20, 20), chunks=(5, 5), compression="gzip")
    whole, random, refused = np.fromfile(path, "u1"), np.random.default_rng(0), 0
    for _ in range(40):
        damaged = whole.copy()
        damaged[random.integers(8, len(whole), 30)] = random.integers(0, 256, 30)
        damaged.tofile(path)
        try:
            ls.file(path)[:20, :20]
        except ls.Invalid as error:
            assert str(path) in str(error)
            refused += 1
    assert refused > 20  # HDF5 has no checksum over some of its bytes.


def test_what_is_no_array_is_refused_with_the_cause(tmp_path):
    np.savez(tmp_path / "u.npz", u=[1])
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "u.csv").write_text("1,2\n3,4\n")
    huge = tmp_path / "huge.zarr"
    zarr.open(str(huge), "w", shape=(1,), dtype="f8")
    (huge / ".zarray").write_text(json.dumps(json.loads((huge / ".zarray").read_text()) | {"shape": [2**62]}))
    for location, cause in [
        (tmp_path / "u.npz", "archive"),
        (tmp_path / "pipe", "pipe"),
        (tmp_path / "u.csv", "not a .npy file"),
        (tmp_path, "no Zarr store"),
        (huge, "over the limit"),
        (save_npy(tmp_path, np.array(["a"])), "dtype"),
        (save_hdf5(tmp_path, np.array([b"a"])), "text"),
        (save_zarr(tmp_path, np.ones(3), compressor=numcodecs.BZ2()), "bz2"),
        ("\udcff.npy", "UTF-8"),
        ("gs://bucket/u.npy", "can't use gs://"),
        ("s3://bucket/u.npy", "lacks AWS_ENDPOINT_URL"),
    ]:
        with pytest.raises(ls.Invalid, match=cause):
            ls.file(location)
    with pytest.raises(ls.NotFound, match="absent.npy"):
        ls.file(tmp_path / "absent.npy")


def test_indexing_reads_a_part(tmp_path):
    array = np.arange(2100 * 30 * 11.0).reshape(2100, 30, 11)
    file, at = ls.file(save_fortran(tmp_path, array)), np.s_
    for index in (at[5], at[-1, 2, 3], at[900:2090:7], at[..., ::-3], at[4:2], at[:, 3], at[()], at[7, ..., 1:]):
        assert isinstance(file[index], type(array[index])) and np.array_equal(file[index], array[index])
    for index, error in [(2100, IndexError), (at[1, 1, 1, 1], IndexError), ([1, 2], TypeError)]:
        with pytest.raises(error):
            file[index]


def test_a_file_is_an_example_and_a_local_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    file = pickle.loads(pickle.dumps(ls.file(save_npy(tmp_path, np.arange(6.0)).name)))
    monkeypatch.chdir("/")
    graph = ls.trace(lambda x: x["u"] * 2, x={"u": file})
    assert ls.run_local(graph, {"x": {"u": file}}).tolist() == [0, 2, 4, 6, 8, 10]
    save_npy(tmp_path, np.arange(7.0))
    with pytest.raises(ls.Invalid, match=r"u\.npy: it has changed from float64\[6\]"):
        ls.run_local(graph, {"x": {"u": file}})
