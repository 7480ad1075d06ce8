# A dead learner kept others from voting

- **Found by** an independent tester (a model). Scripts: `dead_learner_keeps_others_from_voting.py`, `recover_keeps_a_dead_learner.py`.
- **How it showed.** A coordinator died while it caught up. No other could join, so one disk held everything, with no warning.
- **Cause.** etcd allows one learner, and nothing removed another coordinator's. The refusal reached only the log.
- **Fix.** A coordinator that must join removes a learner whose keeper hasn't claimed it for 3 s, or that has been in its way for ten minutes. Only then does it move its own data aside. A learner that restarts, or finds itself removed, begins again. Whatever keeps etcd from starting appears in `health`.
- **Test.** `test_a_learner_that_is_gone_makes_way_and_joins_later`.
- **Cost.** A learner that restarts fetches the database again.
