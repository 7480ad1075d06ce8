# `type(x)(**options)` wasn't seen as a constructor's call

- **Found by** an independent tester (a model).
- **Showed as** the imported numbers after a global of that constructor had changed.
- **Cause.** Only the instruction `CALL` counted, and starred calls have another.
- **Fix.** Every kind of call counts.
- **Test.** `test_the_globals_of_a_constructor_count_if_it_is_reached_through_an_instance`.
