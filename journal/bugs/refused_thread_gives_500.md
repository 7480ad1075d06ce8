# A coordinator that is refused memory or a thread answers 500 (open)

- **Found by** an independent tester (a model). Script: refused_thread_gives_500.py.
- **Showed as** a bare `LoomsplitError` with no retry, in three tries of three, while the coordinator's `RLIMIT_DATA` was lowered for 3 s.
- **Cause.** `std::bad_alloc` and a thread's `std::system_error` reach `answer_current_exception` as unknown exceptions. This was inferred from the messages.
- **No fix was tried.** Both could answer 503, as workers already take them for a shortage of memory.
