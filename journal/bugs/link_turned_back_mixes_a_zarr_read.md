# A link that was turned back mixed two stores

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: link_turned_back_mixes_a_zarr_read.py.
- **Showed as** parts of both in one read.
- **Cause.** Each part was held only to its own stamp.
- **Fix.** A stamp begins with that of the metadata, which all parts must share.
- **Test.** `test_a_link_that_is_turned_back_and_forth_gives_no_mix`.
- **Cost.** None.
