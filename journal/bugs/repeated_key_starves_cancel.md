# Repeats of a key or an upload starved a cancel or a deletion

- **Found by** an independent tester (a model). Script: repeated_key_starves_cancel.py, also with `--admin` and `--upload`.
- **Showed as** a cancel over a slow link that got 412 for 25 s, while jobs fetched its run by key 20 times a second. The fix for late_request_undoes_later_change brought it.
- **Cause.** A repeated key counted as a change to its run. And nobody waited for a client that this rule kept refusing.
- **Fix.** A repeated key conflicts only with deleting its run. After a try's second refusal in a row, other clients' changes to the same things are held until it returns, for 2 to 10 s at most (`Leases::reserve`).
- **Turned down.** The older rule for waiting: it holds only newer clients of the same user, and the rivals may be older, or another user's.
- **Failed tries.** Holding rivals without a bound: of 100 for one limit over a slow link, many timed out in the queue, and were waited for in vain.
  Never holding a try that would be refused anyway: 300 rivals then used up their clients' tries, and 125 failed. So such a try queues for 2 s at most.
- **Tests.** `Requests.RivalsForOneLimit...`, `LateRequests.QueueOnlyBriefly...`, `LateRequests.CancelAndResumeARunWhoseKeyIsRepeated`, `LateRequests.ThatKeepBeingOvertakenAreWaitedForBriefly`.
- **Cost.** If the refused client never returns, changes to those things wait that long, once.
