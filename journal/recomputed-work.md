# Three known issues that only cost work

The claim was that these lose nothing confirmed, and change no result. A reader (a model) who hadn't made it checked it against the code and the tests, by reading, and agrees.

**What is confirmed** is a submission, results, logged and saved values, and a checkpoint that the status calls `durable`. A quick checkpoint is promised only against the loss of one machine of several.
All three cases end an attempt, and begin the next from the checkpoints that are left, as any crash does. Runs are deterministic, and the fault suite judges that path (`logged_once`, `saved_once`, `keeps_progress`, `true_state`).

| Case | What goes | Why nothing else does |
| --- | --- | --- |
| The only worker machine crashes | Quick checkpoints, which are listed with `durable: false` | `CheckpointKeeper::forget_lost` gives up only quick ones without holders. The test fails outright if the run resumes before a durable one. |
| A worker stops while the store is down, and the scheduler then changes | The quick checkpoint at which the run left | `has_secured_pause` accepts one that only this scheduler knows, and only if the run must leave. The status lists a checkpoint once it is on record, so it never listed this one. |
| A map in which no row ends is cut short | The work since the last checkpoint | `cut_map_short` records a move, and touches no checkpoint. The patience doubles with each cut, so a finite map ends. |

## Reservations

- **The tests show less than the claim.** The first two run endless loops, and compare no value. The third compares a sum that is 0. So the right result rests on the common path's tests.
- **The status can flatter.** With one machine, a crash costs the `durable_seconds` of `work_at_risk`, not its `seconds`. In the second case `moves` lists the stop as if the run had left at a checkpoint.
- **Work that is done again is charged again,** so a run can reach its `time_limit`, and need a resume. It also reads its files again, and fails if they have changed.
