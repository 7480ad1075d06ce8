"""What the tests of files by reference share."""

import json

import h5py
import numpy as np
import zarr

import loomsplit as ls


def noise(*shape):
    return np.random.default_rng().random(shape)


def write_safetensors(path, arrays, **wrong_fields):
    header, data = {"__metadata__": {"format": "pt"}}, b""
    for name, x in arrays.items():
        dtype = "BOOL" if x.dtype == bool else f"{x.dtype.kind.upper()}{8 * x.itemsize}"
        ends = [len(data), len(data := data + x.tobytes())]
        header[name] = {"dtype": dtype, "shape": x.shape, "data_offsets": ends} | wrong_fields
    path.write_bytes(len(text := json.dumps(header).encode()).to_bytes(8, "little") + text + data)
    return path


def save(path, array):
    if path.suffix == ".safetensors":
        write_safetensors(path, {"u": array})
    elif path.suffix == ".h5":
        with h5py.File(path, "w") as file:
            file.create_dataset("u", data=array, chunks=True, compression="lzf")
    elif path.suffix == ".zarr":
        zarr.array(array, store=str(path), chunks=333, overwrite=True, write_empty_chunks=False)
    else:
        np.save(path, np.array(array, ">f8", order="F") if path.stem == "fortran" else array)
    return ls.file(path)


def smooth(u, trips):
    def step(_, u):
        return (ls.roll(u, 1, 0) + ls.roll(u, -1, 0) + ls.roll(u, 1, 1) + ls.roll(u, -1, 1)) / 4

    return {"u": ls.fori_loop(0, trips, step, u, name="steps"), "corner": u[-3:, 5:9], "sum": u.T[::2].sum()}


def smoothing(u):
    return ls.trace(smooth, u=u, trips=0)


def submit_and_then(cluster, action, graph, inputs, **options):
    """`action` comes before the run's start."""
    cluster.drain("local")
    try:
        run = cluster.submit(graph, inputs, **options)
        action()
    finally:
        cluster.drain("local", False)
    return run
