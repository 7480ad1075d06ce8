# Boxes, a checked graph, and canonical forms

## State in boxes

A checkpoint named whole values, so a pass could not cut one, nor cut it differently at another width. Now each piece
is a box of one position of the user's state, and a resuming worker copies from the boxes that overlap its own.

Loads of columns and tiles use the same copy. Both go chunk by chunk, and read through gaps of up to 64 KiB, on the
guess that another call costs more. So a box with short rows still moves the rows that it lies in, though it keeps only
itself. A strided read in the store would end that; it was not built.

Boxes are cut after placement, not with the plain ranges. Only then is it known which slices share a worker, and a
stencil's five shifted tiles should be one load. It also spares the layout passes a second kind of load.

## Checking after each pass

Only reasoned about:

| Option | Why not |
| --- | --- |
| The file's validator after each pass | It runs every shape rule 15 times, and refuses unlisted nodes and partial loads. |
| Check once, and replay the passes on failure | A broken graph can crash the next pass first. |
| Check on another thread | It needs a copy of the graph for each pass. |

The checker walks the graph after each pass, but runs a shape rule only when a hash of the operation and its types has
changed. On a heavily loaded machine its own functions took 11% of `explain`'s samples in `perf` for the main job
(78,000 operations), and 21% for 470,000 operations, whose nodes don't fit in the cache. That is more than was hoped for.
Most passes change nothing in those graphs, so skipping the check after them is the next thing to try.

Attributes stay a list of numbers behind checked views. A variant would have needed a second form in the file reader,
the Python binding and the kernels' signatures.

## Canonical forms

Three obvious rules were narrowed, by reasoning and not by measurement:

- A slice of a slice is put where the first slice stood. At the second's place it could read an array after its update,
  which would then need a copy.
- Broadcasts are not shared, since a shared one is stored and a private one is read through.
- A pinned operation that changes nothing stays, unless its operand has the same pin: it is how a value is moved.
