# Reads from S3 without TLS had no check

- **Found by** reading, and listed as a known issue.
- **Showed as** a wrong input, if a byte changed on its way and TCP's checksum missed it.
- **Cause.** S3 gives no checksum for a range, and none was asked for a whole object.
- **Fix.** A whole object passes if its MD5 is its ETag. Anything else is read until two answers agree, at most eight times. The site's objects are read once, since their names are their hashes.
- **Rejected.** `x-amz-checksum-mode`: an object has such a checksum only if its writer asked for one, and it covers no range of ours. Failing on a wrong MD5: an encrypted object's ETag looks like one, and isn't.
- **Tests.** `S3Client.WithoutTlsReadsUntilTwoAnswersAgreeOrOneMatchesItsEtag`.
- **Cost.** Over `http`, twice the bytes and requests for `.npy` and HDF5, which `test_a_run_fetches_each_byte_about_once_and_in_long_ranges` now allows. Zarr's chunks cost an MD5. `https` is unchanged.

## The same damage in two answers

- **Showed as** a wrong input, through a relay that damaged one number in the same way each time, as a proxy's cache would.
- **Fix, for Zarr.** Once one object of an array has matched its ETag, as `.zarray` does first, the server is known to make them so. Then a whole chunk whose ETag looks like an MD5 must match it, unless it is encrypted. Eight answers that don't count as an outage.
- **Tests.** `test_a_chunk_of_a_zarr_store_must_match_its_etag` and `S3Client.EqualAnswersMustMatchAnEtagOnceASiblingHasMatchedItsOwn`.
- **Cost.** A store can't be read over `http` if its `.zarray` has a true MD5 and a chunk a false one, as a server with a file system behind it might give. None was seen.
- **No check is possible** for a part of an object, or for objects that were uploaded in parts or are encrypted. An object that was uploaded in parts has an ETag that depends on their sizes, and some servers make it up. A damaged answer then has the very bytes that a sound server would send for another object, so no client can tell.
  For an `.npy` that was written in one piece, a worker could hash it all, in order. But no sibling shows that its ETag is an MD5, so a mismatch would prove nothing.
- **Fix, for the rest.** `http` beyond loopback [needs the operator's word](../trusting-an-s3-server.md#http). Tests: `tests/cluster/test_damaged_answers.py`.
