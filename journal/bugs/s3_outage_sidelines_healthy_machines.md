# An outage of S3 sidelined sound machines

- **Found by** an independent tester (a model). Script: s3_outage_sidelines_healthy_machines.py.
- **Showed as** three sound machines that sat out.
- **Cause.** A user's unavailable file was reported as a failure of the store, which worked.
- **Fix.** It is a `files::Outage`, with its storage's name. A submission is also accepted while the server takes no writes: its test for unsigned headers is then made before the first write is signed.
- **Test.** The case `bucket` of `tests/faults/test_hung_files.py`.
- **Cost.** While a run waits, each machine sends the server an unsigned `HEAD /` every 2 s.
