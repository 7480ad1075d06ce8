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
