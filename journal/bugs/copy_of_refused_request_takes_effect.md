# A copy of a refused request took effect

- **Found by** an independent tester (a model). Script: copy_of_refused_request_takes_effect.py, also with `--submit`.
- **Showed as** a deleted upload that came back, and as a second run, when the network delivered a refused request again after the cause of the refusal had passed.
- **Cause.** Only the scheduler's own refusals were in the ledger. A coordinator's, such as for a quota or a missing upload, left the try's lease valid and its id unused.
- **Fix.** A coordinator has the scheduler record each refusal of a try that has a lease before it answers (`settling_refusals`). If another copy has taken effect, it gives that one's answer.
  A client that can't upload the chunks that a 409 asks for drops its lease, so its next change voids that try. Until that change is made, a copy can still take effect if the chunks arrive by other means.
- **Tests.** `Requests.ACoordinatorsRefusalHolds...`, and in `test_repeated_requests.py`: `test_a_copy_of_a_refused_submission_...`, `test_a_copy_of_an_accepted_submission_...`, `test_a_submission_whose_chunks_were_refused_...`.
- **Cost.** A refused change waits for one commit, and needs a scheduler. One that the scheduler refused pays a second call. No stored format changed.
