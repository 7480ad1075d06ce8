# netCDF was taken for plain HDF5

- **Found by** an independent tester (a model). Scripts: netcdf_variable_reads_as_zeros.py and netcdf_variable_loses_records.py.
- **Showed as** zeros for `lon(lat, lon)` or a bare dimension, and as too few records for a variable that was last written before its neighbours. Both then broadcast.
- **Cause.** netCDF keeps an empty dataset for each dimension, and stores a variable of that name as `_nc4_non_coord_NAME`. An unlimited dimension is as long as its longest variable, in any group (`nc4_find_dim_len` in its source).
- **Fix.** `formats/netcdf.cpp` follows those three rules. A dimension with no values is refused by name, and isn't listed. Unwritten records have the fill value, and are refused if there is none. A file with none of netCDF's marks keeps h5py's shapes.
- **A regression.** A tester (a model) found that a UTF-8 attribute named `CLASS` then made a plain dataset unreadable, since HDF5 converts no character set: hdf5_utf8_attribute_refuses_a_dataset.py. Such texts are now read in their own.
- **Tests.** `tests/python/test_netcdf.py` compares random files with the library that wrote them. `test_a_scale_of_plain_hdf5_lengthens_nothing`.
- **Cost.** Opening a variable with an unlimited dimension reads every dataset's header. Not timed.
