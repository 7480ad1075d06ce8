# Assumptions and defaults: an independent reading

This is by a model that had written none of the code. "Read" means that I compared it with the source named; "ran" that I saw it happen.
The last section says what is left.

## etcd

Source: the repository at the tag v3.4.23, and `CHANGELOG-3.4.md` up to 3.4.45. The changelog was the most useful, as it
lists what is known to be wrong with the version that Debian ships.

| Assumption | Checked against | Verdict |
| --- | --- | --- |
| Reads are linearizable. | Changelog of 3.4.42; `requestCurrentIndex` in `etcdserver/v3_server.go` | **Not always.** See below. |
| A read-only transaction asks a majority. | `Txn` in the same file | Not if it has no operations. Both fence checks include a read. |
| Which errors leave a write's outcome unknown. | `rpctypes/error.go` against `kind_of` | Right: timeouts, lost leaders and "space exceeded" count as unknown. A repeated write is recognised by its token. |
| Limits on a request. | `MaxRequestBytes`; the gateway's `MaxCallRecvMsgSize` in `embed/etcd.go` | Right. The flags come from the client's constants, and a batch takes about an eighth. |
| No key twice in a transaction. | `ErrGRPCDuplicateKey` | Right: a changed run is either put or erased. |
| The list of members is current. | `MemberList` in `v3rpc/member.go` | It is one member's view. A stale one makes `rejoin` fail and try again. |
| A learner is promoted once it has started. | Changelog of 3.4.24 | Perhaps sooner. A new member has promised nothing, so this can cost only availability. |
| A lone member's writes are durable. | Changelogs of 3.4.21 and 3.5.5 | Only from those versions on. Earlier ones are now refused. |
| Revisions never go back. | Changelog of 3.4.32 | They could after a crash in a compaction. By my reading that takes compacting the newest revision, and the election's beats keep that ahead. |
| Leases end. | `lease/lessor.go` | Without two experimental flags, each restart or new leader renews them, so the uploads' 54-hour leases might never have ended. I added the flags, and dropped the commit when another change stopped using leases. |
| Watches | | None is used. |

**Stale reads.** Until 3.4.42, etcd can answer a linearizable read with old data after a pause or a change of leader. The
scheduler proved its place by such a read whenever it had nothing to write. A deposed scheduler could thus have listed
the live chunks, and collection would have deleted its successor's results. It now proves its place by a write before
each collection, and after each pause of its own. I didn't reproduce the stale read; the test checks only that it
writes. I rejected a write for every answer: each status call would wait for a disk, and fail on a full one. So a status
or a token check may still be stale in that rare case. Nothing is erased on its word.

## Sockets, TLS, files, shared memory and SLEEF

| Assumption | Checked against | Verdict |
| --- | --- | --- |
| A TLS write may be retried with more bytes. | `SSL_write.pod`; the check of `wpend_tot` in OpenSSL's record layer | The manual asks for the same length; the code rejects only a shorter one. The transport's backlog keeps a frame's rest in one piece, so it never offers less. |
| Host names are checked. | `stream.cpp` | By name or address for HTTPS. Members check only the authority and the secret. |
| Files are durable. | The rules of `fsync` and `rename` | Right in `base/file`, the store, the witness and `.npz`: file, rename, directory. No failed sync is retried on the same file. |
| The ring's ordering. | The C++ memory model, by reading | Right. The next length is zeroed before the release store, space comes back by release and acquire, and the bell has a full fence on both sides. |
| SLEEF's bits depend on neither the instruction set nor the neighbouring lanes. | Ran 10 functions on 600,000 values of each width, sorted and shuffled, on 3 instruction sets | All bits equal. |
| The floating-point environment is the default. | Ran | **Wrong.** Nothing set it, so `run_local` took over the caller's flushing and rounding. It and the cluster's processes now set their own. |

## JAX and TensorFlow

I read the rules for operations and control flow, and ran 62 corner cases against the frameworks.

| Case | Found | Now |
| --- | --- | --- |
| `x.at[i].apply(f)` | **Silently wrote zeros.** It is the primitive of `set`, with a function among its parameters. | Refused. |
| `Cast` with `Truncate` | Rounded instead. | Refused. |
| Solving or inverting a singular matrix | NaN, where TensorFlow fails. | Fails the run. So does an overflow there. |
| The sign of a zero from `maximum`, `minimum` and `round`; NaN in JAX's `top_k` and TensorFlow's `argmax` | They follow Loomsplit's rules. | Unchanged, and stated. |

## Defaults that were fixed

| Fault | Fix | What else I considered |
| --- | --- | --- |
| Any local user could use `loomsplit up`. | The API asks the kernel (`sock_diag`) who holds the other end. In `net/ipv4/inet_diag.c`, a closed socket is reported as root's, and a missing one as the listener on its port; both are refused. | A token file breaks `ls.connect(url)` and the browser. `/proc/net/tcp` lists every socket for each request. |
| A worker's certificate opened etcd, forwarded calls (as any user) and the witnesses. | It no longer has the client usage, which those three ask for. | etcd's name check breaks its gateway (see `etcd.md`). A second authority needs more files. |
| A browser that imported `ca.pem` trusted it for every site. | Name constraints. Ran with OpenSSL and etcd, also for IPv6 and a name with an underscore. | |
| All disks empty, or unmounted, began a new cluster. That reuses run ids, and collects what storage nodes hold. | `node.started`, beside the configuration. | A permit from `init` in the data directory fails with `--dir`. |
| A worker of another build could join, and another build's checkpoints were resumed. | Both carry a hash of the sources that decide bits and plans. Such a worker is turned away, and such a run starts again. | A version number relies on somebody raising it. Hashing only the numbering misses changed rounding. The linker's build id differs between processors. |
| Past 200,000 ended runs the oldest were erased, so one user's sweep could erase everybody's results. | None goes early. Users with a full share are refused. | Refusing everybody lets one user stop the cluster. |
| `AttemptFailed` after `AttemptFinished` | It could cost a restart, and no wrong result. A finished worker's complaint of a peer is now ignored. | |

## Not fixed, or not checked

- Nothing defragments etcd, or clears its alarm at the 8 GiB quota. The cluster now stays below that: it refuses new arrays
  at 2 GiB in use, and new runs at 6 GiB (see `acknowledgements.md`).
- A worker machine can read the chunks whose hashes it knows. Only a change of all keys revokes a certificate (see
  `operating.md`).
- If the configuration's folder is read-only, `node.started` can't be written, and there is only a warning.
- The build's hash has the version of SLEEF's header, not of the library that is loaded.
- Python's `graph.save` writes in place, as `numpy.save` does.
- I read the importers from what I know of the frameworks, not beside their source. I cut no power, and ran nothing on ARM.
