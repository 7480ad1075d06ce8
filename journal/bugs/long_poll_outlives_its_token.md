# A request outlived its token

- **Found by** an independent tester (a model). Script: long_poll_outlives_its_token.py. The download was suspected, and had no script.
- **Showed as** values that a run logged 8 s after the revocation. A download of any length also went on.
- **Cause.** The token was checked only before a request began.
- **Fix.** A read checks it again before its answer leaves, and before each 4 MiB of a stream.
- **Tests.** The first two of `tests/cluster/test_revocation.py`.
- **Cost.** A look in the cache of tokens, and two reads of etcd if that is 250 ms old. A stream is cut if no majority answers.
