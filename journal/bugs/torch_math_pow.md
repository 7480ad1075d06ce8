# `math.pow` became an integer power

- **Found by** an independent tester (a model), with `torch_math_pow_becomes_integer_power`.
- **Symptom.** `math.pow(2, -level)` was 0.
- **Cause.** The export replaces it by `**`.
- **Fix.** It is computed in `float64`, gives a Python float, and fails the run where Python raises.
- **Test.** The cases of `math.pow` in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** In a loop, the power of a size can't serve as a size.
