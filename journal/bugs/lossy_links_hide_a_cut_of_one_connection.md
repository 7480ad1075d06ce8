# Losses hid a cut connection for 30 s

- **Found by** a developer (a model), as a known issue, and raised again by an auditor (a model).
- **Showed as** a stall of 30 s and two lost attempts, even if the losses were towards a third machine.
- **Cause.** A cut connection looks like a full queue, which is waited for.
- **Fix.** The link [moves to a fresh connection](../moving-streams.md), which has the costs and what remains.
- **Tests.** `tests/faults/test_lossy_links.py`, and `TwoEnds` in `movable_stream_test.cpp`.
