# `from_tensorflow` refused operations of kinds that its manual lists (partly open)

- **Found by** an independent tester (a model), with `tensorflow_listed_operations_are_refused`.
- **Symptom.** `ls.Invalid` named the operation, and no value was wrong.
- **Test.** `test_other_operations_of_the_listed_kinds`, in all three styles of control flow.

| Refused | Cause | Fix |
| --- | --- | --- |
| `slogdet`, `reduce_euclidean_norm`, `tensor_diag`, `tensor_diag_part`, and a `TensorArray`'s `concat`, `scatter` and `split` | They had no rule | Each has one. `slogdet` equals TensorFlow's on all 1,296 matrices of 2×2 over 0, 1, -2, NaN and the infinities |
| The gradient of a slice with a computed start | It is a `Pad` with computed widths | The importer finds their constant sum in the graph, and the run checks it |
| The gradient of `einsum("ii")` | Its result repeats a label | The values are put on that diagonal |

**Still open,** with `test_tensorflow_operations_of_listed_kinds_are_refused` expected to fail: complex determinants, and banded and tridiagonal solves. No fix was tried.
The kernel of `lu` is real, and a dense solve in place of a banded one would take cubic time. `tf.linalg.lu` is of no listed kind, and the manual now says so.
