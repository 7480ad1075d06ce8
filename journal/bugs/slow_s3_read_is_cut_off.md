# A slow read from S3 was cut off

- **Found by** an independent tester (a model). Script: slow_s3_read_is_cut_off.py.
- **Showed as** `Unavailable` for 16 MiB through the cluster, at a steady 1.2 MB/s.
- **Cause.** A fetch told of no progress until it had ended, and its caller gives up after 20 s without any.
- **Fix.** It tells whenever bytes from that server move.
- **Tests.** `Source.TellsThatAFetchMovesBeforeItHasEnded`.
- **Cost.** None.
