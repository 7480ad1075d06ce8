# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.
The open ones are the [README's known issues](../../README.md#known-issues).

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

| Graph | Release 0.2.0 | With the fixes up to 364de9d |
| --- | --- | --- |
| New | 0.53 (0.50 to 0.68) | 0.56 (0.50 to 0.71) |
| Seen | 0.30 (0.25 to 0.36) | 0.33 (0.30 to 0.36) |
| Set-up of a seen one | 0.017 (0.016 to 0.018) | 0.021 (0.019 to 0.021) |

Only the last row's ranges don't overlap. A lone coordinator's [extra sync](lone_log_loses_records_silently.md) is the likely cause, but wasn't timed apart. Both gave the same bits. Other costs are in each bug's file, and few of them were measured.

## Fixes bring bugs

Each group of fixes was given to a tester who hadn't written it. Every one of them found something, and about twenty finds were regressions: most in the tracer, the importers and the table reader, where a new refusal or a new rule met a program that had been right.
