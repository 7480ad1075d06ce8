# The profiles of a run's attempts formed a chain

**How it showed.** The thread sanitizer gave up on 64 nested locks in `StorageOutage.AfterAnHourARunFailsAndCanBeResumed`, which is also the test. No release had it.

**Cause.** Each attempt's profile was made on demand from the one before. While the store was down nobody asked, so the chain grew, and held each attempt's plan.

**Fix.** The earlier one is made when the next is set up.
