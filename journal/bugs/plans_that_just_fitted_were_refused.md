# Graphs that had just fitted were refused

**Found by** a tester of pipelines and forecasts, before any release had them. Of 172 random graphs, each given just the memory that it had needed before, two now needed 0.4 and 4% more.

**Cause.** A plan that didn't fit was compiled again for the least memory, which has neither. But that plan can be larger than the ordinary one without them, which was no longer tried.

**Fix.** `compile_to_fit` tries that one first, if either shaped the plan.

**Test.** `Fitting.PipelinesGiveWayFirst`.
