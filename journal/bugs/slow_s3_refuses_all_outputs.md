# A slow S3 server got no outputs

- **Found by** an independent tester (a model), in a fix that was never released. Script: slow_s3_refuses_all_outputs.py.
- **Showed as** refused submissions, with a server that took 2.5 s for a write.
- **Cause.** The probe for unsigned headers bore only 2 s of silence, so that it would hold up no signer.
- **Fix.** It has a thread of its own, and the usual patience. A submission waits for it, and a signature for 2 s.
- **Test.** `test_a_server_that_is_slow_to_answer_the_probe_gets_outputs`.
- **Cost.** None.
