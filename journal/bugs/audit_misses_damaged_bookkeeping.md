# The audit misses damage to etcd's own bookkeeping

**How it showed.** In the fault campaign on busy cores, a bit was flipped in one coordinator's database, and then every machine crashed. The cluster served again, with no answer wrong, but wasn't whole after 300 s. The logs were gone.

**The cause.** Beside a record's value, etcd keeps the revision that created it, its version and its lease. No checksum covers those, and the audit didn't compare them. A flip there in an *earlier* revision shows nowhere until etcd restarts:
it then builds its index from the oldest revision, and each later change inherits the damage. So one member differs for good, and `health` is silent. We use none of the three in conditions, but such a disk is damaged, and was kept.

Flipping the version of the first `scheduler/cluster` and killing all machines gave the same symptom at the first try. That this was the campaign's own flip is likely, but can't be shown. My first guess, an etcd that hangs on its damaged file while the others wait for it, didn't fit: the campaign's runs all ended.

**The fix.** The audit compares the three too. A member that a majority outvotes in them alone joins afresh. A campaign that finds the cluster not whole now says what it lacks.

**The test** is `Damage.ToAnEarlierRevisionIsFoundOnceARecordInheritsIt`.
