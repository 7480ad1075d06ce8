# Restarts after a silence outlasted the promised 5 s

**Found by** an independent tester (a model): `test_every_promise_holds_under_every_fault` failed one of two runs of `make test`, with stalls of 5.1 to 5.4 s after `worker_deaf`.

**Where the time went.** In that record, the fault was noticed after 2.9 to 3.2 s, and twelve attempts ended at once. Their runs were then "being compiled" for about 1.5 s. Starting took 0.3 to 0.6 s more, and the first iteration showed only with the next heartbeat, up to 0.5 s later. The campaign on 5 cores beside 15 busy processes showed the same, with 0.3 to 2.8 s from the end of one attempt to the next.

**Cause.** Nothing was done during the 3 s of waiting, although a silence is plain after one. A spare plan existed only for the loss of the last machine, and only once a run had been measured.

**Fix.** `Foresight` compiles what each threatened run would need, as soon as a worker has missed two heartbeats, says that a peer has been quiet for a second, or says that its compute thread falters. It decides nothing, so a false alarm costs only compiling. A restarted attempt also reports its first iteration at once.

In the same crowded setting, the median of 39 restarts then had its plan at once, and iterated 0.52 s after the last attempt had ended. That setting is far harsher than `make test`, and still broke the limit twice: one run's first iteration took many seconds on its share of the cores, and one run with no fixed width needed a search of several plans, which 1.7 s weren't enough for.

**Tests.** `Foreseeing.*`, `Relayed.NamesAQuietPeerBeforeItGivesUp` and `Workers.SayAtOnceThatARestartedRunIterates`. The campaign keeps its limit, faults, load and seed.

**Cost.** A silence of 1.25 to 3 s that ends by itself wastes a compile for each run on that worker. Heartbeats have two more fields.

**What lost.** A shorter timeout would lose attempts to short cuts, which is a bug already. Spare plans for every machine's loss would multiply the compiling of runs that never fail.
