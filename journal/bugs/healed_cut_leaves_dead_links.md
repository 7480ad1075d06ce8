# A healed cut leaves dead links

- **Found by** an independent tester (a model). Script: healed_cut_leaves_dead_links.py.
- **Shows as** a lost first attempt, 5 s after an idle machine has come back from a cut of 17 s.
- **Cause.** Only the machine that missed its scheduler drops its idle links. Its peers keep theirs until TCP repeats the close.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_healed_cut_leaves_dead_links`, in `tests/known_issues/test_blame.py`.
