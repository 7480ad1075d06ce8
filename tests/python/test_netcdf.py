"""`ls.file` against the netCDF library, on random files that it wrote."""

import netCDF4
import numpy as np
import pytest

import loomsplit as ls

NAMES = ["time", "lat", "lon", "depth"]
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def write_group(group, random, dimensions):
    """Variables may have dimensions' names, and different numbers of records."""
    for name in random.choice(NAMES, 3, replace=False):
        dimensions[name] = group.createDimension(name, random.choice([None, 2, 3]))
    for name in random.choice([*NAMES, "u", "v"], 4, replace=False):
        axes = random.choice(list(dimensions), random.integers(1, 4), replace=False)
        dtype, fill = random.choice(["i1", "u2", "i4", "i8", "f4", "f8"]), random.choice([None, 7])
        group.createVariable(name, dtype, tuple(axes), fill_value=fill, zlib=bool(random.integers(2)))
    for variable in group.variables.values():
        shape = [random.integers(5) if each.isunlimited() else len(each) for each in variable.get_dims()]
        if all(shape):
            variable[tuple(map(slice, shape))] = random.integers(10, 100, shape)


@pytest.mark.parametrize("seed", range(25))
def test_every_name_has_netcdfs_values_or_is_no_variable(tmp_path, seed):
    path, random, dimensions = tmp_path / "random.nc", np.random.default_rng(seed), {}
    with netCDF4.Dataset(path, "w") as file:
        write_group(file, random, dimensions)
        write_group(file.createGroup("inner"), random, dimensions)
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        for group in file, file["inner"]:
            for name, variable in group.variables.items():
                # The library misplaces values if one read passes the last record of an axis other than the first.
                want = np.array([variable[at] for at in np.ndindex(variable.shape)]).reshape(variable.shape)
                got = ls.file(path, f"{group.path}/{name}")
                assert got.dtype == variable.dtype and np.array_equal(got.read(), want), name
                assert np.array_equal(got[1:], want[1:]) and np.array_equal(got[..., -1:], want[..., -1:]), name
            for name in group.dimensions.keys() - group.variables.keys():
                with pytest.raises(ls.Invalid, match=f"{name}.*a dimension with no values"):
                    ls.file(path, f"{group.path}/{name}")


def test_the_only_variable_needs_no_name(tmp_path):
    with netCDF4.Dataset(tmp_path / "grid.nc", "w") as file:
        file.createDimension("lat", 2), file.createDimension("lon", 1)
        file.createVariable("lon", "f4", ("lat", "lon"))[:] = [[10], [11]]
    assert ls.file(tmp_path / "grid.nc").read().tolist() == [[10], [11]]


def test_unwritten_records_with_no_fill_value_are_refused(tmp_path):
    with netCDF4.Dataset(tmp_path / "days.nc", "w") as file:
        file.createDimension("day", None)
        for name, records in {"flow": 3, "rain": 1}.items():
            file.createVariable(name, "f8", ("day",), fill_value=False)[:records] = 5
    assert ls.file(tmp_path / "days.nc", "flow").read().tolist() == [5, 5, 5]
    with pytest.raises(ls.Invalid, match="rain.*fewer records"):
        ls.file(tmp_path / "days.nc", "rain")
