# A second machine of one name didn't wait

- **Found by** an independent tester (a model). Script: second_machine_of_one_name.py.
- **Showed as** an exit, if both use one shared folder. With a copy of the folder and more workers, its further workers join as the first's.
- **Cause.** Both lock the same data folder, and the scheduler compares workers' ids, not machines'.
- **Fix.** Each start of a machine draws a number, which its workers give in their greetings. None joins while a worker of that name with another number is in touch. A worker machine that finds its folder locked uses `namesake` inside it.
- **Cost.** A worker machine that is started twice on one host now fails on its ports, or waits, where it said that the folder was in use.
- **Test.** `test_a_larger_machine_of_one_name_waits_whole_though_it_shares_the_folder`, in `tests/cluster/test_launch_node.py`.
