# One user's requests took all of a coordinator

- **Found by** an independent tester (a model), with `one_users_downloads_lock_out_everyone`, `readers_of_a_large_log_exhaust_coordinator` and `one_users_uploads_refuse_others`.
- **Symptom.** 200 downloads shut out everyone, `health` included. 128 readers of one log took 8 GiB. 80 uploads stalled or refused another user's run.
- **Cause.** Connections, bodies and calls to the store had one limit for all users, or none. No answer's memory was booked.
- **Fix.** `api::Budget` shares each of those between users, and a request holds its `Allowance` until its answer has left. Details and log segments are booked before they are read. A client takes a busy answer for no outage, stops sending a body that was turned away, and moves 48 chunks at once. A connection that was turned away is the first to be closed.
- **Test.** `tests/cluster/test_crowds.py`, `tests/unit/api/budget_test.cpp`, and new cases in `session_test.cpp` and `http_test.cpp`.
- **Cost.** One user has three quarters of each budget at most, also on an idle coordinator. Bodies and parsing had 2 GiB each, and now have 1 and 1.5, with answers included. Throughput wasn't measured.

A fixed part for each user would either be small, or let a few users take everything. The rule that leaves a third of one's holding free needs no count of users.
Only refusing would have failed plain HTTP clients that used to be served, and only waiting looks like an outage to Loomsplit's own. So the first wait, and the second are told after 2 s.
Bodies and parsing have separate budgets, or requests that hold bodies would wait for each other's memory.

With the script's 80 uploads in 80 clients, 1,000 connections were turned away and made anew every 2 s. Another user's run then took 60 s, and the uploads 112 s. Now a client repeats two large requests at a time, and they took 7 s and 44 s, which is the link's speed. Each figure is of one run, on 4 cores of a busy machine.

The first test of the log's readers counted their answers after 5 s, and passed without the fix on a busy machine. It now demands the busy answer.

A long poll whose client has left still keeps its place for up to 20 s. Details that a change reads aren't booked.
