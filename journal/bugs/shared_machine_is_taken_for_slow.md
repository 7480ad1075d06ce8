# A shared machine was taken for a slow one

**How it showed.** With scripted workers, a machine got a smaller piece after another run had left it.

**Its cause.** Its [lag](../lagging-machines.md) was measured from its last pulse before that run ended, so up to half of the first second was shared time. And the others' shares of computing were still from while they had waited for it.

**The fix.** All are measured afresh from its next pulse. The test is `Lags.NorJustAfterTheOtherRunHasEnded`.

**Still open.** The scheduler looks at who shares a machine four times a second, and misses runs that come and go in between. A count of each machine's bookings would show them.
`Lags.AMachineIsTakenForSlowBesideRunsThatComeAndGoUnseen` expects that failure.
