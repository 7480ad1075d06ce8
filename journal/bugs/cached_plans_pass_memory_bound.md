# Cached plans passed the memory bound

- **Found by** an independent tester (a model). Script: cached_plans_pass_memory_bound.py.
- **Showed as** about 100 MiB that no plan counted, on a worker that had run 18 large graphs.
- **Cause.** The cache counted plans by their encoded size. Linked, they take several times that, and they didn't give way to a run.
- **Fix.** A plan is charged six times its encoded size, about twice what the script's plans took. Beyond 4 MiB, plans get only the memory that runs, checkpoints and idle inputs leave.
- **Test.** `InputCache.KeepsPlansOnlyInMemoryThatNothingElseNeeds`.
- **Cost.** A full worker asks for a large plan again. The plans of attempts under way are still part of the worker's 50 MiB, and not of their runs' memory.
