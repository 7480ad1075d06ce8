# Rehearsing the operator's page, and who may do what

I followed `docs/operators/operating.md` as written with release 0.1.0, on loopback addresses: one or three coordinators, storage
nodes and a worker machine, with a user, an upload, a result and a run in progress. `tests/cluster/test_operating.py`
now repeats the procedures. Folders stood in for machines; systemd, the `.deb` and rsync weren't used.

## What failed

| Step | Seen | Now |
| --- | --- | --- |
| Restore | Run 3 was made after the backup. After the restore, the next run was 3 again, with another result. | `recover` skips ids. |
| Restore with one coordinator | `recover` refused. | It works. |
| A second restore of one backup, with the others' `etcd` left in place | The others outranked the backup, and a result was on record without its chunk. | Marks have a floor from the date. |
| `recover` on a damaged disk | It reported success, and the cluster didn't come back from the two good disks. | It fails, and that disk rejoins. |
| `recover` as root | It left a `standing.json` that the service's user can't read. | Refused. |
| A backup with 100 s between its steps, and 8 storage nodes | All 3 runs in progress failed after the restore: their details had been collected. | With `hold-store`, all 3 ended with the right result. |
| Replacing a storage node | For 10 s it had no chunk, and both metrics said 0. The page said to wait a minute, but passes can be 5 minutes apart. | `await-repair`. |
| Upgrade | The page left out storage nodes, and `loomsplit health` didn't show the build. | Both are there. |

The upgrade itself worked from 0.1.0, all at once and machine by machine. A checkpoint's piece that a backup lacked cost
only an attempt.

## Decisions

I built only the chosen option of each.

**Run ids.** A marker for the next scheduler leaves a race with the other coordinators' candidates. So `recover` itself
starts etcd, on other ports and under a throwaway authority, and changes the record. That also tells the operator at once
whether a backup is usable. A fixed leap would repeat when one backup is restored twice, and a date needs a right clock,
so it is a random number of hundred millions. Two restores collide once in 100,000, and ids have up to 13 digits. My first
version marked the disk as the only source before trying it, which is how I found the damaged disk's case.

**The date in a recovery's marks.** Nothing in a backup can know of later recoveries. A new identity for the cluster
loses to the majority that has the old one. With a wrong clock it behaves as before, and the page says to move all of
`data` aside, which is right with any clock.

**Holding the store.** Pausing collection would keep a checkpoint every 2 s for as long as the copying takes. Holding only
what is there misses what is written before the coordinator stops. So it holds that, and the next two minutes. The hold is
in memory, like all graces.

**Knowing that repair is done.** A time on the metric would need two clocks to be compared. A sweep's id already proves
that a pass began after the node started, so a whole pass tells each node, with that id.

**Workers' certificates.** Those of 0.1.0 differ from coordinators' in lacking the client usage, and all carry their
machine's name, so nothing is reissued. A node now refuses a worker all but put, read, keep and its directory's path.
A second port for coordinators would have changed every configuration. Reading showed two more holes: a worker took any
member for a scheduler, and a client took any member for a storage node, which could then confirm writes that it dropped.
A channel now leads only to a coordinator or to the machine that was asked for. etcd, forwarded calls and the witnesses
were closed already.

**Revocation.** A list would have to reach every machine, and wouldn't change the shared secret. Nothing stored depends
on the keys, so a new `init` does both. It costs a stop of the cluster.

**Other users under `up`.** etcd's ports, the files and shared memory were closed. But channels have no TLS there, and
a proof isn't tied to its connection. By my reading, a user who took a restarting process's port could pass a proof on;
I didn't try that. TLS would cost every chunk, so each end asks the kernel whose the other end is, once. The command line
does the same before it sends anything, since any user may hold port 7070.

## Later: run ids after any restore

`recover`'s leap missed every copy that is put back without it, such as `up`'s directory. Nothing on a disk can show that
it is old, so the difference must come from outside. I built only the last option.

| Option | Why not, or why |
| --- | --- |
| Recognise a copy by a file's inode or change time | `mv` and a file system's snapshots keep both. |
| Keep a counter outside the directory | A home folder is restored as a whole, and a directory may move to another machine. |
| Ids no lower than the date | It needs a right clock, and one jump forward would switch it off for as long. |
| Random ids | Lists, pages and the queue rely on their order. |
| Every scheduler but a cluster's first skips up to 10^12 ids, at random | It needs no clock, no stored format and no write of its own. Kept, and `recover`'s leap is gone. |

Two histories of n and m runs from one copy overlap with a chance of (n + m) / 10^12. The price is ids of 12 or more digits
after the first restart. Records are read at an election in rounds of 64 pages, which would have been one round for each
earlier scheduler; after a gap, a round now starts with one page. A snapshot of a virtual machine's memory is not covered.

In the same change, Python got the command line's check of the port, through the binding, and the API took over the refusal
of a removed user's name. The command line had gone by stored bytes, which miss an upload until the next pass.

## Left

- For an hour or so after a removed user last sent a chunk, a newcomer of that name who knows its hash could claim it, by my
  reading. The name is free only once the user's runs and uploads are all gone.
- A worker is trusted with the runs that it gets, and can fill the store.
- `recover` drops entries beyond etcd's saved commit index, by my reading; a survivor that was killed may lose its last moment.

## Two builds at once

With two of three coordinators upgraded from 0.1.0, the old scheduler said that it was healthy, and could store nothing. Teaching new nodes the old protocol would have served that one release.
Instead the election's record names the build, and a candidate whose build most coordinators have takes the place. The witnesses tell it that, since they work across releases. Calls are forwarded only
within a build, as their form isn't versioned. The test passes from a renamed copy of the program, and from `a8f4a36` and `266ea1f`.

## What a machine's folder allows

| The folder of | Can | Can't |
| --- | --- | --- |
| A worker machine | Join as workers, and so see and compute the runs that it is given. Add chunks, and read those whose hashes it knows. | List or remove chunks. Reach etcd. Read or write the checkpoints in other workers' memory, unless the scheduler tells it to. Pose as another machine. |
| A storage node | The same, and serve as that one node. | The same, for the other nodes. |
| A coordinator | Everything but make certificates. | |

Everything listens on loopback. etcd, the store and the workers need secrets that only you can read. Files are private,
and shared memory has no name. The API has no tokens: like the store and the scheduler, it asks the kernel whose
connection it is, and serves only you. To share it, use `loomsplit init` with `127.0.0.1`.

A new cluster counts its runs from 1. After each restart or election, the scheduler skips a random number of ids, up to
10^12. So whatever copy of the data is put back, the id of a run that it lacks gives "not found", and not another run's
result. If 10,000 runs are lost and as many follow, the chance that any two share an id is about 1 in 50 million.
