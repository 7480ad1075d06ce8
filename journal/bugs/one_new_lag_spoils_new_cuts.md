# One new lag spoilt a young run's new cuts

**How it showed.** On 64 machines, two runs of six were slow and never began again. Their logs weren't kept, so this cause was found by reading, and it isn't known to be theirs.

**Its cause.** A plan was weighed for exactly the machines that it had been asked for. If one of them turned slow during the compile, it seemed to gain nothing. The next try came after ten times the compile, when the run was too old.

**The fix.** Machines may swap the new plan's pieces before it is weighed. The log now says when a plan is declined.

The opposite was wrong too: a run could begin again after its main loop had ended. It now must have iterated lately. The leader's count alone doesn't tell that, as the simulator showed: it may be a window ahead.

**The tests.** `Lags.AMachineThatTurnsSlowDuringTheCompileDoesNotSpoilTheNewCuts` and `Lags.ARunWhoseMainLoopIsOverDoesNotBeginAgain`.
