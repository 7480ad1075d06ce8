# A count among a tool's variables was missed

- **Found by** an independent tester (a model). It was a known issue.
- **Symptom.** Each run repeated the first call if the program read a progress bar's count as `vars(bar)["n"]`, or through `__dict__`, `__getstate__` or `inspect`. So too with a list in a standard tool, a setting of a `ConfigParser`, or a logger's level.
- **Cause.** Only the attribute had a stand-in, only for numbers and texts, and only if the program's own frame asked. Of a tool's containers only the length was compared.
- **Fix.** Each variable that a call changes holds the stand-in itself, and the real value is kept aside for the tool's code. Containers are compared by what they hold, and loggers count as tools.
- **Test.** `test_state_is_refused_whatever_and_wherever_it_is` in `tests/frameworks/test_torch_kept_values.py`.
