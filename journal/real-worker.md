# The real worker in the simulator, and what may reach it

## The problem

The cluster simulator had 600 lines that did what `src/worker` does: the search for a scheduler, adoption, frontiers, the
shelf. They differed. The copy sent each logged value at once, never answered a link probe, had no long blocks, stopped
watching its peers when it finished, and moved a checkpoint in one step. Two faults of the real worker lay where the copy
had nothing: any member could read a shelf, and one logged value of 260 MiB closed the channel that all its runs share.

## The seam

| Option | Verdict |
| --- | --- |
| A pure machine of events and effects, on one thread | Not built. Each packet would cross a queue, and heartbeats would wait for a kernel. |
| Real threads under a deterministic scheduler | Not built. It would find races too, but needs every lock and socket replaced. |
| **The same classes, with their locks, behind a host that owns threads, time and I/O** | Chosen. The simulator runs each job at its virtual time. A packet costs one more virtual call. |

Background jobs block, so in the simulator each waits first and is then done in an instant. A transfer to a partner can
break between writes, but nothing else happens between them. Reading inputs and the mesh are still models.

The first version ran a heavy task at once, and held back what it sent until its time had passed. A recap then waited
behind a task of 8 s, which no real worker does (seed 1221 at the time). Heavy tasks now go through the real long blocks.

A seed takes 45 ms of processor time, and 11,300 events where it took 9,000. Mapping each tiny copy of a checkpoint was
nearly a third of the time at first. Storms had fallen from 2,100 seeds to 1,250 as scenes were added, and are back above 2,100.

## What the real worker showed

- **Outputs could be collected.** A new scheduler called its roots whole once it had adopted an attempt, before the
  workers had repeated what they had stored. With real graces that needs a worker that finished an hour before its
  peers. A recap now ends with `Recapped`.
- **A run was two laps late in leaving a slow machine.** Its outlook was thrown away whenever the cluster's figures
  changed, as they may with each probe of a suspect's link. The last one now serves until the next has come.
- **The `rework` check asked too much,** and the copy broke it too (seed 108470 of 266ea1f), only more rarely. A worker that is cut
  off as it saves loses that checkpoint, and during its 3 s of silence the others finish what was released. No system
  can prevent either. The check excused this only for iterations over 1.5 intervals, and only if the checkpoint was never
  settled. It now does for any iteration over one interval whose checkpoint was under way at the fault, unless only two workers
  were parted: the store then still serves. `undone`, which bounds the
  work lost from before the fault, is unchanged.

## Passes

| Option | Verdict |
| --- | --- |
| The scheduler tells each shelf who may come | A second message that races with the caller, and lists that every new scheduler must send again. |
| One key for each run | Any worker that ever had a part could read and write all its later checkpoints. |
| **A seal over the use and the copy, under a secret that only the shelf and schedulers know** | Chosen. No state, no race, and one HMAC a call. |

A member that takes a partner's address would still be *given* the state, so a pass also names the certificate that must answer.
The mesh had the same hole: a peer was whoever knew two incarnations, which every former peer does. An
incarnation now stands for the name in its certificate and a key of its process ([assumptions.md](assumptions.md#who-is-believed)).

Chunks stay readable by their hash, which a worker learns only from an order or by knowing the contents. A machine that
has joined can be given any run.

## Logged values

Raising the channel's limit would only move the fault, and heartbeats would still queue behind a value. Sending large values
through the store would change the stored log. So a value goes in pieces, and the scheduler's answers open a window. That
replaced polling the channel's queue each millisecond, bounds the scheduler's mailbox too, and is visible to the simulator.

Two faults followed. A worker that had finished and was still sending looked idle, so the watchdog restarted it for ever (seed 9256).
Once it was left to send, its outputs could be collected before word of them came, so its heartbeat now says that they wait.
And a window for each attempt doesn't bound the scheduler: 64 runs that each logged 60 MiB took it to 2,002 MiB. Runs with
over 4 MiB unsaved now take turns, two at a time.

The other ways in which a run could close the channel now fail its own attempt: an order or a message over the limit, an order
that throws, no memory to report a failure, and a message that the scheduler finds invalid.

A run might still crash its worker through some bug, and the scheduler can't tell which run did. Blaming the latest to come
fails when the crash is slow. Keeping runs apart after a few shared failures would slow recovery from ordinary ones. So
attempts count as before, but a run that has used them up on a shared worker gets one more try, while the runs that were
there wait. If it lasts twice as long as its last attempt did, its count starts again.

A loop that logs 240 MiB took a worker with a plan of 560 MiB to 977. It now peaks at 259, since a value that can't fit the log
isn't copied. One that fits is copied once where it was four times, and the plan counts it, with the backlog. Logging
had an estimate of zero, so one turn could copy a large unchanging array once for each iteration in the window.
