# Stopping a long kernel

## The problem

A cancelled dense solve kept its worker's compute thread, while the worker was shown as idle. The next small run waited
60 s there. A live run's long kernel held up its neighbours in the same way, and the messages that its worker relays.

## Options

| Option | Verdict |
| --- | --- |
| Poll a flag in every kernel | Not built. One pass over an array of several GiB takes seconds, so every kernel and every generated loop would have to be cut into chunks, and each new one could forget. It does nothing for the neighbours. |
| Restart the worker | Not built. It ends the other runs there. |
| `pthread_cancel`, asynchronously | Not built. It unwinds, and unwinding from the middle of a C++ function ends the process. |
| **A signal whose handler jumps out** | Kernels allocate nothing and hold no lock, which a test now checks on random blocks. Only throwing does, so `fail_run` shields itself first. |
| **A thread for each long block** | The compute thread stays free, and the system shares the core. |

Blocks that are estimated at under 100 µs skip all this. I first sent a block to its own thread if it was estimated
at 20 ms. A product estimated at 26 ms took 10 ms, and then cost 0.5 to 2 ms more. Estimates err further the other way
for strided copies and first touches. So the estimate now decides only a block's first run, and its last measured time
the others, from 50 ms. With blocks of 95 ms, the compute thread takes 1% of the processor time.

## Figures

One worker, on a machine with a load of 40 on 32 cores. Each run held 1 to 3 GiB.

| In | A small run beside it | From `cancel` to idle |
| --- | --- | --- |
| `lu`, `cholesky`, `matmul` of order 9,000 | 19 to 25 ms | 0.22 to 0.35 s |
| `sort` of 60 million | 20 ms | 0.76 s |
| 60 sines of 150 million, fused | 29 ms | 0.32 s |
| A product on 200 MiB | | 0.04 s |

Nearly all of that is the system taking the pages back. It happens off the compute thread, and the scheduler counts the
worker as busy, with that memory, until it is done. Copying a value into a packet or a checkpoint can't be stopped.
