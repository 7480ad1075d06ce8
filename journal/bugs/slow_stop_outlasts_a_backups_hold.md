# A slow stop could outlast a backup's hold

- **Found by** an independent tester (a model), by reading. It has no script, and no lost backup was produced.
- **Cause.** A regression. A hold took in new chunks for two minutes, within which the operator stops a coordinator. A stop may now stay for over four more while checkpoints are stored, and that machine's records go on growing.
  They could name a checkpoint that wasn't held, and was replaced before the other stores were copied.
- **Fix.** A hold takes in new chunks for 7 minutes.
- **Test.** `test_a_hold_takes_new_chunks_until_the_slowest_stop_has_ended` compares the hold's file with the service's limit on a stop. It doesn't wait that long.
- **Cost.** The checkpoints of 7 minutes, not 2, stay until the hold ends.
