# A stop just after the first start told no trustee

- **Found by** a developer (a model), as `test_two_of_three_serve_after_restarts_that_the_other_has_seen` failed in 2 of 17 runs under load.
- **Showed as** a coordinator that waited after an orderly restart, though its peer had run throughout.
- **Likely cause.** A new log is watched only once a tick has found etcd serving, and a stop can come before that.
- **Fix.** An orderly stop looks at the log once more.
- **Tests.** That test then passed 96 times of 96. In one of 48 with extra logging, the stop did come before such a tick. There is no deterministic test.
- **Cost.** Up to 0.25 s in such a stop.
