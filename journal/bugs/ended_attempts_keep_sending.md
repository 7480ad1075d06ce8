# Ended attempts kept sending

- **Found by** an independent tester (a model). Script: ended_attempts_keep_sending.py.
- **Showed as** a worker of 512 MiB that grew to 1 GiB after ten cancels on a slow link. A tiny run then waited for over a minute.
- **Cause.** `Switchboard::close` kept and sent the attempt's backlog, while the scheduler was told that its memory was free.
- **Fix.** Closing drops the attempt's unsent frames. A frame that has begun must end, so long ones travel in pieces of 4 MiB, and can be broken off after any.
  The receiver had the same fault: frames for an attempt that it never began stayed for a minute, with no limit. They now go when their sender closes or is lost, and are limited to the worker's memory. Their time is 10 minutes, since an order can be that late on a full link.
- **Tests.** `Relayed.SendsNoMoreOfAnEndedAttemptAndKeepsTheStreamWhole`, `Meshes.DropTheEarlyPacketsOfAnAttemptThatItsSenderHasEnded`, `EarlyPackets.AreLimited`. The test that a closed communicator's packets are sent now asks that of a finished one.
- **Cost.** The workers' protocol changed. Up to 4 MiB for each link, and what the system holds, still go out.
