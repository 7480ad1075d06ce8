# What an S3 server is trusted to do

## The problem

A server that ignores a header reports no error. MinIO of February 2024 [replaced a confirmed output](bugs/an_old_s3_server_replaces_an_output.md) that way, so we listed all that the code relies on. Options without numbers were weighed on paper only.

| We rely on | Otherwise | Now |
| --- | --- | --- |
| `If-None-Match`, on a `PUT` and on a completion | An output replaces another. | Probed, four times each, since an endpoint may be a balancer |
| `Content-MD5`, without TLS | Damaged bytes are confirmed. | Probed, also for the site's store |
| Each endpoint shows and lists a write at once | A taken name looks free, and a chunk lost. | Probed, also for the site's store |
| An expired signature is refused | A late removal hits the next store. | Probed |
| `If-Match` and `Range` on reads | | Never relied on: each answer's ETag and range are compared |
| Metadata is kept | A run doesn't know its own output, and fails. | Not probed, since it isn't silent |
| An ETag changes with the bytes | A changed input goes unnoticed. | Not probed: inputs' keys may not write. Weak ETags are refused. |
| A condition holds under a race, and a write survives a power cut | | No probe can show these. |

## When to probe

A probe at the start knows no bucket. One at the submission alone misses runs from before an upgrade, and a server that was down just then. So submissions to a bucket wait up to 10 s in all for its first, and publishing demands one that is at most 10 minutes old.
Waiting for all endpoints would let one silent node block outputs again. So the others get 2 s once one has passed, and publishing keeps to those that have. Workers still use all: their only conditional write picks an upload, and a wrong pick ends in missing parts.

## `http`

[Equal damage](bugs/s3_reads_without_tls_go_unchecked.md) can't be detected, so `http` beyond loopback needs `unchecked_http = true`. Release 0.4.1 rejects that key, so an upgraded cluster lacks it at first.

| Meanwhile | Verdict |
| --- | --- |
| Refuse to start, or refuse all of S3 | Runs would fail, and outputs wouldn't open. |
| Go on as before, with a warning | New runs could still get wrong inputs, and their users don't read `health`. |
| Hash each object whole, against its ETag | Every worker would read it all, and objects that were written in parts have no such ETag. |
| **Refuse new inputs, and reads of all but outputs** | Chosen. |

An output is known by the claim in its metadata, which 0.4.0 wrote too. `result()` checks its values, except those of 0.4.0, which have no checksum and must open. Runs that were accepted earlier finish as they would have.
Writing outputs needs no word. We had assumed that `Content-MD5` covered it, but workers read each other's pieces back, and equal damage to one got into the output. A piece's name now has its hash. The site's store needs none either, since its objects are named by theirs.

## Clocks

[A balancer's `Date`](bugs/a_balancers_clock_holds_up_zarr_outputs.md) may be wrong, and so may a coordinator's clock. `LastModified` is right, but takes a write, so only the signatures whose end matters use it.
For the rest, switching clocks after a refusal would fail for workers, whose signer never sees their answers. So a signature spans both clocks, until a probe's object has been dated.
Spanning alone made a worker's URL last 65 minutes instead of 5 when a clock was an hour fast. The probe's time counts for 20 minutes, only between the two clocks, and only until a signature is refused for its time.

## The independent check

A tester who hadn't written this found [four faults](bugs/probes_misjudge_a_strained_server.md). These held:

- Three coordinators and a worker went from 0.4.1 one at a time, over `http` and with a site's bucket. Two runs with S3 inputs finished across that, earlier outputs and uploads opened, the site's store took new data, and `health` named the setting. The source of 0.4.0 puts the claim on both kinds of output; that release wasn't run.
- MinIO of February 2024 is refused at the submission. The client's test fails with 0.4.1's package.
- A relay that denied all outside the output's folder denied no probe. A server that was killed for 6 s during one kept nothing of it.

| Seconds for a submission, one try each | 0.4.1, first | Now, first | Both, later |
| --- | --- | --- | --- |
| Loopback | 0.09 | 0.09 | 0.03 |
| 50 ms a request | 0.5 | 1.4 | 0.13 |
| 1 s a request | 7 | 17 | 2 |

**The changed fault tests are as strict as before.** `Hold`, `lose_the_chunks` and `hold_one_chunk` only pass over probes, so they hit the requests that they did, and `Hold` can no longer be spent on the older probe. Their limits and assertions are unchanged.
`write_account` adds only the operator's word. The test of equal damage asked for right values and failed; it now demands the refusal, with the same damage. It says nothing of a cluster that has the word, which can still be misled.
One unchanged test had become weaker: `test_a_run_that_waits_to_publish_says_why` refused the probe's completion, and never reached the output's. It passes over probes too.
