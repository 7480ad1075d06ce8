# Files by reference

## The problem

Every byte of a run passed through one client and three storage nodes. On 64 machines with 14 GB/s of links, inputs loaded at 0.75 GB/s and outputs were stored at 0.38.
A job from 1.5 GiB of HDF5 to a synced file took 20 to 28 s, where MPI with h5py took 2.4 to 2.8. The aim is 1 TiB of input, with every promise kept.

The options below were weighed on paper. Only the chosen ones were built, so the others have no measurements.

## What a manifest pins

| Option | Verdict |
| --- | --- |
| The file's own chunks: object, offset, length, codec and digest | A load would need no parser of metadata. But it needs our own copy of HDF5's filter pipeline and type conversions, a list as long as the file has chunks, and a case for absent ones. |
| The store's chunks: 4 MiB of the row-major array | The loader would stay as it is. But a chunked 3-D file would be unpacked again for each slab that crosses a chunk. |
| **Tiles of decoded values**, on a grid that follows the file's chunks | Chosen. A manifest is a type, a tile's shape and 16 bytes a tile: 4 to 8 MiB for 1 TiB. |

So nothing stored knows a format, or where bytes come from. Zarr's absent chunks are pinned as the values that they stand for. A file that is put back from a backup, or compressed anew, still serves.

A tile grows from the file's chunk: first along the last axes, until its runs have 64 KiB, and then along whichever axis has the most tiles, up to 4 MiB. A worker reads each tile that it touches.
With slabs of whole rows, 2,048 workers that cut a square both ways would each read 45 times their share.

The hash is XXH3's 128 bits. The store's SHA-256 names data across users, so it must resist forgery. A tile's hash only has to notice a change, and whoever can write the file could have changed it before the run.
Workers' caches therefore share nothing between two pinnings.

## Who pins, and when

| Option | Verdict |
| --- | --- |
| A phase of the scheduler | `submit` returns at once. But it needs a durable phase, adoption and a change to a stored submission, and the user can't tell when a copied file may go. |
| The first attempt, as it loads | One pass in place of two. But a queued run would read whatever the file holds hours later, and a key couldn't be checked against contents. |
| **The coordinator that takes the request, through all workers** | Chosen. It stands where an upload does, so the scheduler sees only whole submissions. |

Workers take shares of 32 to 256 MiB. An idle one repeats a share that has taken 2 s, then 4 s and so on, which covers paused and dead workers with no failure detector. If the coordinator dies, the client's next try starts again at another.
Each share notes the size and both times of every file that it opened or missed. A second round checks them all, so that all held at one moment. Loads check only hashes.

Keeping a manifest for the next request, while the times are the same, looked free and is wrong: only the first write to a page of a mapped file changes its times, so a worker's cache would answer with old values. A test does just that.

A tester who hadn't written this found two wrong answers, both in copies, which at first were read only once:

- A program kept adding to a mapped `.npy`. All 3 submissions were accepted, with values from 3 to 22 where the file never spanned more than 1. Now every value that a run uses is read twice, and all first reads come before all second ones.
- A sharded store was renamed away for 10 ms, and 16 of 60 runs had a wrong sum. A shard that was opened again was absent, gave fill values, and was back for the last check. Now a name that shows two versions fails at once.

The compiler needs some indices whole, and reads only the store. Those inputs are copied, so coordinators need no mount, and the plan is that of an uploaded matrix.

## Confinement

The parser is a process under a seccomp list that has no `open`. Its parent opens files for it, and judges each by the real path of the open descriptor, so a link that is swapped meanwhile gains nothing.
Landlock would have let HDF5 open files itself, but many sites' kernels lack it. The price is a file driver of 60 lines. The Python binding starts the same process, and so links none of the formats' libraries: it ran beside conda's h5py with HDF5 2.2.

Debian has no C library for Zarr 3, so the metadata is read here, and the codecs are libraries. HDF5 1.10 refuses compressed or complex datasets that HDF5 2 wrote with `libver="latest"`; its default is read.

