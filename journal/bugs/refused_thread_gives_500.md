# A coordinator that is refused memory or a thread answers 500

- **Found by** an independent tester (a model). Script: refused_thread_gives_500.py.
- **Showed as** a bare `LoomsplitError` with no retry, in three tries of three, while the coordinator's `RLIMIT_DATA` was lowered for 3 s.
- **Cause.** `std::bad_alloc` and a thread's `std::system_error` reach `answer_current_exception` as unknown exceptions.
- **Fix.** Both answer 503, also while the server reads a request's body. Clients take that for an unknown outcome, and repeat with the same id.
- **Test.** `test_a_coordinator_that_is_refused_memory_answers_503_and_submissions_make_one_run_each`. With eight busy clients and twelve shortages of 1 s, 167 calls had failed with 500. Now none did, and 429 submissions made 429 runs.
- **The same kind.** A compiler that was refused memory or a thread while it checked a submission gave 500 too, and so did the scheduler's own reads and writes of the store, where a failed read failed the run. Both are now `unavailable`.
  `test_a_submission_is_repeated_if_the_compilers_are_refused_memory` shows the first. The second was found by reading, and has no test.
  A compile that is refused memory still fails its run, which can be resumed, since it would otherwise be repeated for ever.
- **Left.** A coordinator that is refused memory in the middle of a long JSON list aborts, probably because the library allocates as it frees one. It is started again, as after any crash.
  A compiler that can't even start, as under an inherited limit of 1 MiB, still gives 500: `the compiler crashed twice`. [Both were taken up later](coordinator_short_of_memory.md).
