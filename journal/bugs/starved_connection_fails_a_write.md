# A starved connection could fail a write to the store

- **Found by** an independent tester (a model). Script: busy_link_times_out_the_store.py, in two tries of four.
- **Showed as** a lost attempt with no fault, while eight workers stored 256 MiB through a sound link of 100 Mbit/s.
- **Cause,** as far as it was seen. Under BBR, 24 connections lose 5 to 12% of their packets there, and one may lose its repeats for seconds. After 4 s the system ends it, as it must after a cut, and all its requests failed. A chunk fails if that happens to two of its homes.
  Ten later tries lost no attempt. In the four that were watched, the longest standstills were 1.1, 1.3, 1.7 and 3.8 s, and the last is where the system ends one.
- **Fix.** A connection that loses over 2% of its packets behind a queue [takes Reno](../cheap-losses.md), which slows down. The lost attempt is too rare to count, so the standstills are the evidence.
- **Test.** The heavy `test_large_outputs_on_one_slow_link_cost_no_attempt`. It mostly passed before, too.
- **Rejected.** A longer limit brings back the stalls after a healed cut. [Making a large request once more](../alternatives/retry-large-store-requests.patch) has a cut take 8 s to fail it.
