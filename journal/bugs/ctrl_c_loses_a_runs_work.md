# Ctrl-C sent runs back to their last durable checkpoint

- **Found by** an independent tester (a model). Script: ctrl_c_loses_a_runs_work.py.
- **Showed as** a stop of `loomsplit up` that took 20 s, and lost the quick checkpoints. Closing the terminal did the same.
- **Cause.** A terminal signals the whole process group, and Go unblocks those signals, so etcd ended first. A stopping supervisor restarted nothing.
- **Fix.** Under a terminal, etcd has its own process group. A stopping supervisor restarts whatever dies before its turn, and twice what is killed during it, which also covers a signal to the group with no terminal.
  A coordinator that has had a scheduler no longer takes a closed port of etcd for a machine that has stopped: it asks the keeper's. A second SIGHUP, as a closing terminal sends, doesn't cut the stop short, nor does any signal within 50 ms of the first.
- **Tests.** `test_a_signal_to_the_whole_process_group_loses_no_checkpoint`, `test_a_process_that_dies_during_a_stop_is_restarted`.
- **Cost.** Ctrl-Z leaves etcd running. A coordinator whose peers are silent stays 20 s from the signal, where it counted from the loss of its scheduler.
- **Rejected.** A group for every child, always. Ctrl-Z would then leave the workers computing, and a signal to the group would no longer pause a machine. Starting etcd with SIGINT ignored wouldn't do, since it installs its own handler.
