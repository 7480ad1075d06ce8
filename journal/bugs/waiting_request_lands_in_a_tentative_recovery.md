# A waiting request landed in a recovery that no majority had joined

- **Found by** an independent tester (a model). Script: waiting_request_lands_in_a_tentative_recovery.py.
- **Showed as** changes that a recovered coordinator acknowledged alone in its first seconds. A later recovery from another disk lost them.
- **Cause.** `objection_to_changes` ignored a recovery whose disk still counted as old, as it does until its etcd starts. The API asked only when a request arrived.
- **Fix.** A recovery objects from its command on, and the API asks again before it acknowledges a change.
- **Test.** `History.*` in `member_state_test.cpp`. The second question has no test of its own.
- **Cost.** A change that takes over 0.2 s may ask the machine's witness twice.
