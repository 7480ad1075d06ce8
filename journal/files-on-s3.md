# Users' files on S3

## The problem

[Files by reference](files-by-reference.md) needed a shared file system, and separate machines often have none. S3 renames nothing, can't write into an object, and takes milliseconds for each request. Its keys would also open every user's data to any worker machine.

Options without numbers were weighed on paper only.

## The client

Debian has no AWS library for C++, and its `libs3` is version 2.0. libcurl would load thirty libraries into every process, each parser included, and makes no signed URLs. So `src/s3` rests on the HTTP client that was there, OpenSSL's HMAC and Boost's XML parser.
Every operation is a signed URL, so one client serves processes with and without keys. Tests use MinIO, since Debian's servers need a whole Ceph or Swift cluster. No other server has been tried.

## Workers without keys

| Option | Verdict |
| --- | --- |
| Temporary keys with a policy | Not every server has that service. |
| Signed URLs in the order | A Zarr store has an object for each chunk, and only the parser knows their names. A URL lasts a week at most, and a run may last longer. |
| **A pass in the order, and a notary that signs what it covers** | Chosen. It costs one call for each request. |

The notary answers on each coordinator's storage port, which is the only one for calls that workers may reach. Passes and signatures go by the server's clock: by its own, a scheduler that is three days behind would give out only expired passes.

## Inputs

The parser stays confined: it asks its parent for ranges. The first version kept everything else as on a file system. With 1 GiB of 16,384 columns, and three cores for the workers and the server together:

| Seconds | Pin `.npy` | Load `.npy` | Pin Zarr | Load Zarr |
| --- | --- | --- | --- | --- |
| Hashes of values, and square tiles | 19.3 | 18.4 | 1.0 | 0.9 |
| Hashes of ETags, and slabs of 16 MiB with two in flight | 0.1 | 0.8 to 0.9 | 0.25 to 0.3 | 0.9 to 1.0 |
| Also no second round of versions, and shared metadata | 0.05 to 0.08 | 0.8 | 0.17 to 0.18 | 0.9 to 1.1 |

A square tile took a request for each row of 64 KiB, so slabs gave the gain in loading. Zarr's columns show the rest alone: ETags save the first read, and a second request in flight gains nothing while processors are the limit.
The plain client reads as much in 0.4 s, but keeps none of it. We copy each byte three more times, and fault in its page.

An ETag changes with every write, unlike a file's times. So a tile's hash covers the ETags of the objects that it touches, absent ones and metadata included, and the manifest is as before. A load then needs only its own rows of a tile.
The price: a damaged chunk fails the run instead of the submission, and an object that is put back with other parts counts as changed.

On three busy cores, 0.4 and 4 GiB of `.npy` loaded in 0.6 and 3.3 s, and were stored in 1.4 and 12.4. Pinning Zarr stores of absent chunks took 10 s for 64 GiB, and 277 s for 1 TiB, partly beside other tests. The coordinator's peak went from 28 to 36 MiB. No run has moved that much.

Small HDF5 chunks need reading ahead. The first two tries fetched 2.1 times the file. HDF5 reads a node of its index before the last eight chunks in front of it, and each such jump dropped what had been fetched. The last 2 MiB now stay.

## Outputs

| Option | Verdict |
| --- | --- |
| Workers put Zarr's chunks under their final names | An old attempt, or a rival run, could overwrite them. |
| A draft, which the server copies | MinIO would write every byte twice. |
| **Multipart uploads that only a coordinator completes** | Chosen. A chunk costs three requests. A worker's URL is void once its upload has ended. |

A part has at least 5 MiB, and one request must write it, but plans cut arrays anywhere. Workers that share a part or a chunk each leave their piece in the draft, and then list the pieces. At least the last sees all, and joins them. So the scheduler has no further phase.

An object's metadata, or a store's `.zattrs`, names the run and the build. So a repeated publication knows its own work. Discarding never removes under the final name: against a slow publisher, that could leave an array with holes. It finishes what was begun.

A tester who hadn't written this still got runs that succeeded with a wrong store: one was removed while its last chunk was being completed, and another program saved its own array just before the name was taken.
Now every object bears the claim, and the chunks are listed before the metadata is written. S3 can't make that one step. If a store is removed just then, the metadata is taken back: by its writer, or by whoever publishes or discards next.

The same tester saw `submit` hang while the server was down: each word of progress renewed the client's patience. A slow failure now ends as a refusal.

## On separate machines

With MinIO on 32 of 64 machines, 8 GiB of Zarr were stored at 807 MB/s and loaded at 1,069 by 47 machines. The plain client got 2,679 and 1,852, so that is 30% and 58%, where the aim is 70%. The heavy main job spent 5.2 to 5.8 s outside executing.
[separate-machines.md](separate-machines.md) has any later figures. These causes were then found by reading, and changed together:

- A team is one process, and had only a worker's two reads or four writes in flight.
- Pinning took 2.3 s, in three rounds that each fetched the metadata again.
- A worker's own chunks waited for its shared ones, and the coordinator completed only 32 at a time.
- Discarding aborted every upload, also the completed ones, while the next run was loading.

Placement priced all data at three storage nodes' links, so a short run by reference stayed on few machines. It now counts each machine's link if most of a run's bytes are in files.

## What is next

- The compiler doesn't know that an input lies on S3. If it cuts a `.npy` array by columns, each worker fetches whole rows: 20 workers took 3 s for 80 MiB.
- A `.npy` object lives on one set of MinIO's disks, and Zarr spreads over all.
