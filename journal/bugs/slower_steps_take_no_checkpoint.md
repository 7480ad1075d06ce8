# Steps that got slower took no checkpoint for a whole window

- **Found by** an independent tester (a model). Script: slower_steps_take_no_checkpoint.py.
- **Showed as** 17 to 26 s at risk, all redone after a cancel or a crash. A `fori_loop` on one worker made 2,000 quick steps, and then steps of 1 s, through a branch or a longer inner loop. No answer changed.
- **Cause.** Only an unreleased step can be marked. `Leader::pace` went by the past steps alone, and so had released a whole window of slow ones.
- **Fix.** `most_ahead` bounds the paced window by what the leader's plan allows a step to become. The protocol is unchanged, and holds for any window.

  | Loop | Most steps released |
  | --- | --- |
  | On one worker, where a window hides no wait | 1 |
  | Around a shared inner loop with no fixed count | 4, or twice the depth of its pipeline |
  | Any other | As many as make 2 s by the estimates, if every arm is taken, and at least as many as above |

- **Tests.** `test_steps_that_may_get_slow_are_released_a_few_at_a_time` and `Leader.MarksIterationsThatGetSlowAfterManyQuickOnes`.
- **Cost.** The main job's loops had at most 2 steps in flight before, on one worker and on two. Four counted loops around an inner loop, with steps of 3 to 50 µs on two workers of a busy machine, took from 2% less to 39% more time, in two tries each.
  Five such loops between two machines, 3 ms there and back, were no slower, in one try each. Wider runs weren't timed.
- **Left.** On several workers, those few steps can still be at risk. So can a whole window, if the leader's plan doesn't show the slow part: one kernel's time depends on its data, or the part is on other devices. An inner loop on the leader alone is left out too, since its steps can be far quicker than a message.
  A known issue: `test_steps_that_get_slow_on_another_device_take_no_checkpoint`.

## Ways to mend the rest

These were only reasoned about.

| Option | Why not |
| --- | --- |
| Mark a step that is already released | Workers pass its gate at once, and free or overwrite what they have of its state, such as the counter. A pipeline's first stage has run the whole step. They would have to keep a window of states, or refuse a mark, which needs a new record and a new way to give up a checkpoint. |
| Each worker saves by its own clock | They would choose different steps. |
| Release only a few steps of every loop | Quick steps between machines would be up to 8 times slower, where a window hides a round trip. |
| Let the compiler bound a step over all workers | It would cover other devices, and is the next thing to try. It needs a new field in the plan, and wouldn't cover kernels. |
