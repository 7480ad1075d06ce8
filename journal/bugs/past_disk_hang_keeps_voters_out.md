# A past hang of a disk kept voters out

- **Found by** an independent tester (a model). Script: `past_disk_hang_keeps_voters_out.py`.
- **Showed as** a replacement that stayed out for 3 minutes after a hang of 20 s.
- **Cause.** A keeper rested nine times as long as its last write took, with no bound.
- **Fix.** It rests 3 s at most.
- **Tests.** Only the script.
- **Cost.** A very slow disk gets more of the keeper's writes.
