# Three bounds in tests gave way

**Found by** a model that read the history. Another, which had made none of these changes, looked into them. No promise to users was broken, and the system wasn't changed.

| Bound | What the plan shows | Now |
| --- | --- | --- |
| A worker's arrays in `test_batches_stay_where_they_are_loaded` went from a third of the data to a half (11ff579) | Three workers have 0.292. The first has 0.336, since it also receives and joins the small result. The change is the very next commit after the test's, and touches no compiler, so the third seems never to have held | Each worker has under 0.3, besides exactly those bytes of the result. That is stricter than a third for three workers, and 0.344 for the first |
| Multigrid's gathers had to be at most 128 KiB, and then only its layouts before deep halos were checked (5f430f8) | A sum gathers 64 KiB. A deep halo of the 256² grid brings each worker 224 KiB, which is listed as a gather | Both are checked. The old bound holds for all but that halo, which must stay under half of its grid |
| The page's count after a resume had to reach the later checkpoint plus the worker's own iterations, and now the earlier one plus those (1afac0d) | A worker counts from the outer loop's checkpoint, so with a later inner one the old sum was more than had been done | Unchanged. With one checkpoint the two are the same |

**Not restored in full:** the first worker's 0.336, and the halo's 224 KiB. Both are choices of the compiler that save time. Cutting the gathers out of deep halos [was measured](../grids-between-machines.md) to slow multigrid from 34 to 46 ms.
