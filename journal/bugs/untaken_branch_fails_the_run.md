# A check in an untaken branch failed the run

- **Found by** an independent tester (a model), with `untaken_branch_fails_the_run`.
- **Symptom.** A sparse `solve_triangular`, or the entries of a sum, failed from an arm that wasn't taken or a loop of no iterations. So did `lu_solve`, and a preconditioner's blocks.
- **Cause.** `hoisted` traced work before the open loops and branches together with its checks.
- **Fix.** The work still moves, but its checks are made at each place of use, unless an enclosing scope has made them already.
- **Test.** `tests/python/test_untaken_checks.py`.
- **Cost.** A check of a ready value in each iteration, if the first use is inside a loop.
- **Malformed matrices.** One from `ls.csr_matrix`, with an index out of range or a falling `indptr`, could still fail the moved work itself. That work now reads zeros in their place, and the check is made at each use. It costs one more pass over such a pattern.
