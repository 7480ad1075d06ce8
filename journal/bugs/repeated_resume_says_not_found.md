# A repeated resume raises NotFound, though it took effect

- **Found by** an independent tester (a model). Script: repeated_resume_says_not_found.py.
- **Showed as** `no storage node has the chunk` from `run.resume()`, in three tries of three, when its first answer was lost and a collection came before the repeat. Nothing was lost.
- **Cause.** The kept answer has no report, so `Front::with_report` reads the run's old detail, which the resumed run has replaced. A repeated cancel did the same. A repeated resume of a running run got the present status, or `NotFound` once the run was deleted.
- **Fix.** `Front::status_after` always gives the kept record. Its report comes from the detail that it names, or else from the run as it is now, or else is empty. So a cancel of a run whose detail is lost succeeds too.
- **Tests.** `test_an_answer_outlasts_the_detail_that_it_names`, `test_a_resume_of_a_running_run_has_loops_and_outlasts_the_run`.
- **Left.** A repeat's checkpoints, loops and placement can be newer than the first answer's.
