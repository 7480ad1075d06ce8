# The promises, and what checks them

This is how each of [the promises](../docs/researchers/promises.md) was held in release 0.2.0. A name in `code` alone is a function of
[`tests/faults/checker.py`](../tests/faults/checker.py), which reads the record of what every client sent and got while faults were injected.

## Answers

| Promise | Check | What the record must show |
| --- | --- | --- |
| Outputs have the bits of a single-machine run. None is partial, or mixes iterations. | `exact` | Every result ever returned is `ls.run_local`'s. Every run has its own inputs, and iterates a chaotic map. |
| Every worker executes each loop instance the same number of times. | `agreement` | Equal instances, iterations and digests on all workers. The iterations equal the reference's, or are at most that after a resume. |
| A restart leaves no trace. | `exact`, `logged_once` | Each name's logged values are the reference's, in order and once each. For a run that didn't succeed, they are a prefix. |
| Iterations in flight never exceed the window. | `window` | `max_in_flight` of every report. |
| A run gets at most the workers that it asks for. Folding it onto one machine keeps its bits. | `width`, `exact` | The workers of every report. Faults hit both runs that span machines and runs that don't. |
| A run fails only if the reference does, or for a stated reason. | `ends_rightly` | A failure is the graph's own, or a time limit that the client set. Only without a majority or without space may a run also fail resumably. Only its owner cancels it. |
| A cancelled or timed-out run can be resumed. | `resumes`, `ends_rightly`, `exact` | The resume is accepted, and the result is right. |

## Nothing is lost or doubled

| Promise | Check | What the record must show |
| --- | --- | --- |
| An acknowledged submission, result or upload survives crashes, wrong clocks, and one coordinator's empty, old, damaged or full disk. | `durable` | After the last fault, a new client lists and reads every one of them. |
| A coordinator with an empty or old disk catches up before it answers. | `no_going_back`, `explicit_errors` | No run loses attempts, leaves an ended state without a resume, or is "not found". Clients prefer different coordinators. |
| The same key gives the same run, and is refused with other contents. A retry is one run, and so is each case of a repeated sweep. | `one_run_per_key` | One run for each key and one key for each run. No run exists that no client was told of. |
| A run is forgotten when its owner deletes it, and not before. A repeated deletion succeeds. | `stays_deleted`, `explicit_errors` | After a deletion no coordinator shows or lists it. No deletion, and no other run, is "not found". |
| A try that arrives late undoes no later change. | `never_late`, `stays_deleted`, `durable`, `isolated` | Held-up cancellations, submissions, deletions and tokens are delivered after a later call, which still stands. |
| Extra submissions are queued or refused, never dropped. A full disk refuses work. | `explicit_errors`, `no_hang` | Every error has a documented class, a message, and a cause that the record confirms. Every accepted run ends. |

## Time

| Promise | Check | What the record must show |
| --- | --- | --- |
| A worker that crashes, pauses, is stuck or is cut off costs at most 5 s. | `no_hang` | No run that has started goes that long without iterating. These faults last longer, so waiting them out fails. A further fault that costs the run an attempt starts the time again, unless it has run out. |
| The loss of the scheduler's machine costs at most 10 s, and clients fail over. | `no_hang`, `explicit_errors` | The same with 10 s, and any fault of a coordinator starts the time again. While there is a majority, no `Unavailable`, and no call takes over 15 s for each request that it makes. |
| Without a majority, clients get a clear error within 30 s. | `no_hang`, `explicit_errors` | No call takes over 30 s for each request that it makes. |
| The cluster heals with no manual step. Machines can join, drain and leave. | `heals` | Within 60 s of a fault's end, every coordinator answers and votes, and every worker takes runs. |
| A crash costs at most 1 s. Work done twice is about one checkpoint interval for each level of loops. | `recovery.py` | Measured, and not asserted. |
| A long kernel is not a failure. | `test_long_kernel.py` | One operation of about a minute causes no restart. |

## Safety

