# Judging objects in the site's store

Testers (models) lost confirmed data in six ways in release 0.4.0, with one cause: three pointers counted as three copies, though they led to one object that nobody had checked.

## The rule

`ObjectJudge` calls an object good, bad or unknown. Only good lets an upload skip a chunk, or lets another object of a chunk in use go. Only bad counts as a loss. Pointers merely save a search:
a node that is asked a second time lists the chunk's objects, and serves one that hashes rightly.

## When to hash

Only the chosen ones were built. None was timed.

| Option | Verdict |
| --- | --- |
| Every object in each pass | A TiB every 15 s. |
| Before repair copies a pointer | A new disk would wait for all the site's data. If all holders agree they have nothing better, so only disagreement causes a hash. |
| Only before a deletion | It loses nothing, but `await-repair` would vouch for damage of the right size. |
| **Sizes in each pass; a hash before a deletion, on disagreement, and once for each version by the scrubber** | Chosen. |

The nodes hash, and not the sweeper, since a node that finds its object bad then stops counting as a copy, and ordinary repair does the rest.

## Why a found object is written again

Pointing to it would be cheaper. But a file whose `fsync` failed hashes rightly for as long as the page cache has it, and its writer may have died before removing it. Also, `SiteGuard` protects only objects that a node has told of.
So repair writes the bytes anew, and the next sweep deletes the old object.

## One node's word against a write

A majority of pointers used to confirm. Now any node that finds its label but not the object, or fails to sync its name, sends the write to the nodes' own disks. A node that merely can't tell has no say, or one lost mount would turn the site's store off.
The writer waits 50 ms for the last nodes. If one objects later, repair gives that node the bytes.

## Wrong guesses

- I took `LocalStore::keep` for the whole cause of the upload that stored nothing. Its script still failed: the API also trusted its last answer for a few seconds.
- I meant to send `Content-MD5` unsigned. Amazon refuses that (aws/aws-sdk-php, issue 1392), so the writer gives the checksum to the node that signs.
- Sparing all unknown objects for an hour after any start would have kept a crash's garbage too. A restored node is told by the `HOLD` file that every backup has.

## Costs

- A folder's listing takes one `lstat` for each object. Each write costs each of its nodes one look at the object, and waits up to 50 ms longer.
- After its start, each node reads all that it points to once, at 4 MiB/s, and keeps about 100 bytes for each pointer. `await-repair` may use its whole minute for that.
- A read of a large chunk that is really lost costs each node a listing.

## Left

- Rot that changes neither size nor version is found by a node's next read, by `await-repair`, or after the node's next start.
- If all pointers are lost while the site's store is also out, a read says "not found". The objects stay.
- `site_faults_test` fails each call of the store's own code, alone and with all later ones. It doesn't reach `readdir` and `remove`, which the C++ library calls. Nothing ran on NFS, Lustre or Amazon's service.
