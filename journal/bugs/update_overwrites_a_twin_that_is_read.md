# An update overwrote an array that was still being read

- **Found by** an independent tester (a model). Scripts: update_overwrites_inner_loops_capture.py and short_block_overwrites_long_blocks_input.py.
- **Showed as** a run that succeeded with wrong outputs, every time, with no fault and even on one worker. Two parts of a loop's state started as one array. An inner loop read the first, while a block beside it updated both.
  Release 0.2.0 has this too. Since short tasks [run beside a long block](reports_wait_for_later_operation.md), that block could be the reader as well.
- **Cause.** To save a buffer, `separate_twins` gave the first slot a copy. The second then owned the old buffer alone, and was overwritten in place. But the reader still pointed there, since it holds only a use of its slot.
- **Fix.** A slot that has another reader keeps its buffer, so it is the other twin that gets the copy. No other place changes a filled slot's buffer before the run has ended.
- **Test.** `test_a_twin_keeps_its_value_while_it_is_read`. The simulator's random programs had never shown it.
- **Cost.** None. The simulator finds no plan that passes its memory.
