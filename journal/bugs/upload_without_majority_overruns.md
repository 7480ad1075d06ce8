# An upload outlasted the 30 s when the majority was lost

- **Found by** an independent tester (a model). Script: upload_without_majority_overruns.py, which another model rebuilt from the tester's summary.
- **Showed as** `Unavailable` only after 77 to 150 s, when two of three coordinators were killed or paused during an upload of 192 MiB.
- **Cause.** The fix for [moving bytes](moving_bytes_count_as_silence.md) starts a request's time again when a large body moves. The coordinator that was left took each try's body, so sixteen requests kept renewing each other.
  A try at a paused one also got 32 s more for its size.
- **Fix.** Bytes can't tell a slow link or disk from an outage, so the client asks. While a body of 128 KiB or more is under way and nothing has been served for a second, it reads `health`.
  It gives up once nothing has been served for 25 s, unless no coordinator has refused and bytes still move. The script shows 25 to 27 s, also at 20 Mbit/s, where the upload with no fault takes 85 s as before.
- **Tests.** `Session.GivesUpASlowUploadToAClusterThatIsAway`. `Session.WaitsForAnUploadThatAHealthyClusterIsSlowToStore` holds the other side.
- **Cost.** A thread for each large request, and up to one small request a second for each that is slow.
- **What it broke.** Another tester (a model) sent an upload to a healthy cluster through a tunnel of 4 to 10 Mbit/s with large buffers (upload_gives_up_on_slow_tunnel.py). The probes waited behind it, and no bytes seemed to move, so it was given up.
  Mere silence now counts only once a probe or a large body has been answered promptly during the request, or else after 32 s more (`Session.WaitsForAnUploadThatHoldsUpItsProbes`).
- **Still open,** by the code: if every coordinator falls silent before that, the error takes up to 57 s. The client can't tell that from such a tunnel. It has no test: a relay that fell silent at the first chunk of 64 MiB gave the error within 30 s.
