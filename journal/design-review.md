# Design reviews

## The first: a search

The review covered `src/` and `python/binding/`, about 38,000 lines, and was made by a model that wrote none of them. It
was mostly a search, not a reading of every line: a duplicate finder, greps for common plumbing, a list of function names
defined in more than one file, names in headers that nothing else mentions, and symbols that no object file refers to.

The duplicate finder caught the parallel loops and two of the three caches, but ranked the loops as boilerplate. The list
of names defined twice found the short twins. The search for unmentioned names missed most of etcd's unused options,
since the client's own encoder mentions them; only looking for callers outside `state/` showed those.

### Mended

| Finding | Now |
| --- | --- |
| Four parallel loops, in `base`, `store`, `api` and `worker`. Only the one in `base` went on after an exception. | `base/parallel.h`, which stops |
| Three LRU caches, in `store`, `api` and `worker`. Two of them emptied themselves for a value that could never fit. | `base/lru_cache.h`, which leaves the others alone |
| Three sleeps that a stop token ends | `base/sleep.h` |
| Two copies of raising the descriptor limit; "can't ...: errno" as a function in `transport` and by hand in `net` | `base/system.h` |
| An aligned buffer in both `runtime` and `worker`; printing an element in both `graph` and `cli` | The earlier folder's |
| etcd's leases, streaming replies, descending and keys-only listings, erasing a range, two kinds of comparison and the creation revision had no caller but their tests. | Removed |
| Includes already pointed one way, but nothing checked it, and `client` made `api` link back to it for the sake of `cli`. | `tools/check_includes.py`, in `make lint`; `cli` links `client` |
| `arrays` stood among the cluster's folders, though it needs only `reference`. | It follows `reference` |
| `client_command.h` beside `client_commands.h`, and `add_cluster_command` beside an unrelated `add_cluster_commands` | `subcommand.h`, `add_remote_command` |
| Ranges of `Op` were spelt out in `kernels`, `partition` and `tape`, while `op.h` said that the order was free. | Named predicates in `op.h` |
| An operation whose kernel was forgotten fell through `default:` and ran as `pad` or `spmv`. | An internal error |
| The page on adding an operation was true as far as it went, judged by tracing `shift_left` and `cholesky`. It left out the order of rows, `__all__`, the x86 generator and the importers. | Added |

Hex, base64 and secret random bytes were already single library calls. clang-tidy and clang-format had no findings. One
compiler warning is gone. No file is over 330 lines.

### Left

- `client` stays after `api`, and so links the server: it shares `api/json.h`, which names the coordinator's
  `StoredArray`. A folder for the JSON forms would part them, but the only program holds both anyway.
