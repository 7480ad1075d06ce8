# A voter that came too early left no scheduler

- **Found by** an independent tester (a model). Script: `early_voter_leaves_no_scheduler.py`.
- **Showed as** no election during a rolling upgrade from 0.3.0.
- **Cause.** That release counts every caller's build.
- **Fix.** A voter only asks, until a keeper has understood the question.
- **Tests.** Only the script, which needs that release.
- **Cost.** A voter's first exchange tells nothing.
