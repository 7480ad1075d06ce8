# A Zarr output never got its name behind one bad S3 node

- **Found by** an independent tester (a model). Script: zarr_output_stalls_behind_one_bad_node.py. [An earlier fix](late_attributes_take_the_path.md) had caused it.
- **Showed as** a run that didn't end, if one of two endpoints answered 5xx, or a server closed each connection after its answer.
- **Cause.** `.zattrs` has one try. Every other request failed at the bad node and passed at the good one, so it was always the bad one's turn. Likewise that try always got the connection that was being closed.
- **Fix.** An only try, as a removal has too, goes on a new connection to the node that last served a request. A 500 with an S3 code counts as the server's last word, so nothing is waited out.
- **Tests.** `S3Client.AnOnlyTryGoesToANodeThatServes` and `S3Client.OnlyTheServersOwnErrorSaysThatATryIsOver`. The new connection has none but the script, since that needs a race.
- **Cost.** A handshake for each such request. A gateway's error or a lost request at that one write still costs a minute.
