# Freeing gigabytes made a worker look stuck

- **Found by** a rerun of large_value_silences_its_worker.py, after [its first cause](moving_bytes_count_as_silence.md) was mended, on a machine that takes 0.3 s to unmap a GiB.
- **Showed as** an attempt that was lost with no fault, since "local/0 is stuck", in four runs of four. The worker shared one core with 14 long operations.
- **Cause.** A background thread freed an attempt's packet of 1 GiB. The system holds the address space's lock meanwhile, here for 5 s, and the compute thread needed it to free 4 MiB.
- **Fix.** Buffers and packets give their pages back in steps of 16 MiB before they are freed.
- **Test.** `AlignedBytes.HoldUpNoOtherThreadWhileTheyAreFreed`. Only the script covers packets.
- **Cost.** A system call for each 16 MiB. It wasn't timed.
- **Wrong guesses.** The machine's load was suspected first, and then the runtime's buffers alone: the script still failed with only those mended.
