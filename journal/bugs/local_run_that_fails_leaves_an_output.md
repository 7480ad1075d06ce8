# A local run that failed left an output

- **Found by** an independent tester (a model). Script: local_run_that_fails_leaves_an_output.py.
- **Showed as** the first of two outputs after the second had met a full disk, which then blocked the retry.
- **Cause.** `LocalFileOutputs::write` published each before it wrote the next.
- **Fix.** It writes all, checks all, and then publishes, as a cluster does.
- **Test.** `test_a_local_run_publishes_no_output_until_it_has_written_all`.
- **Cost.** None.
