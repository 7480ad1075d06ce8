# A store that is short of room starves slow changes

- **Found by** an independent tester (a model), after an earlier one had suspected it. Script: short_of_room_starves_slow_changes.py.
- **Shows as** `Unavailable` for a sweep over 300 uploads, while one node of three is below twice its reserve.
- **Cause.** Such a node brings a hurried pass twice a second, and each voids all leases. A change that takes longer than that never finds its lease good.
- **Fix.** While a client that has been overtaken twice is awaited, passes don't hurry, for 10 s at most.
- **Costs** up to 10 s before a deletion frees its room. A single try that takes longer than that is still refused until there is room.
- **Test.** `Requests.ATryThatOutlastsHurriedCollectionsGetsThroughAndStopsThemOnlyBriefly`.
