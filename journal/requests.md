# A change takes effect once, and never late

Cut one follower off for 10 s, and a client's first try arrives after its second, and after whatever it did next. A
revoked token worked again, a deleted run came back, and a fresh upload was erased. The old guard dropped a request whose
connection had closed, but a cut hides that too.

## The options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Remember ids for as long as a lease lasts | It stops a second effect. A try that was given up has had no first, and its lease still runs when the next call is answered. |
| Also number each client's calls | Two command-line processes share no counter, short of a file that every machine and container would have to share. |
| Report a failure only once the lease has ended | A killed process reports nothing, and a lease has to outlast a slow upload. |
| Refuse a change if its user has made any other since its lease | Right, but of one user's 16 parallel submissions, one would get through each round. |
| The same for each run, array or user | A late submission conflicts with nothing, and would still appear. |
| **A client's first change voids the leases that its user got before that client did** | Chosen. |

Nobody can tell a dead process's try from a slow live one's, except by asking again. A 412 is that question. It is asked
only when a new client appears, and a client that has missed an answer counts as new. So there are no client ids or
sequence numbers. Leases end with their scheduler, so only answers are durable, in the transaction that was being written
anyway.

Users and uploads used to go straight to etcd, from any coordinator. A second ledger there would have needed an order
between the two. They now go through the scheduler, which checks what the coordinator read against its own recent writes.
The price is that removing a user or an upload waits out an election.

## What it costs

`a8f4a36` against this change, by turns, on one coordinator whose worker was drained. Others kept the 32 cores at a load
average of 60 to 75. Times are medians of 400, and the parallel rows are two rounds of 960 from one Python process.

| Acknowledgement | Before | After | Answers of 412 |
| --- | --- | --- | --- |
| A client that has a lease | 8.2 ms | 8.3 ms | |
| A new client, whose chunks are all there | 9.3 ms | 11.3 ms | |
| 16 clients of one user: p50, p99 | 34, 92 ms | 34, 114 to 124 ms | 40 to 46 |
| 16 at a time, each new for one submission: p50 | 57 ms | 97 to 103 ms | 1,530 |

So a client's first change costs a round trip, unless chunks are missing: that answer brings a lease along. A stream of
new clients could overtake a slow one for ever. After the second time they wait for it, for up to 2 s. With 100,000
answers on record, a killed coordinator served again after 1.5 s instead of 0.2, at a load of 97.

## What I got wrong

- I took a scheduler's epoch to be unique. A scheduler can restart within its term, with the same epoch and no memory of
  what it had voided. Leases name a random number too.
- I meant to remember only successes. A refused try can arrive twice, and succeed the second time.
- The page first got its lease from a 412, as the other clients do. Browsers log that as an error, so there is
  `GET /v1/lease`.
- The simulator's late submissions named collected chunks, since its grace is 10 s. A real coordinator checks the chunks
  at each try, and a lease is a thirtieth of their grace. The model now does the same.

## What is left

At first a read voided nothing, so a submission that was given up could appear after a listing that lacked it. Now the
client that gave up voids it before it reads. A new process's read still doesn't, since every command would pay for that.
An admin who replaces their own token and loses the answer is denied on the repeat, and so repeats it with the new token.

## Names

A receipt named its user, so a newcomer with the name could claim any chunk that the last holder had sent. Receipts and
cached results now name an account, which is random and survives a new token but not a removal. Runs and uploads stay
under the name, since `replace` is meant to hand them over. Limits go when the name is taken again, and not at the removal,
so that they still bind the runs that were left behind. A name that was removed under `a8f4a36` has no mark, and its limits
look like ones that were set ahead, so they stay.

## Which coordinator a client asks

Every client asked the first in its list, so a flood's 512 new TLS connections filled that one. Clients now start at random, and
give each request to the coordinator with the fewest of theirs under way. After two bursts over TLS on one machine, three
coordinators had used 6.1, 6.0 and 11.7 s of processor time. The load was about 70, and both bursts missed their targets:
0.25 s to an acknowledgement at p99, and 4.9 s to a small run's start. In a third, the small runs' p99 was 0.6 s. It has yet to be timed on quiet or separate machines.

## A job array and a slow sweep

A sweep that took over 2 s to arrive never got through beside one new process a second: each 412 made it send its body again, and newcomers wait only 2 s.
Longer waits would stall the job array behind every slow upload. Letting submissions pass each other fails as soon as the jobs delete their runs. So the coordinator now keeps the body, and
the repeat names it. The proof that the client still wants it is the same, and takes one round trip. The sweep took 3.9 s, against 3.8 alone.

A thousand clients of one user, as threads of ten processes that each submitted, fetched and deleted a run, all succeeded before that change, on one coordinator and on three. On a loaded machine,
the slowest submission took 2.7 s.

## The rules of 0.2.0

A cut can deliver a request long after its client has moved on. So every change goes through the scheduler, with
an id and a lease.

- The scheduler saves a request's answer in the transaction that holds its effect, and gives it to any repeat. It
  forgets answers after 3 to 4 minutes, and refuses a repeat of anything older.
- A lease ends after 2 minutes, or with its scheduler.
- A client's first change voids all leases that its user got before that client did. A client that misses an answer
  starts afresh, like a new process. So its next change voids the lost try. Other clients just renew their leases, and newer ones
  wait up to 10 s for one that they have overtaken twice.
- Revoking a token voids its user's leases, and a hurried collection voids all.

A client that has given up on a change also voids it before its next read. So that read shows whether it has happened.
If the process ends first, the change may take effect until a new process makes one, or until its lease ends.

### What a client does

The client, like the command line, starts at a random coordinator, repeats each request until one serves it, and keeps to that one.
Requests that it makes at once, as in a large transfer, are shared among those that have not failed in the last minute.
A call that changes something takes effect at most once, and never after a later one.

| Fault | What the client does |
| --- | --- |
| A coordinator has crashed | Asks the next at once. |
| A coordinator is paused or cut off | Asks the next after 3 s, or up to 5 s while waiting for a run. Later rounds wait longer, so that a slow link still works. |
| The scheduler changes | Tries again, at least twice a second. |
| There is no majority | Raises `ls.Unavailable` within 30 s, with each coordinator's reason. |

After `ls.Unavailable` from `submit`, the run may or may not exist. Give a `key` if your program will try again.

Large transfers run 16 requests of 4 MiB at a time. Each may take 32 s longer than the times above once the first round
has failed or the link has proved slow, or if there is only one URL. So they need a link of about 20 Mbit/s.
