# A change of keys brought a voter that never ran

- **Found by** an independent tester (a model). Script: `new_keys_bring_a_phantom_voter.py`.
- **Showed as** `await-repair` failing for good.
- **Cause.** Keepers adopted a voter from one coordinator's configuration.
- **Fix.** They adopt it only from its own answer, or from a peer whose log has four voters. The manual names `--no-voter`.
- **Tests.** `test_a_voter_that_only_one_configuration_names_is_not_adopted`.
- **Cost.** None.
- **Left.** One that 0.4.0 has adopted stays, until it is started. The machine whose `node.toml` names it warns until that is edited.
