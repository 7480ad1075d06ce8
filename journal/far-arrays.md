# Arrays far beyond the caches

Large loops wait for memory. A plain store reads its line before it writes it, so a Jacobi sweep moved 32 bytes a point where 24 suffice.
And only buffers of 32 MiB had huge pages, so the pieces of a divided array mostly had none.

## What each gains

One build with [switches](alternatives/far-arrays-switches.patch), on 32 virtual EPYC cores, by turns. Figures are milliseconds an iteration with 33 million points, as the median of three turns and their range. All gave the same bits.

| | Before | Huge pages | And streaming stores | And prefetches | Bytes a point |
| --- | --- | --- | --- | --- | --- |
| Heavy `tidewell`, one team | 30.5 (29.5-30.8) | 30.5 (29.2-31.5) | 28.2 (26.8-29.4) | 28.0 (27.1-29.0) | 96 to 88 |
| `large_job`, 32 workers | 31.2 (30.2-32.6) | 32.5 (32.3-32.7) | 30.8 (28.5-30.9) | 29.4 (28.6-29.5) | 88 both |
| Jacobi in 2D | 10.3 (10.3-10.4) | 10.3 (8.8-10.9) | 8.0 (7.5-8.6) | 7.6 (7.6-8.3) | 32 to 24 |
| 3D CG with four arrays of coefficients | 47.7 (46.9-52.4) | Spoilt by slow starts | 47.1 (43.0-49.4) | 44.1 (42.7-47.4) | 120 to 112 |
| Waves in 3D, which are updated in place | | 13.7 (12.8-14.9) | | 13.1 (13.1-14.5) | 32 both |

Bytes are counted from the passes, not measured.
