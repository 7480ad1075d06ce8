# A sweep's runs got the wrong versions of a file

- **Found by** an independent tester (a model). Scripts: sweep_shares_two_versions_of_a_file.py, sweep_cases_get_the_last_file.py.
- **Showed as** two values of one `shared` input in a sweep of over 100 cases, and the last case's values in all runs if a generator refilled one file.
- **Cause.** Each request of 100 runs pinned its files anew, after the generator had ended.
- **Fix.** The client has the workers take a file's checksum when a generator yields it, or before the first of several requests that name it. The submission carries that, and is refused for other values.
- **Test.** `test_a_sweep_takes_each_file_as_its_generator_gave_it`, and the sweeps of `test_a_file_that_is_replaced_between_any_two_calls_gives_no_mix`.
- **Cost.** The workers read a generator's file once more for each case that yields it. In such sweeps an object on S3 is read for each request, where its ETag was enough.
- **Rejected.** A file's times miss writes to a mapping, and two writes in one tick. A checksum only at the first yield misses the values 1, 2, 1.
