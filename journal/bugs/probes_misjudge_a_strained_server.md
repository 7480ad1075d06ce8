# Probes misjudged a strained S3 server

All four were found before a release.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A throttled server never got its output. | A probe gave up on a request after 3 s, and began again from its first. | Probes and their removal have the usual 30 s. |
| While writes were turned away, each case of a sweep waited for a probe of its own. | A probe without a verdict was forgotten at once. | Submissions to a bucket share 10 s. |
| `health` never named the flaw of a slow site's bucket. | A flaw that showed while nobody waited was forgotten unseen. | It stands until the next probe has a verdict. |
| A worker's URL lasted 65 minutes instead of 5. | Its signature spanned a clock that was an hour fast. | It goes by the time of the probe's object. |

By the code, a publisher could also share a probe in a folder that the keys can't write, and fail with its denial. It now tries again.

- **A wrong fix.** With more patience, a server whose `DELETE` hangs held up the verdict, since the probe aborted its upload first. `test_sweeping_in_an_outage_holds_up_no_folder` showed that. Cleaning up now follows the verdict.
- **Tests.** `tests/cluster/test_s3_probes_under_strain.py`, and `S3Examiner.AClosedFolderDeniesNoOther`.
- **Left.** An outage of over 30 s can leave a probe's 5 bytes, under a hidden name. A server that is replaced by a flawed one is trusted for up to 10 minutes.
