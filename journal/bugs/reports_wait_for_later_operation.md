# Errors and logged values waited for a later operation

- **Found by** an independent tester (a model). Scripts: error_waits_for_later_operation.py, log_waits_for_later_operation.py.
- **Showed as** a failed check or a logged value that showed only once a long operation after it had ended.
- **Cause.** A worker began the later block when it was ready, and ran no other task of the attempt while a block was under way. A logged value could also be computed in one block with the long operation.
- **Fix.** Tasks of under 50 ms run beside a long block, in the scratch that it leaves and 1 MiB more, which the plan counts. A block of a second or more gives way to other ready tasks while something before it in the program is unfinished, for up to a minute. The compiler gives work of half a second or more a later stage than the logged values and loops before it.
- **Tests.** `LongKernels.HoldUpNoErrorOfAnEarlierLoop`, `LongKernels.HoldUpNoValueThatIsLoggedBeforeThem`. The simulator runs tasks beside long blocks, and passed 3,000 programs with the compiler's half second set to 30 ns too.
- **Cost.** A value that is made before such a cut and read after it is stored. Neither that nor the new order was timed.
- **Wrong at first.** No plan counted that scratch, which the simulator's `--arrays` and `--rows` found.
- **Left.** A long block can't be interrupted. If it has begun, because an earlier loop waited for another worker or ran for over a minute, that loop's larger blocks wait for its end. A plan that favours memory isn't cut. Expected to fail: `test_error_in_large_steps_waits_for_long_operation_that_has_begun`.
