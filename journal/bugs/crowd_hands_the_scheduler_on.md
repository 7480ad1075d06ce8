# A scheduler handed over while its workers were still joining

- **Found by** `bench.elections`, with 65,536 stand-in workers on four busy cores.
- **Showed as** a new scheduler every three seconds, each "cut off from" thousands of workers. They never all joined.
- **Cause.** A worker calls all coordinators until it has joined one. After 2 s in which more were calling than had joined, the scheduler took itself to be cut off, and its successor began again.
- **Fix.** Over 1,024 callers don't count against a scheduler that workers are joining fast enough for all to be in within a minute.
- **Test.** `Handover.WaitsForACrowdThatIsStillJoining`.