- `OnceCache` in the scheduler is not an LRU twin: it has no lock, and joins callers who wait for one value.
- The three back-offs (a run's restarts, a process's restarts, the client's retries) follow different policies.
- The reference interpreter keeps its own aligned allocation, since it turns a lack of memory into a failed run.
- Short near-twins with different contracts: `directory_of` (one is absolute, for messages), `regions_of`,
  `dense_strides`, and sizes in MiB or in the best unit. `arrays/npz.cpp` repeats the write, sync and rename of
  `write_file_durably`, because libzip writes to a path.
- `net::ThreadPool` is written by hand. Asio's has a fixed size, and this one grows and shrinks.
- Names repeat across namespaces (`Host`, `Attempt`, `Session`, `placement.h`), so a search needs the folder.
- The partitioner verifies only the finished plan. It doesn't check the graph between passes, so a fault's pass is not named.
- `coordinator/service/json.cpp` writes JSON for the API, so the API's forms are in two folders.

## The second: every line

Each group of folders was read whole, with its docs, by a model that wrote none of it: about 46,000 lines of C++ and Python
in all. Another such model then read every line of the changes that followed. Reading found what the search couldn't: faults
of behaviour. The layout held everywhere but in `partition/`. The duplicate finder now shows only tables and declarations of
like shape, and the longest source file has 333 lines. `make sanitize` found nothing.

### Wrong results, lost data and access

| Finding | Now |
| --- | --- |
| A trial comparison, `less_abs`, was right in `run_local` and wrong on a cluster: the x86 generator claimed it by its range in `Op`, and computed `maximum`. `tape_test` did catch it. By reading, a new reduction, scatter or third operand would have gone wrong too. | Each choice names its operations, or fails with "has no kernel". A second trial, with a three-operand `lerp` too, matched NumPy. |
| `run.output(name)` from one cluster, given to another, stood for the local run with that id. | Refused |
| A restore let run ids be used again. `recover` refused a lone coordinator, lost a second restore, and took good disks down when run on a damaged one. | Ids leap; `recover` checks the data first ([operating.md](operating.md)) |
| Forked processes shared the client's connections: 15 of 16 calls failed on another's answer. | Each opens its own |
| Another library's rounding or flushing changed what files gave. `4503599627370497.5` was read as an `int64`. | The standard mode; refused |
| `var` was negative if `ddof` exceeded the count. | As NumPy |
| A backup that took over a minute could lose the runs in progress. The sign that a new machine had caught up was up to 5 minutes old. | `hold-store`, `await-repair` |
| An internal error in a compile ended a restarted run for good, with its checkpoints. | Resumable |
| The log of a run that had just ended looked empty, in 46 of 800 runs. An error late in a sweep hid the runs already started. | The coordinator waits for the log; the error lists the runs |
| A worker's certificate could list and remove chunks, and pose as a scheduler or a storage node. Without TLS, members and clients would talk to another local user. | Refused |
| A newcomer got the runs of a removed user of that name. A cache served a deleted run's data. | It takes `replace`; the cache lasts 2 s |
| A status paired a new attempt's number with the last one's counts. The store's figures outlived their term. | Each has its own |

### Stalls and memory

| Finding | Now |
| --- | --- |
| Long etcd ranges were snapshots, which compaction takes away. With enough uploads, nothing would be repaired or collected. | No snapshots |
| Nothing kept etcd from its quota, at which no scheduler can be elected. | Arrays stop at 2 GiB, runs at 6 GiB |
| Who sits out after a cut was worked out for each complaint: 28.7 s of stall for 1,024 machines. | 0.09 s |
| Each slice of an input or constant was a copy: 100 shifted slices of 8 MiB needed 816 MiB. Copies of constants could take 64 GiB of the scheduler. | 24 MiB; over 8 GiB fails the run |
| A small graph file or sparse matrix could declare any amount of memory. | Refused, or only the result's |
| The input cache was outside admission's accounts, and an ended attempt went on loading. | It lives in what no plan is promised; loading stops |
| Loading threads inherited the compute thread's one core. An attempt that waited for its turn didn't count as working. | `worker/background.h`; it counts |
| The leader could put two marks over an interval apart. | See [simulator.md](simulator.md) |
| Light runs piled up on the only machine that was large enough, while the others were idle. | They spread once that would be quicker |
| `ls.read_columns` took 16.8 s for 20,000 columns. Listing running runs took 27 ms at 200,000 records. | 0.06 s; an index |

### Structure and tests

- `partition/` had 59 files in one folder. Each group of passes now has its own, and the 14 benchmark workloads kept their plans
  byte for byte. Choosing a worker's next attempt is `cores/run_queue.h`, with no clock or thread.
- Written twice, and now once: a strided copy, two tables of loops, the lookup of a fused step's loop, a socket's own
  address, and five helpers in Python. Dead, and gone: `RangeOptions`, `Listing` and `ElectionOptions::on_leader`.
- Nothing checked the reference's buffer sharing. 2,000 random programs now do, against a plain evaluation. Tapes matched the
  reference on 60,000 random blocks.
- The changes themselves had loosened one check of the simulator, kept most of the fault suite's runs to one machine, and
  left one mutant alive. All three are mended: see [simulator.md](simulator.md#the-changed-check-checked).

### Left

These were found by reading, and not measured unless a figure is given.

- **Scheduler.** A pass visits each waiting user (4 ms for 3,000). Listing by a state other than `running` visits every
  record. `Placement` remembers one refusal a lane. A light run keeps its one machine when the cluster falls idle. Metrics
  count a resumed run's earlier seconds again. The last window of a log that is truncated, or of a failed run, can have gaps.
- **Service.** Users' quotas aren't enforced from an election until the first pass, about 15 s later. Beyond about 220,000
  uploads, each pass over the store reads their chunk lists one by one. A deleted run's owner can fetch its data for 2 s more.
  Each connection has a thread.
- **Operating.** A storage node that restarts keeps a hold for only an hour. A rollback that no running coordinator witnessed
  looks like a machine that is down. "Missing" checks sizes; reads and the scrubber find damage.
- **Worker.** Early frames and backlogs are bounded only by the plan's window, since a limit could deadlock. A packet that is
  gathered just before an unexpectedly long kernel waits for the keeper, up to 250 ms. Reading a checkpoint isn't stopped midway.
- **Partitioner.** Constants travel in plans, and not through the store. Overlapping slices of a *computed* array each get a
  slot, so the cost is a refusal.
- **Python.** `run.wait(timeout)` can overrun by 25 s while no coordinator answers. `sweep` keeps references to its cases'
  arrays, so a generator must not refill one buffer. A weak counter wraps when it meets `int32`.
- `Op` is listed in both `op.h` and `op.cpp`, tied by a `static_assert`. `url_encode` is by hand: Boost 1.74 and Abseil have
  none. The ARM branch of `simd/transcendental.h` was read, but not compiled.

## The third: a search and a sample, before 0.2.0

A model that had written none of it searched `src/`, `python/` and `bench/`, about 100,000 lines: for duplicates, names defined twice or
never used, options that nothing sets, hand-written plumbing, long functions and tests with no assertion. It read about 5,000 lines
whole, and the opening comments of the services' headers. So it can't speak for the comments inside most files.

The search found little. Nearly all duplicates were tables or constants of like shape. Each of the 15 tests with no assertion of its own hands its work to a helper; the six that
I opened do check. The longest source file had 570 lines, and the longest function, a table of costs, 80.

### Mended

| Finding | Now |
| --- | --- |
| Rounding an integer up was spelt out about 30 times. | `base/rounding.h`. The files of `kernels/simd/` keep theirs, since each is compiled for several processors. |
| Eight options that nothing set, in the election, the storage node, the worker and the HTTP and API servers | Constants beside their use |
| `Admission::pass` did five things in 59 lines, with comments that named no subject. | Four named steps |
| `_client.py` held both the client and the bodies of its submissions. | `_submissions.py` |
| The type of an array of accumulators was made in two places, and three tests each ran one kernel in their own way. | One of each |
| `bench/` mixed commands with workloads, among them `solves.py` beside `solvers.py`, and held a finished experiment. | `bench/more_workloads/`; `alternatives/tally_orders.py` |

### Pruning stays in two places

The importers' `needed_by` looks like `graph/prune.cpp`. I took it out, and 3 of 103 tests of imported programs failed. An Equinox `error_if` whose result nothing needs failed
the run, since it traces to a `check`, which the graph never drops. The other two concern unsupported operations, which have no node to prune. One
pass could serve only if the graph had nodes for those, and checks that die with their value. That is more than the 25 lines that it would save.

### Left

- `_sparse/matrix.py` has 570 lines in and around one class. It mixes arithmetic with imitating the order of SciPy's entries, and its operators reach into its private
  members, so a split needs a new design.
- `trace_loop` in `_control.py` keeps five flags on whether to trace a body again. Its comments are plainer, but it is still the hardest function that I read.
- Many comments are so short that they need the glossary.
- `arrays/npz.cpp` still repeats the write, sync and rename of `write_file_durably`.
- `cut_box`, `GraphBuilder::unpin`, `MappedBlob::copied_bytes` and `Worker::holds_copies` serve only tests.
- The benchmark commands each declare `--url`, and `--widths` takes commas in some and spaces in another.
- A worker's port for copies of checkpoints is always a free one, so a firewall between workers can't be narrowed to fixed ports.
