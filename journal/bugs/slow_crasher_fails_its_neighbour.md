# A slow crasher failed its neighbour

- **Found by** an independent tester (a model). Script: slow_crasher_fails_its_neighbour.py.
- **Showed as** an innocent run that failed, beside one that kills their worker every 5 minutes. It was seen once.
- **Cause.** The suspect is cleared only after twice its last attempt's time, but others waited for it for 5 minutes at most. So its last tries weren't alone.
- **Fix.** A try counts only if none of the runs that it failed with before was there. After one that doesn't count, those of them that have used up their attempts too wait twice as long. A run that makes progress still waits for 5 minutes at most.
- **Test.** `Failure.ARunThatIsSlowToCrashItsWorkerFailsAndItsBystanderDoesNot`. An older test counted six attempts for a culprit, of which only two were alone if the bystander was tried first. It now expects seven there.
- **Cost.** A slow crasher lives longer: until it has been tried alone, or its bystander has ended.
- **The script** now ends as broken, after 20 minutes: it allows the culprit 330 s for its fifth attempt to begin, and none had. The longer wait above would explain that, but it wasn't looked into.
