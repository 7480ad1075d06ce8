# Keeping METIS to itself

## The problem

A SIGTERM during `ls.trace` was lost. METIS 5.1 sets handlers for SIGTERM and SIGABRT around each call, which jump through
a buffer of the calling thread, and puts the old ones back with `signal`, without their flags. Debian's build also seeds
and draws from the C library's `rand`. So any thread that calls `rand` changes the cut, and with it the bits of a sharded
sparse product. It also prints to standard output, and depends on the rounding mode.

## Options

Scotch 7.0.3 has private contexts and no handlers. On shuffled graphs, in 64 parts, on one thread of a busy machine:

| Graph | METIS: seconds, edges cut, imbalance | Scotch |
| --- | --- | --- |
| 1,000 x 1,000 grid | 1.1, 16,402, 0.4% | 1.6, 17,328, 3.9% |
| 100 x 100 x 100 grid | 1.8, 109,738, 0.1% | 4.9 to 7.5, 111,521, 5.0% |
| 300 x 300 grid with random edges | 0.33, 103,424, 0.6% | 0.57, 102,747, 5.0% |
| 200 x 200 grid | 0.03, 3,089, 3.7% | 0.11, 3,116, 5.0% |

It is slower, and uses all the imbalance that it is allowed, which every iteration would pay for. These were only reasoned about:

- Defining GKlib's functions ourselves fails in Python if another extension loaded METIS first, and changes that
  extension's METIS if not. Debian has no static library to wrap.
- `dlmopen` gives a private `rand`, but the handlers belong to the process. Patching the library's import table would
  tie us to one loader's internals.
- `fork` alone can inherit `rand`'s lock from another thread, and copies the scheduler's page tables.

So each call started a program of 6 KB, which the library carried inside it, so that nothing has to find it on disk.
Cuts are the same as before. A graph of 100 vertices takes 4 ms in place of 1 ms, and one of a million 1.74 s in place
of 1.58 s. Calls no longer wait for one another.

## Since then

That program ran from a memory file, which `vm.memfd_noexec` forbids. Tracing had stopped calling METIS, and [compilers](compilers.md) became
processes of their own, which block SIGTERM and call `rand` nowhere else. So METIS is called directly again, one call at a time, with its output dropped.
