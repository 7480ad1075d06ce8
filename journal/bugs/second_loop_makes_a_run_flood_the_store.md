# A run with two loops wrote durable checkpoints back to back

- **Found by** an independent tester (a model), in [an earlier fix](small_loop_defeats_durable_within.md). Script: second_loop_makes_a_run_flood_the_store.py, also with `--at-risk`.
- **Showed as** endless writes, and a false warning about the store, once the run was older than `durable_within` and a write outlasted two quick checkpoints. With one loop, and in 0.4.0, `durable_seconds` was the attempt's whole age.
- **Cause.** `note_span` forgot the span of a checkpoint that was superseded on its way to the store, so the durable one seemed to cover no time. The earlier fix made that number decide when to write.
- **Fix.** A checkpoint keeps its span while it is in transfer. Two more ways to needless writes are closed: the loops' ages are measured again as soon as a write ends,
  and a loop that has no checkpoint to store is only asked for one. It no longer has the others' written, or the store blamed.
- **Tests.** `TwoLoopsAndASlowStore.*`.
- **Cost.** One more span in the run's detail for each write under way.
