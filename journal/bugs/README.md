# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.
The open ones are the [README's known issues](../../README.md#known-issues).

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

| Graph | Release 0.2.0 | With the fixes up to bae7f2b |
| --- | --- | --- |
| New | 0.515 (0.502 to 0.529) | 0.502 (0.500 to 0.523) |
| Seen | 0.268 (0.258 to 0.271) | 0.275 (0.270 to 0.280) |
| Set-up of a seen one | 0.017 (0.017 to 0.017) | 0.019 (0.018 to 0.019) |
| The whole command, with the cluster's start and stop | 7.2 (7.1 to 7.4) | 8.0 (7.9 to 8.0) |

Only the last two rows' ranges are apart. The same comparison at 26deb09 gave 0.49 against 0.51 for a new graph, and 0.259 against 0.276 for a seen one. A lone coordinator's [extra sync](lone_log_loses_records_silently.md) is a likely cause, but no fix was timed apart. Both gave the same bits. Other costs are in each bug's file, and few of them were measured.

## Fixes bring bugs

Each group of fixes was given to a tester who hadn't written it. Every one of them found something, and about twenty finds were regressions: most in the tracer, the importers and the table reader, where a new refusal or a new rule met a program that had been right.
