# A stopping machine waited for three rounds, and not three iterations

- **Found by** an independent tester (a model). Script: sigterm_counts_rounds_as_iterations.py.
- **Showed as** a failed attempt after SIGTERM, in a loop whose iterations took 20 s.
- **Cause.** `Attempt::reading` counted loops of rounds, which take no checkpoints. The time limit and `Run::leave` read the same count.
- **Fix.** It leaves them out.
- **Tests.** `Rounds.AreNoIterationsToAStoppingWorker`.
- **Cost.** Such a machine stays as long as the manual says.
