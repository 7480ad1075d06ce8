# Damage to one copy reached a warm compiler

**Found by** an independent tester (a model). Script: `damaged_copy_reaches_warm_compiler`.

**How it showed.** A sector of one copy of three was zeroed after a first compile. The next graphs with that matrix succeeded with about 900 of 50,000 outputs wrong, even after the store had replaced the copy.

**Cause.** `MappedBlob` mapped the storage node's file and hashed it once. The compiler kept the mapping, which shows whatever the file holds later.

**Fix.** A compiler reads index inputs into its own memory, through the store's client, which checks every hash. `MappedBlob` is gone.

**What lost.** Hashing the mapping again after each compile would cost no memory. But a page can be evicted and read wrongly in between, and be right again by then. A private mapping with every page copied doesn't help either: truncating the file discards those copies.

**Test.** `test_indices_that_are_damaged_after_a_compile_never_reach_a_plan`.

**Cost.** Each compiler holds its own copy of the index inputs, which counts against `compiler_memory_bytes`, and they travel through the storage node. That was already so wherever storage nodes are separate machines. A run whose indices alone pass three quarters of that setting now fails, resumably. The main job has no index inputs.
