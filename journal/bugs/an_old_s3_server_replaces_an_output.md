# An old S3 server let one output replace another

- **Showed as** two runs to one path that both succeeded, on MinIO of February 2024. The later one replaced the first's confirmed output.
- **Cause.** That server ignores `If-None-Match: *`, and reports no error. Nothing tried it.
- **Fix.** `s3::Examiner` [tries each endpoint](../trusting-an-s3-server.md), for that and for three more duties. A flaw refuses the submission, and only nodes that have passed publish.
- **Tests.** `tests/cluster/test_s3_probes.py`.
- **Cost.** 16 small requests for each endpoint and bucket, at most once in 10 minutes while all is well.
