# One client, and its HTTP

## The problem

Python and the command line each had their own retries, leases, choice of coordinator and transfers. They had drifted: only Python voided a change that it had given up,
and only it tried every address of a name. The HTTP under the C++ one was 885 lines that used Beast only to parse.

## How Python waits

| Option | Verdict |
| --- | --- |
| The command line calls Python's client | The program would need Python. |
| Release the interpreter's lock, and look for signals from C++ | Only reasoned about. Every wait in the client would need a hook, and a daemon thread that takes the lock back while Python exits is unwound through C++ destructors. |
| **Each call is a task on a thread, and Python polls its descriptor** | Built. Ctrl-C and progress bars are plain Python, and no C++ thread touches the interpreter. |

A forked child opens a session of its own, and never frees the inherited one, which another thread may have been changing. Timeouts now count silence, as Python's did,
so a long answer on a slow link needn't be announced.

On an idle machine of 32 cores, four turns each, with the changes of [transfers.md](transfers.md):

| | Two clients | One |
| --- | --- | --- |
| `import loomsplit`, ms | 120 to 186 | 90 to 121 |
| A status of the main job, ms | 2.4 to 2.7 | 2.1 to 2.5 |
| Uploading 512 MiB, MB/s | 723 to 853 | 943 to 1,077 |
| Downloading it | 1,115 to 1,352 | 1,378 to 1,512 |
| The main job's set-up, ms | 16.5, 16.5, 16.5, 17.5 | **17.6, 16.6, 17.9, 18.2** |

Set-up lost up to a millisecond. The likely cause is six threads, which take 0.1 ms each to start. One of them has since gone, which wasn't timed. Keeping a thread for each caller would save the rest.

## The library

| Option | Verdict |
| --- | --- |
| libcurl 7.88 | It sends a request again by itself when a reused connection dies: two POSTs arrived as three. A write to etcd must not be repeated. It also brings 28 shared libraries, and 6 ms of processor time to the start of every worker and command. It has no server. |
| cpp-httplib 0.11 | Not tried. The server must know which local user is calling, and close the longest idle of 2,048 connections, and both need its sockets. |
| Beast's `tcp_stream` and `ssl_stream` | Not tried. They have deadlines only when asynchronous, and handlers block. They would be a second TLS beside the one that channels use. |
| **Beast's messages, parsers, serializers, `read` and `write`, on the project's own stream** | Built. |

No HTTP syntax is left in the project. The files shrank only to 810 lines, since most of them are limits, deadlines and the pool of connections. Chunked answers and
streamed bodies in the client had no user, and are gone.

## Pruning

The importers' `needed_by` looks like `graph/prune.cpp`, and stays. It runs before there is a graph, so that an operation which Loomsplit lacks is an error only if it is needed.

## A failed check's index

| Option | Verdict |
| --- | --- |
| Trace an `argmin` beside each `check` | A second pass and an all-reduce for every check. |
| Let the scheduler compare the pieces' failures | Free, but pieces would share a position, which changes the argument for failures' order. Not built. |
| **Pieces add their start; those that interleave first compare their places** | Built. Rows cost nothing more. Columns and tiles cost an `argmin` and one all-reduce of a number. |
