# Reads from S3 without TLS had no check

- **Found by** reading, and listed as a known issue.
- **Showed as** a wrong input, if a byte changed on its way and TCP's checksum missed it.
- **Cause.** S3 gives no checksum for a range, and none was asked for a whole object.
- **Fix.** A whole object passes if its MD5 is its ETag. Anything else is read until two answers agree, at most eight times. The site's objects are read once, since their names are their hashes.
- **Rejected.** `x-amz-checksum-mode`: an object has such a checksum only if its writer asked for one, and it covers no range of ours. Failing on a wrong MD5: an encrypted object's ETag looks like one, and isn't.
- **Tests.** `S3Client.WithoutTlsReadsUntilTwoAnswersAgreeOrOneMatchesItsEtag`.
- **Cost.** Over `http`, twice the bytes and requests for `.npy` and HDF5, which `test_a_run_fetches_each_byte_about_once_and_in_long_ranges` now allows. Zarr's chunks cost an MD5. `https` is unchanged.
- **Left.** Damage that is the same in two answers, as from a proxy's cache, has the very bytes that a sound server would send for another object. No client can tell.
