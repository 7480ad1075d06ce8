# Knowing an output by more than its path

A run kept only its output's path, so `result()` gave whatever lay there: [another run's values](bugs/output_gives_another_runs_values.md), or [a file of the client's](bugs/result_reads_the_clients_own_disk.md).

Only the last of these was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| The draft's receipt: inode, size and time | A write to a mapping needn't change the time. A Zarr store's receipt says nothing of its chunks. A file that is copied back is refused, and a client's mount may show other inodes and times. |
| On S3, the claim or the ETag | Both are lost when an object is downloaded and put back, and folders would need a second mechanism. |
| Pinning the output, as an input is | It reads everything again before the run can succeed, and trusts what it reads. |
| **Checksums of the values, from the workers' memory** | |

Plans cut an output at any byte, and later readers cut it into other tiles. So the checksum must add up over any cuts, which XXH3 doesn't. A CRC does, but zlib's has 32 bits, and joining costs a power for each short run.
It is the sum, modulo 2^128, of each 64-bit word times an odd weight that is mixed from its position. A change of one word always shows, and any other accident is missed about once in 2^63. It doesn't resist a forger, who could write the file anyway.

A run keeps one for each block of 1 MiB, or of more if there would be over 16,384. A slice is checked by the blocks around it, and an input by their sum. So a narrow column costs as much as its rows.

One core sums 3.3 GB/s. On a busy machine, reading 512 MiB from the page cache took 0.62 s with the check and 0.23 s without, and one value 12 ms against 10. A case of a sweep whose generator yields a small file took 23 ms in all.

Sweeps use the same checksum to hold a file to the values that it had when it was given.
