# Moving bytes counted as silence

- **Found by** an independent tester (a model). Scripts: busy_link_times_out_the_store.py, large_plan_silences_the_scheduler.py, logs_silence_their_workers.py, large_value_silences_its_worker.py, upload_fails_on_buffered_link.py, upload_fails_on_promised_link.py.
- **Showed as** attempts that were lost with no fault, until the run failed: with 256 MiB of outputs or 32 large plans at 100 Mbit/s, 32 large logs at 20 Mbit/s, or a value of 1 GiB on a busy core. Uploads at 20 Mbit/s to three coordinators ended in `Unavailable`.
- **Cause.** Only whole messages counted as signs of life, and a call's deadline was fixed when it was made, however well its bytes moved. A whole packet was copied under the lock that heartbeats need.
- **Fix.**
  - A channel asks the system four times a second whether a transfer advances (`net/traffic.h`). Bytes that come in are life, at both ends. Bytes that go out aren't, since a paused process's machine takes them too; nor are repeats, which a peer that hears nothing sends.
  - A store call's 20 s start again during a transfer, up to an hour. Small requests have a connection of their own, or renewals would wait behind chunks until the grace ran out.
  - The 10 s watchdog doesn't count time in which an order or the pulses are behind a transfer.
  - Packets over 4 MiB are copied outside the lock, at both ends, and the copy counts as computing.
  - An HTTP call waits while any large body moves to or from that coordinator, for up to 30 s more. The server sends interim replies during a slow upload, since a tunnel can take a whole body at once. A try that is given up is reset, so it doesn't drain through the link. The client's 25 s start again after a slow transfer, up to four times.
- **Tests.** `SlowLink.*`, `Failure.HeartbeatsMayWaitBehindBytesThatComeButNotBehindThoseThatGo`, `Failure.TheWatchdogSparesAnAttemptWhoseOrderIsOnItsWay`, `Workers.TakeASlowOrderForASignOfLife`, `Relayed.AccusesNobodyWhileALongPacketIsCopied`, `HttpTest.APatient*`, `Session.TriesAgainAfterAnUploadThatTookAllItsTime`.
- **Cost.** Two connections from each process to each storage node, in place of one. A process that pauses in the middle of a transfer is noticed only once the system has sent what it held. A packet over 4 MiB gets a fresh buffer at the receiver; that wasn't timed.
- **Rejected.** Capping TCP's pause between repeats (`TCP_RTO_MAX_MS`) needs Linux 6.15, and would flood a link whose queue is longer than the cap.