The cap on memory first refused an ordinary netCDF file of 2.4 MB. An unlimited dimension gives a chunk for each row, and HDF5 takes kilobytes for each chunk of a read. It now reads 1,024 at a time.

One mistake was found by rereading: workers resolved links in the *listed* folders, and a user can often put a link in place of their own folder. Listed folders now count as they are spelt.

## Outputs

Each attempt writes a draft in its own hidden folder, and syncs before it reports. The scheduler then has one worker publish it, and only afterwards records success.

- `link` and a folder's `rename` replace nothing, and NFS has both.
- A receipt in the draft's folder names the inode and time of what was published. So a new scheduler, or a new attempt, tells its own output from a stranger's. Drafts go only once the run's end is durable.
- Each writer leaves a mark before it writes. If the marks don't add up, somebody removed the draft, or the folder isn't shared, as with `/tmp` on each machine. Without them, a file with holes would be published.
- Zarr's chunks are plain ranges of the array, so workers can share one, and the plan needn't know of them. Compression would need each chunk on one worker.

A run that is cancelled while it publishes can leave whole outputs behind. Its receipts stay: at first they went, and a resumed run failed on its own files. Several outputs appear one after another.

## The roofline

For each byte of an uncompressed input, pinning reads it once and hashes it once. Loading reads, hashes and copies it once more. A plain reader reads it once.
So with cold storage the limit is half the storage's rate, unless the second read finds a cache. For each byte of output there is one copy into the system's cache, and one write to the disk, as for MPI.

Measured on 4 cores of a busy machine with one shared disk, with 1.5 GiB in the cache (`bench.files`, three tries each):

| Job | Seconds | Of which before the run |
| --- | --- | --- |
| MPI with h5py, the 32 leading modes; six tries | 1.8 to 1.9: read 0.1 to 0.2, compute 0.7, write 1.0 | |
| The same here, from HDF5 to `.npy` | 3.7 to 4.2 | 0.3 |
| Only negating it, from `.npy` | 1.9 to 2.0 | 0.3 |
| From big-endian `.npy` in Fortran order | 2.0 to 2.3 | 0.4 to 0.5 |
| From Zarr with blosc | 2.8 to 3.3 | 0.6 to 0.7 |

That is about twice the peer's time, where the aim is 1.3 times. Three later tries, of 3.4 to 4.0 s, show where it goes: load 0.4 to 0.5, execute 2.0 to 2.4, store 0.8 to 0.9.
So moving the data takes 1.6 s against the peer's 1.15, and the products and `eigh` take three times the peer's. Nothing here has been tuned.

Later, on 3 cores, moving took 2.0 to 2.6 s against the peer's 1.85: pin 0.27 to 0.39, load 0.56 to 0.68, and store 1.1 to 1.5. With huge pages and XXH3's widest vectors together, it took 1.9 to 2.1: pin 0.24 to 0.35, and load 0.46 to 0.57.

On 8 quiet cores, with fused multiply-adds, the whole job took 1.8 s (1.7 to 2.0) against the peer's 1.25 (1.0 to 1.4), in nine tries by turns. Executing took 1.0 s against 0.58, and moving 0.8 against 0.7.

The client's peak was 44 MiB. With Zarr arrays of absent chunks, which leave out only the storage, 64 GiB were pinned in 4.0 s and 1 TiB in 63 s: 4.3 GB/s a core.
The coordinator's peak went from 30 to 115 MiB, and the workers' stayed at 25. No run has loaded that much, and none has used NFS or Lustre.

## What is next

- **One read in place of two.** Shares go to any worker, so on many machines the second read misses the cache. Shares by rank would suit plans that divide rows.
- A sweep pins its shared files again for each 100 runs. A repeated key reads the files again, and fails if they are gone.
- Pinning takes no turns among users.
- Indices that the compiler needs must fit its memory.
- The simulator has no files. `tests/faults/test_file_runs.py` aims real faults at drafts and receipts.