| Promise | Check | What the record must show |
| --- | --- | --- |
| A user can't read, cancel, resume or delete another's runs, or read their uploads. The API needs a token. | `isolated`, `durable` | Another user gets `NotFound`, and a wrong token `Denied`. Another's deletion does nothing. A list has only its user's runs. |
| A new token works everywhere from the answer on, and a revoked one nowhere. | `explicit_errors`, `isolated` | Each coordinator is asked after each change, and again after the last fault. |
| A stray or malformed connection to any port harms nothing. | `heals`, and all others | No process crashes, and every other promise holds. |

## Other layouts

Options of the campaign give it a fourth voter, five coordinators, racks, forced teams and a site's store, and clients with files, S3, maps and large arrays. Two cases use them all between them, with `--any-load`, so they judge no time limit and no quick checkpoint.
Each further client finishes at least one run, so what the cases assert of their coverage isn't left to chance. New shapes and faults stay out of the default draws, which would change every seed's load.

| Promise | Check | What the record must show |
| --- | --- | --- |
| An output file is whole or absent. | `whole_or_absent`, `exact` | With each poll, NumPy or zarr-python reads the path. It has nothing or the reference's array, never goes, and is there after a success. |
| A team keeps to one machine, and to a forced size. | `true_teams` | The teams of every report. |
| A drain ends, and the machine then has no run. | `heals`, `stays_drained` | No live attempt computes there from `drained` until the drain is undone. |
| Three of four voters, or four of five, serve after a power cut. So do three of five after a crash of two. | `heals` | The cluster is healthy before the others start. |

## Held by other tests

The load doesn't exercise these while faults are injected. Names without a folder are in `tests/cluster/`.

| Promise | Test |
| --- | --- |
| The main job, on 64 workers, gives the reference's bits. | `test_workloads_full.py` |
| Packets that are reordered or repeated mix no iterations. An old attempt or scheduler changes nothing. | The simulator |
| A slow worker keeps memory within the plan. Control messages are few. A queue holds no more than its limit. | `test_limits.py` |
| An output can be the next run's input. A user over their quota is refused. Uploads expire. | `test_client.py` |
| A damaged download is never returned. | `test_client_failover.py` |
| A newcomer with a removed user's name gets none of their runs, uploads, chunks or limits. A hash gives no data. Only admins manage the cluster. | `test_auth.py` |
| An old disk can't outvote a confirmed write. Lost disks never start an empty cluster. A backup restores. Five coordinators work. | `test_launch_disks.py` |
| Damage to one coordinator's files is never served, and is repaired. No etcd converts data unasked. | `test_launch_damage.py`, `test_launch_etcd.py` |
| The operator's procedures lose nothing: a backup and restore, an upgrade, replacing each kind of machine, and changing the keys. | `test_operating.py` |
| After a restore, a lost run's id doesn't lead to another run. | `test_operating.py`, `test_launch_up.py` |
| A change that its client gave up on undoes no later one, even of the next process. A repeat gets the first answer. | `test_repeated_requests.py`, `test_late_requests.py` |
| A full store blames no worker, and its runs can be read and deleted. Deleting frees room. | `test_full_store.py` |
| No client sends to a loopback port that another user holds. | `test_launch_up.py` |
| Fair shares, priorities, the express slot, reservations, moves and how many workers a run gets; the bounds on attempts and on retention; one build for each result. | `tests/unit/coordinator/` |
| Large runs on one machine get equal turns. A worker uses no damaged file of a storage node beside it. | `tests/unit/worker/` |
| Collection takes nothing that is in use or held for a backup. Repair restores three copies. | `tests/unit/store/` |
| What a release has stored opens in every later one. | `tests/samples/` |

## What the record can't show

- Counts and `max_in_flight` are the system's own, and cover the last attempt. The simulator observes
  both from outside, with packets reordered and repeated.
- The load's arrays have at most 8 MiB, and its workers share no machine with the store. So no worker
  reads a chunk's file itself.
- The load's graphs compile in about a second or less. One that takes 2 s to compile again [misses the 5 s](fault-tests.md#the-check-for-release-020), so the promise leaves that time out.
- Stalls are seen by polling, so their lengths are lower bounds.
- Killing processes keeps the system's cache, so the suite can't tell whether a write was synced. That takes real power
  cuts, with the same load and checker on separate machines.
- The suite ends before a result's or an upload's hour of grace, so only the collection of checkpoints is exercised. It
  damages one coordinator's disk, and doesn't time repair. The store's own tests cover both.
