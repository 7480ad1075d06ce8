# A Zarr output never got its name behind one bad S3 node

- **Found by** an independent tester (a model). Script: zarr_output_stalls_behind_one_bad_node.py. [An earlier fix](late_attributes_take_the_path.md) had caused it.
- **Showed as** a run that didn't end, if one of two endpoints answered 5xx, or a server closed each connection after its answer.
- **Cause.** `.zattrs` has one try. Every other request failed at the bad node and passed at the good one, so it was always the bad one's turn. Likewise that try always got the connection that was being closed.
- **Fix.** An only try, as a removal has too, goes on a new connection to the node that last served a request. A 500 with an S3 code counts as the server's last word, so nothing is waited out.
- **Tests.** `S3Client.AnOnlyTryGoesToANodeThatServes` and `S3Client.OnlyTheServersOwnErrorSaysThatATryIsOver`. The new connection has none but the script, since that needs a race.
- **Cost.** A handshake for each such request. A gateway's error or a lost request at that one write still costs a minute.

The same tester then showed it behind a balancer that alternates (zarr_output_stalls_behind_a_balancer.py), where no choice of node helps. So the write now has up to four tries in a row, with one signature. If one lands while another is unanswered, a second note makes the run wait that out, once. So with `--gateway` the run succeeds after 61 s, which that script still counts as a failure. The test is `test_a_store_gets_its_name_though_each_first_try_is_turned_away`; its case of a gateway's error is `test_nor_does_one_of_the_attributes_that_got_no_answer`.

By reading, the removal of a half-made store could be put off in the same way, for as long as such a balancer has a bad node and no other traffic. That wasn't tried.

A node that served reads and failed writes kept a half-made store there (half_made_store_stays_behind_a_node_that_only_reads.py), since the read before each removal chose it. Now only a change does. That has no test but the script.
The tester then showed that, twice in two tries (half_made_store_stays_behind_a_balancer.py). It is open, with a test in `tests/known_issues/test_output_files.py`.
