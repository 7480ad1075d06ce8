# A team of over 128 gave wrong sums

- **Found by** an independent tester (a model). Script: team_of_over_128_gives_wrong_sums.py. Another showed the bulletin's limit, which had been only a lead: over_256_processors_fail_every_attempt.py.
- **Showed as** a scatter-add that succeeded with wrong sums, or crashed its worker, if `team` was above 128. Over 256 separate workers of one machine failed every attempt.
- **Cause.** A shared scatter names each part's owner in a byte, and a bulletin has 256 places. The compiler knew neither limit.
- **Fix.** `in_teams` clamps the size, so existing settings still start, and `has_bulletin` knows the bulletin's limit. The verifier checks both, and `cut_for_team` the first. `meaning.cpp` has changed, so no checkpoint of 0.4.0 is resumed.
- **Other limits.** `kMaxRanks` and `kMaxWorkers` were checked already. A restart's teams are never larger than planned (`team_sizes`). The scoreboard's 1,024 places wrap, and hold hints. No setting reaches the other constants of `kernels` and `tape`.
- **Tests.** `Teams.AreNeverLargerThanTheKernelsAllow`, `Teams.OfOneHaveNoBulletinThatCouldNotHoldThem`, `Verify.RefusesATeamPastItsLimit` and `Verify.RefusesABulletinPastItsLimit`.
- **Cost.** Unfinished runs of 0.4.0 start again.
