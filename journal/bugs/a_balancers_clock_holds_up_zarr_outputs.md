# A balancer's clock held up Zarr outputs

- **Showed as** a Zarr output that waited for ever on "Request has expired", behind a balancer whose `Date` was 90 s slow. At 5 minutes the site's store failed too, and at 15 all requests. A fast `Date` ended the wait for a late write early, and made its signature last longer.
- **Cause.** The `Date` of an answer was taken for the clock that judges signatures.
- **Fix.** The signatures of 45 s, and the waits for them, go by the `LastModified` of an object that has just been written. Other signatures go by that of the last probe's object, and without one are good by both the `Date` and the signer's own clock.
- **Tests.** The three about a balancer in `tests/cluster/test_s3_probes.py`.
- **Cost.** Two more requests for a Zarr output. Without a recent probe, a URL lasts longer by as much as either clock is fast, up to a day.
