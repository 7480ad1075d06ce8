# A short cut cost an attempt

- **Found by** an independent tester (a model). Script: short_cut_costs_an_attempt.py.
- **Showed as** "lost contact" after a cut of 1.7 s had healed. A healthy machine then sat out for 30 s.
- **Cause.** Heartbeats share a TCP connection with the data, and wait for its repeats. So a gap of over 1.4 s looked like 3 s of silence.
- **Fix.** After 1.5 s of silence, a worker shakes hands with the peer on a fresh connection, four times a second. If one gets through, the link has 4.5 s in all, and is then reported as broken, which shuns nobody the first time. The 3 s are unchanged for a peer that doesn't answer.
  All connections also ask TCP not to double its first pauses while they have little under way, which covers heartbeats to and from the scheduler.
- **Tests.** `OneConnection.MayStaySilentPastTheTimeout`, `OneConnection.CountsAsBrokenIfItStaysSilent`.
- **Cost.** A fault that silences one connection, and lets new ones through, is noticed after 4.5 s in place of 3.
