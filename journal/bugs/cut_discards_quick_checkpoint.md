# A cut discards a quick checkpoint

- **Found by** an independent tester (a model). Script: cut_discards_quick_checkpoint.py.
- **Shows as** a restart from the beginning, although every holder of the checkpoint is alive. It is a race, and the test passed once in two tries.
- **Cause.** The cover of remembered cuts shuns both of the run's machines, and `forget_lost` then discards their copies. After a failed read, `Run::do_without` gives the checkpoint only one round at the store.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_cut_discards_quick_checkpoint`, in `tests/known_issues/test_disks_and_copies.py`.
