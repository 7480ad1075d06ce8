# One silent node of an S3 server blocked outputs

- **Found by** an independent tester (a model). Script: silent_s3_node_blocks_outputs.py.
- **Showed as** submissions that waited for 2 minutes, and were refused, while two of three nodes served.
- **Cause.** The coordinator allowed every call 2 minutes of silence, and began no try after 30 s.
- **Fix.** Only the call that joins an upload's parts gets the 2 minutes. A call that got no answer always goes on to the other nodes. Among several, a node that hasn't answered for 2 s must first answer a `HEAD` within 2 s. The script's slowest submission takes 2.3 s.
- **Tests.** `S3Client.GetsPastASilentNodeWhateverItsPatience`.
- **Cost.** One more round trip after a pause, and 2 s for one caller every 30 s while a node is silent.
