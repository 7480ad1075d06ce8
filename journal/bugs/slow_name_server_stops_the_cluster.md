# A slow name server kept workers out, and a coordinator down

- **Found by** an independent tester (a model), by reading. A model then showed it on real processes, with a mock name server in a network namespace.
- **Showed as** workers that never joined while lookups took 4 s. With 2 s, a coordinator whose process had restarted answered 503 until the name server was quick again.
- **Cause.** Each connection looked its host up afresh, within its own timeout, and a late answer was thrown away. So every try failed alike.
- **Fix.** A process keeps each name's latest answer, however late. It still asks each time, but uses the kept answer after half its timeout, or 0.5 s, or if the server fails. Lookups that a start needs get 30 s, as one dead server in `resolv.conf` took all of the former 5.
- **Tests.** `Resolve.*`.
- **Cost.** After a host has moved, one connection may go to its old address if the name server is slow. Peers are authenticated as before.
- **Left.** etcd looks its peers up by itself. A process that starts while no name server answers has nothing to go by.
