# Release 0.4.0, checked

All checks ran on two busy cores of one machine, so they give no timings. [performance.md](../docs/performance.md) has those.

## Upgrading a running cluster

Three coordinators, a storage node and two worker machines of 0.3.0 (`55a46de0`) were filled by 0.3.0's own client. They held users, limits, a revoked token, an upload of 24 MiB,
results, logs and saved values, and a cancelled, a running and a queued run. After each step, all of that was read and compared, and a new run was made.

| Step | Backup, then all machines together | One machine at a time |
| --- | --- | --- |
| Upgrade | Passed | Passed |
| 0.3.0's client reads, and is refused a submission | Passed | Passed |
| `add-voter` | Passed, on the storage node | Passed, on a new machine |
| The site's store, in a folder, by restarts in turn | **Hung**, and passed once mended | The same |
| All are killed and lose their receipts, and one coordinator stays away | Passed | Passed |

The unfinished runs began again, and said why. [The hang](bugs/site_store_cannot_be_turned_on_in_turn.md) had gone unseen because the only test of that step had one node.

I also expected the first output after that step to lie in the site's store. In the second column it went to the storage nodes, three times of three. In the one trial that went on, the next four didn't.
A worker remembers that the nodes have no such store until a reply shows that they have restarted. That loses nothing, so it stays.

## Samples

Every earlier release's samples open. This one adds a cluster with a fourth voter, a rack, the site's store and a run on users' files.

Two of the samples' tests held that another build always starts a run again. That was true up to 0.3.0. With this release's samples they would have failed after any edit that keeps
the meaning of checkpoints, as a copy of the program with another hash showed. They now demand that such a run either resumes or says why it didn't.

## Installing

From the wheel, and from a local git URL, the package ran the main job at full size on two workers: 82,131 operations, 5,132 iterations and `run_local`'s bits.
**The git install took its objects from an existing build** (`LOOMSPLIT_BUILD_DIR`). Without that, pip configured and began to compile, but two cores were too few to finish in time.

## Claims taken back

- Pieces follow a machine's speed only between [models of processor](uneven-machines.md), and every machine at hand had one model. No local cluster can show it, so the changelog no longer says it.
- 8,192 workers and arrays of 4 TiB were only compiled and simulated, as the manual now says.

## Size

The manual went from 32,500 words to about 29,000, by `wc -w`. Most of what went were lists of cases that an error message explains.

| Lines | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `src/` | 92,653 | 119,543 |
| `python/` | 17,207 | 21,919 |

The aim was 3,500 fewer lines apart from new features, and it is **missed**. By folders and new files, the features take about 24,500:

| Feature | Lines, estimated |
| --- | --- |
| Users' files, S3 and the site's store | 7,400 |
| PyTorch, layers, multigrid, dense factors, FFTs and maps | 5,800 |
| Wide plans and exchanges | 4,100 |
| Teams and resident loops | 3,900 |
| Recovery, grey machines and the fourth voter | 3,300 |

So the rest grew by about 7,100. The JAX importer lost 450 lines, but `src/arrays` gained 250 with its stricter table reader, and the scheduler 2,300.

A search for runs of six repeated lines found five literal pairs, all short: signatures, includes and tests' set-up. The longest of the same shape, nine readers of earlier records, became one template.
