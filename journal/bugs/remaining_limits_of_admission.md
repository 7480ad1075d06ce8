# What admission still gets wrong

- **Found by** a model, while it mended the neighbouring bugs. There is no script.
- **Shows as** three cases:
  - A run that is submitted after an election fails for memory, resumably, if it needs a worker that was lost before.
  - A small run waits if it is more than four places behind one that is being compiled.
  - A graph of 40,000 operations on whole arrays that fits on 14 workers gets 14, whatever `workers` says.
- **Cause.** The list of lost workers is only in the scheduler's memory. Admission looks only four places past the head of a queue. The cap on a plan's pieces is lifted only for the compile that minimizes memory.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_new_run_fails_for_a_worker_lost_before_an_election`, `test_small_run_far_behind_a_compiling_one_waits`, `test_large_graph_that_fits_gets_few_workers`, in `tests/known_issues/test_submissions.py`.
