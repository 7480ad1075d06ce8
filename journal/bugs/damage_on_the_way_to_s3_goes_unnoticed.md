# Damage on the way to S3 went unnoticed

- **Found by** an independent tester (a model). Script: damage_on_the_way_to_s3_goes_unnoticed.py.
- **Showed as** a run that succeeded with a wrong value in its output.
- **Cause.** No write had a checksum.
- **Fix.** Every `PUT` has a signed `Content-MD5`, and is repeated if the server finds it wrong. ETags weren't used, since they aren't always an MD5.
- **Tests.** `S3Client.SignsEachWritesChecksumAndRepeatsOneThatArrivesDamaged`, and `SiteFaults` behind a bad link. `test_what_an_old_attempt_had_signed_cannot_touch_the_output` now replays the header and the true bytes too, since the server refuses the rest sooner.
- **Cost.** An MD5 of each byte written. Writers of 0.4.0 get no pass from an upgraded node, so during an upgrade some of their data goes to the nodes.
- **Reads** were [mended later](s3_reads_without_tls_go_unchecked.md).
