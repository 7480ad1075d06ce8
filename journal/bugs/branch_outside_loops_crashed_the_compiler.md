# A branch outside all loops crashed the compiler

**How it showed.** In the unit tests, minutes after forecasts' arms got their prices. No release had it.

**Cause.** The prediction looked for the arm around a branch, and at the top level that search never ended.

**Fix.** It ends there.

**Test.** Every test of `partition_test` with such a branch.
