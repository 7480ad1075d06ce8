# Rare HDF5 integers differed from h5py's

- **Found by** an independent tester (a model). Script: hdf5_integers_differ_from_h5py.py.
- **Showed as** `int16` for an `int32` of 12 bits, and -1 for a big-endian enumeration's unnamed values.
- **Cause.** `H5Tget_native_type` goes by precision, and converts enumerations by name.
- **Fix.** Integers are read by their size, and enumerations as their base type.
- **Failed attempt.** Reading into a little-endian type gave 123 for -5: between two types of one size, HDF5 1.10 only swaps bytes, and ignores the precision. So they are read in the file's order, and swapped afterwards.
- **Test.** `test_integers_of_few_bits_and_unnamed_members_of_enumerations`.
- **Cost.** None known.
