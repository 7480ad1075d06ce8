# The campaign's stalls passed their limits on busy cores

**Found by** CI, where `test_every_promise_holds_under_every_fault` failed once and left no record. So its cause there is unknown. An engineer (a model) repeated the campaign, several at once on 10 cores:

| Beside each other | Before | After |
| --- | --- | --- |
| Two campaigns | Both passed, one by 0.6 s | |
| Two, with builds or the mutants | | Four passed, the nearest by 0.1 s |
| Two, with 24 processes that spin in bursts, and disk writes | Both failed | Both passed, by 1.2 s |
| One, with crowded ones in turn, and those bursts | | **It failed,** by 0.6 s, and so did one of five crowded ones |
| Three, partly with a build | All failed | Not repeated |

**Showed as** 14 stalls before the fixes, 13 of them of `all_solvers`, and all under a new scheduler or after a drain. No answer was wrong, and nothing was lost.

**Cause.** That graph compiles in 0.25 s of processor time. But a busy coordinator's compiler got a seventh of a core or less, so it took 1 to 6 s, and that came after waits that weren't needed:

| Wait | Fix | Test |
| --- | --- | --- |
| A new scheduler read etcd twice for each earlier one, in turn. Opening its records took up to 1.5 s. | One read takes 1,000 runs, whatever their ids. | `Records.TakeNoMoreReadsAfterManySchedulers` |
| With no `expected_workers`, it waited 2 s for more workers before it gave up an attempt that some had dropped, or compiled a wide restart. | Those wait only until as much memory has joined as is on record. | `Adoptions.AreGivenUpOnceAllKnownWorkersHaveJoined`, `Width.ARestartWaitsForNoMoreWorkersThanTheLastSchedulerHad` |
| A restart that missed a quick checkpoint's holder waited 2 s, and was compiled only then. | It is compiled meanwhile. It waits as long. | `Levels.ARestartIsCompiledWhileItWaitsToHearOfCopies` |
| A drained run took no plan at hand. | It does after 1.5 s. | `Moves.ADrainedRunWaitsOnlySoLongForTheCompiler` |

The margins also showed [a stall that needs no load](restart_waits_for_a_paused_sibling.md). The campaign keeps its limits, faults, load and seed.

**Cost.** A drain with a slow compile can take two moves.

**What remains.** A new scheduler still compiles an attempt's plan before it adopts it, and shows no iterations until then, though the run goes on. After `scheduler_without_store`, the handover leaves about 5 s for that.
The later failure was such an adoption, which took 7 s. Storing plans would end this, but needs a new stored format, and roots for collection. It wasn't tried.

In the crowded failure, two long runs were still iterating 180 s after the load had stopped. They held both slots, and one belonged to the user of a queued run, which waited 32 and 48 s. Nothing is set aside for a user who holds their share, and `gets_its_turn` doesn't allow for that. That is open too.
