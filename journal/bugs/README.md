# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.
The open ones are the [README's known issues](../../README.md#known-issues).

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

| Graph | Release 0.2.0 | With the fixes up to 26deb09 |
| --- | --- | --- |
| New | 0.49 (0.47 to 0.56) | 0.51 (0.49 to 0.53) |
| Seen | 0.259 (0.259 to 0.264) | 0.276 (0.265 to 0.288) |
| Set-up of a seen one | 0.016 (0.016 to 0.017) | 0.018 (0.018 to 0.018) |
| The whole command, with the cluster's start and stop | 7.1 (6.9 to 7.2) | 7.8 (7.7 to 7.8) |

Only the first row's ranges overlap. A lone coordinator's [extra sync](lone_log_loses_records_silently.md) is a likely cause, but no fix was timed apart. Both gave the same bits. Other costs are in each bug's file, and few of them were measured.

## Fixes bring bugs

Each group of fixes was given to a tester who hadn't written it. Every one of them found something, and about twenty finds were regressions: most in the tracer, the importers and the table reader, where a new refusal or a new rule met a program that had been right.
