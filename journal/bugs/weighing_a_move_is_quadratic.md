# Weighing a wide run's move took the square of its width

- **Found by** `fleet_bench wide`, before any release. The scheduler took 0.12 cores where it had taken 0.03, and 83% of that was in `Stint::offer_of`.
- **Cause.** It asked whether any of the run's workers was slow, once for each of 8,192 workers.
- **Fix.** It asks once. The benchmark then takes 0.02 cores. No test times it.
