# A restart waited for full workers beside idle ones

- **Found by** an independent tester (a model). Script: restart_waits_for_more_workers_than_it_had.py.
- **Showed as** a run that stood still after a crash until its user's other run ended, though it fitted on its own idle machine.
- **Cause.** A restart's width was chosen by time and total memory, and it had nothing to fall back on.
- **Fix.** `make_do` gives it as many workers as have room: at once if that is half of what it had, and else after 10 s. That also serves a run that loses its room while it moves.
- **Test.** `Memory.ARestartMakesDoWithTheWorkersThatHaveRoom`.
- **Cost.** Such a run goes on more slowly until it moves. Each width that turns out not to fit costs a compile.
