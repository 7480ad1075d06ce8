# A replacement with old settings erased results early

- **Found by** an independent tester (a model). Script: `replaced_coordinator_erases_results_early.py`.
- **Showed as** results that were gone, and an old admin token that worked.
- **Cause.** Nothing compared the coordinators' files.
- **Fix.** Keepers tell `retention` and `admin_token_hash`. `health` warns of a difference, the scheduler takes the longest retention, and a token counts only if most of those heard have it.
- **Tests.** `test_launch_settings.py`.
- **Cost.** A shorter retention, set one machine at a time, holds [once all have it](shorter_retention_never_takes_effect.md). A new token gets 503 until most have it.
- **Left.** Other settings aren't compared, and a coordinator that hasn't been heard since the start doesn't count.
- **A regression.** A tester (a model) found that a coordinator which joined anew forgot both settings, and refused the admin: rejoined_coordinator_refuses_the_admins_token.py. It keeps them now. See `test_a_coordinator_that_joins_anew_keeps_its_settings`.
