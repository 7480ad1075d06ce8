# A late `.zattrs` took an output's path again

- **Found by** reading, as what [an earlier fix](late_put_brings_back_a_store_of_zeros.md) left.
- **Showed as** a lone `.zattrs` where the user had removed a Zarr output, if a gateway had answered 504 and passed the write on later. The next run with that path was refused.
- **Cause.** The write was valid for 15 minutes, and was repeated at once, so the run ended while its first try was still on its way.
- **Fix.** It is signed for 45 s, before its note is put up, and its tries share that signature. The run goes on once each has landed or been turned away, or the note is a minute old. So none is valid when the run succeeds, or when its draft is withdrawn.
- **Test.** `test_nor_does_one_of_the_attributes_that_got_no_answer`, which was expected to fail before.
- **Cost.** A minute for a run whose write is lost with no answer from the server, and two small requests for each store. A lost reply costs nothing.
- **Turned down.** A copy from the draft would fail once that has gone, but not every server heeds `If-None-Match` for a copy, so two runs could both take the name.

## Still open: a call that the storage holds

A server checks a signature when the request arrives, and may act at any time after that. So may a file server on a `link`. An upload's completion is stopped by aborting it, but in an outage the abort doesn't arrive. `test_no_output_appears_after_its_run_has_ended` shows that case, and that the output is whole and right.

No fix exists that lets a run end in an outage. Take two histories that differ only in whether the storage has dropped the call or holds it. The cluster hears nothing in either, and can send nothing that arrives, so it does the same in both. If it ends the run, the held call can land afterwards. If it doesn't, a cancel or a time limit waits for as long as the outage lasts.
Removing the output afterwards wouldn't help: it would have been visible, and can't be told from one that appeared in time and that its user relies on. Neither was built.
