# Storage that hangs

## The problem

A call to a hard mount whose server is away never returns, and can't be interrupted. Eleven scripts showed what followed: one user's folder or an outage of S3 stopped all files, kept ended runs' memory, and had sound machines blamed.

## Options

| Option | Verdict |
| --- | --- |
| More threads | Repeats of slow errands fill any number. |
| Restart a worker that hangs | One user's mount would kill everyone's attempts, again and again. |
| A deadline for a whole load or errand | It cuts off slow work, as the 20 s for a slice did. |
| A process for each use of a folder | It isolates best, but outputs would have to cross to it. Not tried. |
| A thread for each call, which its caller can leave | Chosen: `base/lane.h`. |

## What it took

- **A lane is a mount, for one user.** By folder, a sweep would meet one outage 400 times. By mount alone, one user's hung files would fail another's. `~/scratch` is often a link, so links are followed one at a time, each on the lane of the mount that holds it.
- **A call owns what it uses.** A hung `pwrite` from an attempt's memory could later write another run's values. So it copies a MiB at a time, under a lock that the caller takes when it leaves.
- **Closing hangs too,** on FUSE and on NFS with unwritten pages. So a file is opened, passed to the parser and closed in one call. A killed parser may never end, and a new one hangs as it closes what it inherited. `Launcher` therefore starts parsers from a thread with its own table of files.
- **Silence may be slowness.** With a fixed 20 s, storage that takes 25 s for each call would never be used. A late answer doubles the patience.
- **Processor time is no sign of life by itself.** NFS wakes the caller for each retry. The parser says so when bytes have come, and only 10 ms of computing count besides.
- **S3 has no lane.** Its calls can be stopped, and failing at once would turn throttling into failures. Its errands have their own queues, and end with their callers.
- **Timed repeats of errands are gone.** The coordinator asks whether an errand moves, and repeats only one that has stood still for 2 s, on at most three workers that answer.

All of this ran on FUSE, and none on NFS.
