# Health didn't say what stopped collection

- **Found by** an independent tester (a model). Script: lost_list_stops_all_collection.py.
- **Showed as** deletions that freed no room, once one upload's list of chunks had rotted. Only the scheduler's log gave the cause.
- **Cause.** Collection waits while any root can't be read, and told nobody else.
- **Fix.** `health` names the record and the cure. Collection still waits, since the list may be restored and its chunks would then be gone. So the script, which asks for the room, still shows.
- **Test.** `tests/cluster/test_lost_lists.py`, in the script's place.
- **Cost.** None.
