# One submit made two runs

- **Found by** an independent tester (a model). Script: one_submit_makes_two_runs.py.
- **Showed as** a second run, when the network delivered the first request of a submission again after its chunks had been uploaded.
- **Cause.** The client took a new request id after each 409, so the copy was another request, with a lease that still held.
- **Fix.** `Session::change` keeps one id over all rounds. It drops `Loomsplit-First-Lease` at a 409, which comes only after the lost tries are void.
  Otherwise an upload of over three minutes would end in "first sent so long ago".
- **Test.** `test_a_copy_of_the_try_that_lacked_chunks_is_no_second_submission`.
- **Cost.** None.
