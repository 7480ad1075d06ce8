# A starved connection can fail a write to the store (open)

- **Found by** an independent tester (a model). Script: busy_link_times_out_the_store.py, in two tries of four.
- **Shows as** a lost attempt with no fault, while eight workers stored 256 MiB through a sound link of 100 Mbit/s.
- **Cause,** as far as it was seen. Under BBR, 24 connections lose 5 to 7% of their packets there, and one may lose its repeats for seconds. After 4 s the system ends it, as it must after a cut, and all its requests failed. A chunk fails if that happens to two of its homes.
  Ten tries here lost no attempt. In the four that were watched, the longest standstills were 1.1, 1.3, 1.7 and 3.8 s, and the last is where the system ends one.
- **No fix yet.** A large request that fails soon after its connection's last transfer could be made once more, on a new one. A cut in the middle of a transfer would then take 8 s to fail it. [That is written](../alternatives/retry-large-store-requests.patch), and left out: six more tries on busy cores lost no attempt without it.
- **Test,** expected to fail: `test_large_outputs_on_one_slow_link_cost_an_attempt`.
- **Rejected.** A longer limit brings back the stalls after a healed cut. Reno lost 0.6% of the packets and stood still for 0.5 s, but the algorithm is the operator's choice.
