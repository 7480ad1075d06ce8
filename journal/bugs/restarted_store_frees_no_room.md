# A restarted store frees no room while an earlier attempt runs

- **Found by** an independent tester (a model). Script: restarted_store_frees_no_room.py.
- **Shows as** a deleted upload that stays on a node that is short of room, until an unrelated run ends or an hour has passed.
- **Cause.** A node forgets which attempts had put which chunks. So after a start it must take every file for an unrecorded output of any attempt from that time.
- **Open.** Freeing sooner could lose an output. Files' times don't tell, since finding a chunk present changes no file. It needs a synced record of each attempt's puts, which wasn't tried.
- **Designs that were weighed, and not built.** Such a record must be written when a chunk is merely found, and on a full disk, where finding must still work. A mark in the file's mode or time needs no room, but one that a copy or an earlier release didn't keep up would free an output.
  Workers could name their unrecorded chunks again, but a paused one names nothing, so the node would have to hear from each before it hurries. That is a new exchange between workers, scheduler and nodes, in which a slip loses a result. Today's rule only delays.
  A record that is written only at an orderly stop needs room just when there is none, doesn't cover a crash, and would free an output if a restored disk brought back an old one.
- **Test,** expected to fail: `test_restarted_store_frees_no_room`, in `tests/known_issues/test_exceptions.py`.
