# A test started a cluster while a killed one still held its lock

- **Showed as** one failure of `test_nothing_outlives_a_killed_supervisor`: the killed cluster's temporary folder was still there after the next start.
- **Cause.** The test waited for the children only. They die with the thread that started them, but the folder's lock lasts until the supervisor's last thread has ended. On busy cores it was still held after 2 of 10 kills, once for up to 29 ms, and never after the supervisor had been waited for. The failure itself wasn't seen again.
- **Fix.** The test waits for the supervisor too. The system is right to leave a locked folder, and a later start removes it.
