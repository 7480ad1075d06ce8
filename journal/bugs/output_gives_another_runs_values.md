# A run's result gave another run's values

- **Found by** an independent tester (a model). Script: output_gives_another_runs_values.py.
- **Showed as** 7.0 from a run that had computed 2.0, once its output was moved away and the path used again. Later runs that took its output got the same.
- **Cause.** A run kept only its output's path and type.
- **Fix.** Workers give checksums of what they write, which the run's detail keeps. The client checks each block that it reads, and pinning checks the whole. [The design](../knowing-an-output.md) has the alternatives.
- **Test.** `test_an_output_is_known_by_its_values`, `test_so_is_one_on_s3` and `test_any_part_of_an_output_can_be_checked`.
- **Cost.** One more pass over the output in memory. A slice reads the rows around it, in blocks of at least 1 MiB. An output on S3 is read once more when it becomes an input. The detail has version 7. Outputs of 0.4.0 stay unchecked.
