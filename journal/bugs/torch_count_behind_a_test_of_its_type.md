# A count was read only after a test of its type

- **Found by** an independent tester (a model). It was a known issue.
- **Symptom.** Each run repeated the first call of a PyTorch program with `isinstance(self.n, int) and self.n > 20`, or the like with `type`, `hasattr`, `callable`, `match` or `is`. So did one that asks whether an iterator's next value is `None`.
- **Cause.** The stand-in for a count reported only the reads that run its own code. It failed such a test in silence, so the read behind it never came.
- **Fix.** [It answers as the real value would, or the test counts as a read](../rehearsing.md#tests-of-a-stand-ins-type).
- **Tests.** `tests/frameworks/test_torch_type_tests.py`.
- **Cost.** `type(n)`, or an `is` with anything but `None`, of a value that changes at each call is refused unless it only times a message. Write `isinstance`.
