# A name removed under 0.1.0 passes on its limits

- **Found by** an independent tester (a model). Script: removed_name_passes_on_its_limits.py.
- **Shows as** a new user who has the limits of an earlier one of that name, removed before the upgrade from 0.1.0.
- **Cause.** `Users::add` clears a name's leftovers only if its removal was recorded, and 0.1.0 didn't record it.
- **Not changed:** the changelog has the step for such names. It has no test.
