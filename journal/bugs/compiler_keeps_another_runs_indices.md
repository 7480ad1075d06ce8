# A compiler used one run's indices for other runs

**Found by** an independent tester (a model). Scripts: `failed_compile_poisons_next_run`, `store_crash_poisons_next_run`, `one_store_crash_gives_bystander_wrong_outputs`.

**How it showed.** One crash of a store, or one damaged chunk, while a compiler read a run's index inputs. Later runs of any user then succeeded with wrong outputs, and their plans stayed in the cache.

**Cause.** `Workshop::read_indices` kept the arrays in one map and their names in another. It cleared the names, filled the arrays, and then set the names. An error in between left some arrays under no names, which is just what a job for one worker asks for.

**Fix.** Each array is kept with the name that it was read by, so there is no second thing to fall out of step. A plan also carries the graph and the indices that it was made from. `PlanCache::plan`, through which every plan passes, compares those with the run's, so a mix-up of this kind now fails the run, resumably, and isn't cached.

**Tests.** `tests/cluster/test_compiler_inputs.py`, `Compiling.APlanForOtherInputsIsNeitherStartedNorKept`, and `store_crashes_during_compiles` in `tests/faults/aimed.py`.

**Cost.** None beyond that of [the private copies](compiler_maps_a_damaged_copy.md).

**The scripts.** The two that crash a store wait for a chunk's name in the compiler's `/proc/PID/maps`. Nothing is mapped now, so they never strike, and end as broken. A second tester (a model) made copies that strike when the chunk's file is opened. Those showed the bug in 3 of 3 tries each on 0.2.0, and held in 10 of 10 each here. That tester also found that the fault suite's first trigger, a compiler's growth, could miss unnoticed, so it now has theirs, and asserts that a compile failed.

**Other state that outlives a run** was read for the same mistake. `OpenGraph`, `Constant`, `OnceCache`, `LruCache`, `InputCache` and `Loader` each enter a value only after it is whole. `SharedChunks` and `InputReader::read_nearby` hash what they take.

`failed_compile_poisons_next_run` held with this fix alone. It damages its upload before it submits, which [a later fix](reupload_keeps_damaged_copy.md) refuses at once with `NotFound`, so it now ends as broken too. The cluster test does the damage after the submission.
