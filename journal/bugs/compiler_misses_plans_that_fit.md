# The compiler missed plans that fit

**Found by** an independent tester (a model): input_larger_than_a_worker_is_not_split, slow_links_fail_a_run_for_memory and large_graph_splits_into_few_parts.

**How it showed.** Runs failed for memory with a table larger than a worker, on slow links, and beside 40,000 small operations.

**Cause.** The second compile, for low memory, was skipped if the inputs alone were too large, though only it splits such a table. It still chose layouts that save hops, and it cut no array into more than 600,000 parts divided by the number of operations.

**Fix.** The second compile always follows a plan that doesn't fit, and may make 3,000,000 pieces. If that fails too on several machines, a third prices their links as shared memory.

**Test.** The three `Fitting` tests.

**Cost.** Only plans that don't fit at first take longer to compile.

**Left.** A graph of 40,000 operations on whole arrays that fits on 14 workers still gets 14, even with `workers=64`. The larger bound would give it all 64, with a plan of 2.6 million operations for 560,000, and 1.5 GB to compile it for 0.6 GB. That would change plans that work, and every restart at a new width would compile one.
