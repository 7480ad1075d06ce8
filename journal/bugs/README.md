# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.
The open ones are the [README's known issues](../../README.md#known-issues).

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

| Graph | Release 0.2.0 | With the fixes up to 289b511 |
| --- | --- | --- |
| New | 0.51 (0.49 to 0.52) | 0.57 (0.51 to 0.59) |
| Seen | 0.280 (0.270 to 0.285) | 0.283 (0.271 to 0.306) |
| Set-up of a seen one | 0.017 (0.016 to 0.019) | 0.022 (0.019 to 0.022) |
| The whole command, with the cluster's start and stop | 7.4 (7.3 to 7.5) | 8.1 (7.8 to 8.2) |

Only the last row's ranges are apart. The same comparison at 26deb09 gave 0.49 against 0.51 for a new graph, and 0.259 against 0.276 for a seen one. A lone coordinator's [extra sync](lone_log_loses_records_silently.md) is a likely cause, but no fix was timed apart. Both gave the same bits. Other costs are in each bug's file, and few of them were measured.

## Fixes bring bugs

Each group of fixes was given to a tester who hadn't written it. Every one of them found something, and about twenty finds were regressions: most in the tracer, the importers and the table reader, where a new refusal or a new rule met a program that had been right.
