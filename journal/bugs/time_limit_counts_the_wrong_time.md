# The time limit counted redone work, or forgot time

- **Found by** an independent tester (a model). Scripts: redone_work_counts_against_time_limit.py, resume_counts_redone_work_and_never_advances.py, new_scheduler_forgets_time_used.py.
- **Showed as** a run that was stopped early after the whole cluster restarted, one whose resumes never got past a long set-up, and one that got its whole limit again from each new scheduler.
- **Cause.** Redone time was credited only for a live attempt, and not after an abandoned adoption or a resume. `Run::count_time` changed the record without having it written.
- **Fix.** The record says where the latest attempt began, and how much the next must redo. An attempt whose end nobody saw is accounted for before the next starts. A resume adds what is to be redone to its limit.
  An adopted attempt's time comes from its workers' clocks, and the record is written every 5 s. Work that lost quick checkpoints of earlier attempts held is credited too, and a run with no checkpoint left gets its whole limit.
- **Tests.** `TimeLimit.*`, in `work_at_risk_test.cpp`.
- **Cost.** A run's record has format 4. A running run costs etcd one write in 5 s. A resumed run without checkpoints now runs for its earlier time and its limit together.
