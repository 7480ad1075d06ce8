# What the checks of sums, containers and static parts still miss (open)

- **Found by** an independent tester (a model). Script: gaps_in_the_new_checks.py.
- **Showed as** runs that succeed with other values than their function gives:

  | Check | It misses | Expected to fail |
  | --- | --- | --- |
  | Static parts | A large mapped file, `scipy.stats.Normal`, `rv_histogram`, and a `getenv` that the function imports | `test_a_changed_global_object_without_arrays_passes` is of that kind |

- **No fix was tried,** and the causes weren't traced.

Two more of that tester's scripts show gaps that have no fix tried, and no test of their own:

- infinity_check_has_gaps.py. The check of an input's infinity is Python's, and sees only arrays in memory, so uploads and the command line's files pass. It also looks only for NaNs that SciPy alone has.
- unloaded_submodule_edit_is_missed.py. `modules_imported` leaves out the names after `import`, so `from project import cfg` hashes only the package.
