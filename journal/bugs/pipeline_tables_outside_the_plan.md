# A pipeline's tables were outside the plan's memory

- **Found by** the simulator: `simulate --halos`, on seeds 4000000061, 4000000480 and 4000002341.
- **Symptom.** A worker allocated 2 to 90 KB more than its plan's bound. Uneven pieces had nothing to do with it.
- **Cause.** Each tile of a pipeline listed its jobs and pointers in vectors on the heap, which grew by doubling. No bound counted them, and the allowance for tables mostly hid that.
- **Fix.** They lie in the pipeline's workspace, which has room for the most that any tile can have. A team's least claim counts that workspace too.
- **Test.** `Pipelines.NeedNoMemoryBeyondTheirScratch`, `simulate_halos_with_lags` and `simulate_halos_4000002341`.
