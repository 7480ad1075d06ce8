# A second machine of one name doesn't wait

- **Found by** an independent tester (a model). Script: second_machine_of_one_name.py.
- **Shows as** an exit, if both use one shared folder. With a copy of the folder and more workers, its further workers join as the first's.
- **Cause.** Both lock the same data folder, and the scheduler compares workers' ids, not machines'.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_second_machine_of_one_name`, in `tests/known_issues/test_machines.py`.
