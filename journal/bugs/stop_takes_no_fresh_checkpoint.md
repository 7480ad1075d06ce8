# A stopping coordinator, storage node or voter took no fresh checkpoint

- **Found by** a model, from reading. It was a known issue.
- **Showed as** a run that went back to its start, with `checkpoint_every=1000`, after an orderly stop in which the workers went last.
- **Cause.** The scheduler listed the copies that existed at the signal, and let the machine go once those were stored. With it went the majority or the store, so the workers' last checkpoint had nowhere to go.
- **Fix.** The list stays open until each loop that goes on has a checkpoint from after the signal, which a restart reaches directly, or until 10 s and three iterations have passed. A run that is leaving a stopping worker is waited for too.
  A local cluster's coordinator doesn't ask, since its workers have had their turn.
- **Tests.** `test_work_before_a_stop_is_kept_though_the_workers_stop_later`, which was expected to fail, and `Leavers.*`.
- **Cost.** Every such stop takes a durable checkpoint of every run, and lasts for an iteration of the slowest, up to 2 minutes. The scheduler can't tell whether the other machines will follow.
- **Rejected.** Pausing the runs: one coordinator's restart must not stop them. So what they compute after that checkpoint is done again, if the workers then stop with no store.
