# An abandoned scatter could pass for finished

**Suspected by** an independent tester (a model), from reading. Nobody has made it happen on a cluster.

**Cause.** When an attempt ends, a signal stops its kernel, and the next statement notices. A scatter in a block's last strip has no next statement, so the block returned a half-done value, which could be sent on and logged.

**Fix.** A program looks once more before it returns.

**Test.** `Cutoff.LetsNoAbandonedProgramReturnWhateverItDidLast` holds that rule. It doesn't reproduce the race.

**Cost.** One more check for each long block.
