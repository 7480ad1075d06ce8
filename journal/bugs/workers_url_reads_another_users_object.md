# A worker's signed URL read any object

- **Found by** an independent tester (a model). Script: workers_url_reads_another_users_object.py.
- **Showed as** another user's object in a worker's draft, on MinIO. The site's store had the same hole.
- **Cause.** MinIO heeds an `x-amz-copy-source` that wasn't signed, and copies with the signer's rights.
- **Fix.** `s3::Lender` signs all that workers get. For a signed header that is absent, MinIO takes the query's value (`extractSignedHeaders`). So the URL signs that header as `none`, in its query, and any real header breaks the signature. Amazon would refuse such a URL, and needs none, so the lender first tries the server with a part of an upload that doesn't exist. If neither form is refused as a copy, outputs there are refused at submission, and a site's bucket takes no new data, until the keys' file says `trusted_workers = true`.
- **Options that lost.** Sending the header with a harmless value makes the plain write fail too. Keys from STS for each run need rights that service accounts lack, and a probe all the same. Withholding the `GET` would still let a copy reach the output.
- **Tests.** `tests/cluster/test_signed_urls.py` repeats every write as a copy, with and without the added query. Amazon's rule is only imitated there.
- **Cost.** Up to five small requests from each coordinator and storage node, every 10 minutes of use.
- **Another script.** damage_on_the_way_to_s3_goes_unnoticed.py damages the first part that it sees, which is now the probe's. It crashed while that had no body, and its pass now proves little. It also passed when it was made to skip the probe.
