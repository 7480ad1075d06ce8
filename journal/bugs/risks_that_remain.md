# Leads and limits of checkpoints and logs

**Found by** models that read the code, the documents and their history. Another tried them, on four cores.

| Lead | What was tried | Result |
| --- | --- | --- |
| A change of scheduler after the time limit | The coordinator was killed in the overtime. | [Real, and mended.](new_scheduler_loses_last_checkpoint_at_time_limit.md) |
| Very large logged values cost an attempt | Values of 60 MiB and 1 GiB, and of 400 MiB with a log of 1 GiB, over loopback | One attempt each |
| `run.state` may need a store write | The store's files, before and after | It writes two small chunks. By the code, it does without them if the store is full, and fails if the store takes no write for another reason. Neither was tried. |
| Early frames have no limit | Read only | `memory_bytes` has bounded them since 1ffb9c40. |
| Plans leave out rings and shared chunks | Read only | They do. The manual gives both for each machine, on top of `memory_bytes`. |
| Heartbeats are late under back-to-back checkpoints | 1.5 GiB of state on four workers, for 35 s | Seven checkpoints in one attempt. **The 16 GiB that showed it weren't at hand, so it isn't shown to be mended.** |

## Limits that stay

| Limit | Why |
| --- | --- |
| Over 15 s at risk on a slow link | A checkpoint counts only once it has crossed the link. At 20 Mbit/s, 32 MiB take 13 s, so even back to back up to 26 s are at risk. A known issue: `test_slow_link_leaves_more_work_at_risk`. |
| Checkpoints of a row with large results cost over 5% | [The two bounds can't both hold.](row_with_large_results_takes_no_checkpoint.md) |
| No checkpoints past 256 MiB of waiting saves | [A fix is known, and wasn't built.](many_saves_fail_run_for_good.md) A known issue with no test that is expected to fail, since that takes millions of saves. The simulator's `overtaking` has it with a smaller bound. |
| A run goes on past its time limit | Stopping as a cancel does was weighed. A resume's limit leaves out redone work, so the run would still advance. But the state before a long iteration is at hand only if a spare checkpoint was taken, which the known issue's test doesn't earn. That run would time out with no checkpoint, and one that finishes in its overtime would fail. The manual promises both otherwise. |
| An earlier loop's error can wait for a later operation | [A long block can't be interrupted.](reports_wait_for_later_operation.md) No further attempt was made. |
