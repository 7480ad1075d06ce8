# Imports miss more caches, schedules and spellings of `log1p`

These are **open**, and no fix has been tried. An independent tester (a model) found them. Each gives a wrong value with no error.

| Script | Symptom | Cause | A fix to try |
| --- | --- | --- | --- |
| `torch_more_caches_hide_passed_weights` | A passed weight is ignored behind a cache that is an integer, a list or a NumPy array, or that a child holds of its parent's weight. | `kept_tensors.py` sees only tensors and floats, and guards only the holder's weights. | Count any value that a method writes, and guard every unread weight. |
| `probe_state` | A schedule in an iterator, or in a list that rotates, isn't refused if its first values are equal. | By reading: iterators aren't watched, and only the changed entries of a list are aged. | Watch iterators, and age all of a list whose entries move. |
| `tensorflow_log1p_misses_cast_one` | `log(one + x)` and `exp(x) - one` saturate if `one` is a cast, as does `log(1 + x + x * x)`. | TensorFlow first folds constants and reorders sums. | Fold constants, and doubt the logarithm of any other sum with one. |

`test_torch_known_issues.py` and `test_jax_and_tensorflow_known_issues.py`, in `tests/frameworks`, have their tests.
