# A design review of the C++

The review covered `src/` and `python/binding/`, about 38,000 lines, and was made by a model that wrote none of them. It
was mostly a search, not a reading of every line: a duplicate finder, greps for common plumbing, a list of function names
defined in more than one file, names in headers that nothing else mentions, and symbols that no object file refers to.

The duplicate finder caught the parallel loops and two of the three caches, but ranked the loops as boilerplate. The list
of names defined twice found the short twins. The search for unmentioned names missed most of etcd's unused options,
since the client's own encoder mentions them; only looking for callers outside `state/` showed those.

## Mended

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

## Left

- `client` stays after `api`, and so links the server: it shares `api/json.h`, which names the coordinator's
  `StoredArray`. A folder for the JSON forms would part them, but the only program holds both anyway.
- `OnceCache` in the scheduler is not an LRU twin: it has no lock, and joins callers who wait for one value.
- The three back-offs (a run's restarts, a process's restarts, the client's retries) follow different policies.
- The reference interpreter keeps its own aligned allocation, since it turns a lack of memory into a failed run.
- Short near-twins with different contracts: `directory_of` (one is absolute, for messages), `regions_of`,
  `dense_strides`, and sizes in MiB or in the best unit. `arrays/npz.cpp` repeats the write, sync and rename of
  `write_file_durably`, because libzip writes to a path.
- `net::ThreadPool` is written by hand. Asio's has a fixed size, and this one grows and shrinks.
- `RangeOptions::at` has no caller outside its test, which uses it to see that compaction works.
- Names repeat across namespaces (`Host`, `Attempt`, `Session`, `placement.h`), so a search needs the folder.
- The partitioner verifies only the finished plan. It doesn't check the graph between passes, so a fault's pass is not named.
- `coordinator/service/json.cpp` writes JSON for the API, so the API's forms are in two folders.
