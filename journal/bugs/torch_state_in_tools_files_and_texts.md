# State in a tool, a file or a buffer was missed, and a formatted count was refused

- **Found by** an independent tester (a model), with about 100 programs. Fifteen gave wrong values, and two of those [stay open](../rehearsing.md#still-unseen). Tools and files were a known issue.
- **Symptom.** Each run repeated the first call if the program used a semaphore's answer, rewrote a count in a file, read a count's text back from a `StringIO`, a queue or a progress bar, took `np.size` of a log, or caught an iterator's end.
  And `f"{n:05d}"`, `"%d" % n`, `json.dumps` or a list of parts in a message was refused, though the manual allows it.
- **Cause.** Tools and files had no stand-ins. Any `write` or `put` passed for a message. A stand-in never raises, NumPy took it for one element, and it had no format.
- **Fix.** [Tools, files and late errors are watched](../rehearsing.md#tools-files-and-late-errors). A text can't go to a buffer that the call can read. A stand-in takes any format in a message.
- **Tests.** In `tests/frameworks/`: `test_state_is_refused_whatever_and_wherever_it_is`, `test_a_file_that_each_call_reads_and_changes_is_state`, and both lists of `test_torch_counts.py`.
- **Cost.** A log that each call reads and rewrites as a whole is refused, and so is a division by a count under `except Exception`.
