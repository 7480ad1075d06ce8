# A small stencil stalls while it is compiled again

- **Found by** an independent tester (a model). Script: small_stencil_stalls_while_compiling.py.
- **Shows as** a stall of over 10 s when one of 16 machines dies, for a graph of 616 operations on links with a round trip of 10 ms.
- **Cause.** `deepen_halos` makes ten times the pieces, and spreads their compile time over the whole run. Each restart on other workers waits for all of it.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_small_stencil_stalls_while_compiling`, in `tests/known_issues/test_blame.py`.
