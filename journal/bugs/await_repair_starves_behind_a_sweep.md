# `await-repair` didn't return during a sweep with large results

- **Found by** an independent tester (a model). Script: `await_repair_starves_behind_a_sweep.py`. No release had it.
- **How it showed.** With 400 queued runs of 4 or 8 MB each behind 100 Mbit/s, it ran into its timeout, although no chunk was short of copies.
- **Cause.** [An earlier fix](await_repair_overlooks_unnamed_chunks.md) counted no pass during which any run stored its outputs.
- **Fix.** That rule is gone, with its unit test, since [each write now looks for its own chunks](write_outlasts_replaced_stores.md). The script that called for it still passes.
- **Test.** `test_it_waits_for_no_run_that_stores_its_outputs`.
