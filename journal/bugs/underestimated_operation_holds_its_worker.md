# An underestimated operation holds up other runs on its worker (open)

- **Found by** an independent tester (a model). Script: `underestimated_operation_holds_its_worker.py`.
- **How it showed.** Another user's `x + 1` waited over 20 s behind a float `%` of 1e300 by 1e-300, on 2.25 million elements.
- **Cause.** A block gets a thread of its own only if its estimate, or its last duration, is 50 ms or more.
- **No fix was tried.** `test_underestimated_operation_holds_its_worker` is expected to fail.
