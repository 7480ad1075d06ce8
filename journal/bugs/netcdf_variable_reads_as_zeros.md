# netCDF was taken for plain HDF5

- **Found by** an independent tester (a model). Scripts: netcdf_variable_reads_as_zeros.py and netcdf_variable_loses_records.py.
- **Showed as** zeros for `lon(lat, lon)` or a bare dimension, and as too few records for a variable that was last written before its neighbours. Both then broadcast.
- **Cause.** netCDF keeps an empty dataset for each dimension, and stores a variable of that name as `_nc4_non_coord_NAME`. An unlimited dimension is as long as its longest variable, in any group (`nc4_find_dim_len` in its source).
- **Fix.** `formats/netcdf.cpp` follows those three rules. A dimension with no values is refused by name, and isn't listed. Unwritten records have the fill value, and are refused if there is none. A file with none of netCDF's marks keeps h5py's shapes.
- **A regression.** A tester (a model) found that a UTF-8 attribute named `CLASS` then made a plain dataset unreadable, since HDF5 converts no character set: hdf5_utf8_attribute_refuses_a_dataset.py. Such texts are now read in their own.
- **Tests.** `tests/python/test_netcdf.py` compares random files with the library that wrote them. `test_a_scale_of_plain_hdf5_lengthens_nothing`.
- **Cost.** Opening a variable with an unlimited dimension reads every dataset's header, as netCDF's own library does.
- **Two more regressions,** found by an independent tester (a model).
  - hdf5_neighbour_spoils_a_plain_dataset.py: asking for the shape of a virtual dataset elsewhere in the file crashed the parser. Those are now skipped (`test_a_virtual_dataset_spoils_no_neighbour`). With `--newer`, a neighbour that this HDF5 can't open caused a refusal, which it now does only in netCDF (`test_an_unreadable_neighbour_matters_only_in_netcdf`).
  - netcdf_on_s3_takes_minutes_to_open.py: with 400 variables and 30 ms a request, `ls.file` took 40 s for 0.3, and every reader of the run did the same. Loading now takes the pinned shape (`test_loading_a_netcdf_variable_reads_no_neighbours_header`), and a request brings at least 4 KiB. `ls.file` then took 25 s, and the run 50 s, once each. The script still fails: it allows 200 requests, and its 400 headers lie 256 KiB apart. Fetching them side by side wasn't tried.
