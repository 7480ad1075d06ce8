# A timeout came just over 3 s late

- **Found by** an independent tester (a model), with `timeout_comes_three_seconds_late`.
- **Symptom.** `wait(2)` took over 5 s on a paused coordinator.
- **Cause.** The wait for the last answer was all of the promised 3 s.
- **Fix.** It is 2.5 s.
- **Test.** The last test of `tests/cluster/test_crowds.py`. It counts the client's looks at a made-up clock, so a busy machine can't fail it.
- **Cost.** An answer in that half second is missed.
