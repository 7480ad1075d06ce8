# One silent node of an S3 server blocked outputs

- **Found by** an independent tester (a model). Script: silent_s3_node_blocks_outputs.py.
- **Showed as** submissions that waited for 2 minutes, and were refused, while two of three nodes served.
- **Cause.** The coordinator allowed every call 2 minutes of silence, and began no try after 30 s.
- **Fix.** Only the call that joins an upload's parts gets the 2 minutes. A call that got no answer always goes on to the other nodes. Among several, a node that hasn't answered for 2 s must first answer a `HEAD` within 2 s. The script's slowest submission takes 2.3 s.
- **Tests.** `S3Client.GetsPastASilentNodeWhateverItsPatience`, `test_silent_s3_node_blocks_outputs`.
- **A regression,** said another tester (a model). Script: s3_that_answers_late_never_serves.py. A server that took 25 s to confirm a write never got an output. Now a node that keeps a call waiting, and yet answers a knock, gets 2 minutes of silence for the next 10 minutes. The site's store doesn't, since the nodes stand in for it. Test: `S3Client.WaitsLongerForAServerThatIsOnlyLate`.
- **Cost.** One more round trip after a pause, and 2 s for one caller every 30 s while a node is silent.
