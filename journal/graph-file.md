# The graph file's encoding

A submission is confirmed only once its graph has been uploaded, hashed and synced on the storage nodes, so the file's
size lies on the path from submit to result. Everything else is encoded with `base/codec.h`. Should the graph be too?

I wrote varints with shared "forms" (operation, type, attributes) first, expecting them to be smaller and faster, and
then measured the codec on the same graph: `tidewell` at 64 devices, 82,131 operations. Best of nine, on a busy 32-core
machine. Loading includes validation. The codec's figures leave out a checksum and operation names.

| Encoding | Bytes | Save | Load |
| --- | --- | --- | --- |
| Varints and forms (`src/graph/file.cpp`) | 1,376,748 | 12.8 ms | 15.6 ms |
| `base/codec.h` (`alternatives/graph_file_codec.cpp`) | 6,558,422 | 7.9 ms | 15.9 ms |

The guess about speed was wrong: loading is a tie, and the codec saves faster. Varints stay because the file is 4.8
times smaller, and because its layout doesn't follow the C++ structs or the order of the `Op` enumeration. I didn't
measure the upload itself. A graph of 399,941 operations (`refine`, 1,248 rounds) takes 4.1 MB, 0.04 s to save and
0.12 s to load, from Python, once.

## Version 2, and whose bits a client gets

A loop's structure and a matrix's columns had been added as second attributes under version 1. Release 0.1.0 called
such a file invalid, not newer. And the copier in `prune.cpp` rebuilt attribute lists, so any trace that needed
renumbering lost both: `run.state` gave a flat tuple. It had to drop the columns, since the partitioner reads an input's
second attribute as an offset. Both now have fields of their own, which also ends the limit of 4,096 bytes on a structure.
The copier copies each node, loop and branch whole and renumbers in place; it had been dropping a branch's period too.

| To keep the version honest | Verdict |
| --- | --- |
| Hash the sources of the format | Fails on every comment, so people would re-record it blindly |
| Raise it for each new operation | Operations are stored by name and refused by name, so it would only lock out graphs that don't use them |
| Record one file's bytes, and what each operation accepts of about 1,400 small nodes | Chosen. It sees layout, attributes and shape rules, but not a changed meaning with the same types |

Both earlier builds call themselves 0.1.0 and round long sums differently, so a version number can't stand for "the same
bits". The cluster's build hash is too strict, as it changes with the partitioner, which changes no bit. A hash of the
reference interpreter's sources lies between. Clients of 0.1.0 show only errors, so telling them means refusing, and they
don't name themselves. Refusing everyone without the header would break `curl`. What marks them is a file of version 1,
which is all they can send, from no `User-Agent` or urllib3's. A cluster of 0.1.0 can't check, so a client asks for its
health before its first submission, which costs one round trip.
