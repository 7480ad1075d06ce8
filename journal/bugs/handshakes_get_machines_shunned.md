# On crowded cores, a wide run's first handshakes get machines shunned (open)

- **Found by** an independent tester (a model). Script: handshakes_get_machines_shunned.py.
- **Showed as** 2 to 5 lost attempts and 30 to 34 of 64 sound machines out of use, with no fault, in four tries of four. All 64 shared ten cores; 32 machines lost nothing. It wasn't tried with a core for each.
- **Cause.** By reading, `Switchboard::check` counts a link in its first handshake as silent, and its probes join the same connector's backlog.
- **No fix was tried.** Its own connector's backlog shouldn't count as a peer's silence.
- **Not confirmed.** On two cores its test lost an attempt to a closed connection instead.
