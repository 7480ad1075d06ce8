# The journal

Each entry has one decision: the problem, the options with their numbers, and the wrong guesses. Figures are those of
the day; [docs/](../docs) has the current ones. [alternatives/](alternatives) keeps the code of options that lost.
Older entries use the names of their day; [proof.md](proof.md#names) gives today's.

## Writing graphs

| Entry | Subject |
| --- | --- |
| [values.md](values.md) | `x += y`, nested results, and arrays that would lose their meaning |
| [weak-state.md](weak-state.md) | Python scalars in a loop's state |
| [hints.md](hints.md) | Python without shards: sparse values, tracing once, and `shard_map` by way of `vmap` |
| [frameworks.md](frameworks.md) | One program form between JAX, TensorFlow and the tracer; random numbers, libraries, and a sample of JAX's tests |
| [pytorch.md](pytorch.md) | Importing through `torch.export`: weights, numbers and side effects; what its samples showed |
| [tracing-again.md](tracing-again.md) | Checking a model by tracing it again, in place of fingerprints; weak types; versions of JAX |
| [exporting-again.md](exporting-again.md) | Checking a PyTorch model by exporting it again; state between calls; the cost |
| [exports-substitutions.md](exports-substitutions.md) | What `torch.export` replaces, and how each replacement is undone |
| [import-time.md](import-time.md) | A PyTorch import exports once, and decomposes each distinct operation once; what is left |
| [picks.md](picks.md) | What a mask picks in PyTorch stays in its place, so PyTorch Geometric's layers import |
| [rehearsing.md](rehearsing.md) | PyTorch's value or a refusal: rehearsing, a copy of the module tree, and a search without limits |
| [open-values.md](open-values.md) | Values on which a framework disagrees with itself |
| [tracing-time.md](tracing-time.md) | Where the time of tracing went, what each change gained, and the roofline |
| [special-values.md](special-values.md) | Where imports differed on NaN and infinities, and the checks that now fail there |
| [edge-values.md](edge-values.md) | A search for wrong values against NumPy, SciPy, JAX and TensorFlow: what it found, and what it didn't |
| [input-files.md](input-files.md) | Reading CSV and Matrix Market |
| [tables-by-agreement.md](tables-by-agreement.md) | A table is read only if all its readings agree |
| [graph-file.md](graph-file.md) | The graph file's encoding, against the general codec |
| [saves.md](saves.md) | Getting snapshots and a loop's state out of a run |
| [long-logs.md](long-logs.md) | Logs that only the quota bounds |
| [first-use.md](first-use.md) | Three tasks written from the docs alone, and what got in the way |
| [sharding.md](sharding.md) | Whole arrays, expanded while tracing: the first design |

## The compiler

| Entry | Subject |
| --- | --- |
| [layouts.md](layouts.md) | Dividing whole arrays in the compiler: minimum cuts, halos as requests for boxes, and indices that are inputs |
| [cliffs.md](cliffs.md) | A test that every operation splits, and what it found: strides, windows, laps, sums in turn, and the prices of multigrid |
| [boxes.md](boxes.md) | State and loads in boxes, checking the graph after each pass, and canonical forms |
| [one-model.md](one-model.md) | One count of trips, one model of the hardware and one copier for all passes; passes that give way to memory |
| [deep-halos.md](deep-halos.md) | Repeating a neighbour's work to save exchanges, within a body and across iterations |
| [exchanges.md](exchanges.md) | All-reduces, loop rotation, lost packets, and why workers are unbound between machines |
| [timed-routes.md](timed-routes.md) | The machines time a sum's routes; relays, control packets, bursts, and what is left between machines |
| [wide-sums.md](wide-sums.md) | Routes by turns on 64 machines, and counting the slowest packet |
| [wide-compiles.md](wide-compiles.md) | Compiling for 2,048 workers: relays, fewer workers for small arrays, and what is still quadratic |
| [hops.md](hops.md) | Fewer hops an iteration: mirrored halos, exchanged sums and lanes |
| [grids-between-machines.md](grids-between-machines.md) | Grids and dense programs between machines |
| [routes.md](routes.md) | Routing sums and broadcasts by the costs of links |
| [rerolling.md](rerolling.md) | Batching the alike operations of an unrolled program |
| [set-up.md](set-up.md) | A new graph's set-up, stage by stage: outlines, analyses side by side, and why rerolling stays late |
| [passes.md](passes.md) | Fewer passes over large arrays: putting off, sweeping and recomputing |
| [far-arrays.md](far-arrays.md) | Huge pages, streaming stores and prefetches for arrays far beyond the caches |
| [indices.md](indices.md) | Gathers and scatters: counts in the plan, lists on the workers, and the order of sums into places |
| [hubs.md](hubs.md) | Accurate sums where many terms go to one place |
| [shifts.md](shifts.md) | Reading a stencil's coefficients and fluxes where they lie, against C++ by hand |
| [teams.md](teams.md) | Threads that share a block, with waits only where their bytes overlap |
| [crowded-teams.md](crowded-teams.md) | A team beside busy programs: dealing out absent threads' work, and working in shifts |
| [pipelines.md](pipelines.md) | Chains of stencils in one pass over memory, in tiles that repeat their rims, and several iterations at once |
| [tiles.md](tiles.md) | Large blocks in tiles that any free member takes, so that no core waits for a slower one |
| [main-job-again.md](main-job-again.md) | The main job against its roofline: idle chores, what gained nothing, and each step of set-up |
| [main-job-by-the-microsecond.md](main-job-by-the-microsecond.md) | Each leg of a round and each step of set-up; fetching halos ahead, and longer stays |
| [resident-loops.md](resident-loops.md) | Loops that stay in their team, with two meetings and two passes an iteration |
| [choosing-teams.md](choosing-teams.md) | When a plan has teams: their price, where they lose on one machine, and compiling for 8,192 cores |
| [uneven-machines.md](uneven-machines.md) | Cuts by cores and by the model of processor, and tiles that were priced wrongly |
| [bundles.md](bundles.md) | Exchanges among all as one value a worker, long repeats, and claims against use |
| [partners.md](partners.md) | No packets between workers that have nothing for each other, and messages that cross once |
| [weaves.md](weaves.md) | A pipeline's steps as one loop, so that the one pass wins on four cores |
| [forecast-sums.md](forecast-sums.md) | Foretelling a sum to the last bit, so that CG makes one pass and waits once |
| [one-write.md](one-write.md) | One write for a message, a forecast's control by its hubs, and exchanges that share their counts |
| [sums-beside-halos.md](sums-beside-halos.md) | Hiding a Krylov method's halos behind all its sums, and control with one sum |
| [rounds.md](rounds.md) | Computed indices, in rounds |
| [relays.md](relays.md) | Known indices between machines |
| [changes-and-columns.md](changes-and-columns.md) | Sending only changes, sorting in columns, and nineteen solvers against their limits |
| [everyday.md](everyday.md) | Sixteen programs of other shapes: strips through transposes, batches, and products over a scan's steps |
| [sparse-products.md](sparse-products.md) | Packed matrices, shuffled ones, and how near PETSc the solvers come |
| [blocks.md](blocks.md) | Cutting a worker's operations into blocks by hop count, over pooled buffers |
| [memory.md](memory.md) | Plans that claim about what a run uses |
| [metis.md](metis.md) | METIS in a process of its own and out again, against Scotch |

## Kernels

| Entry | Subject |
| --- | --- |
| [kernels.md](kernels.md) | Fixed lanes, three instruction sets, and SLEEF |
| [own-sleef.md](own-sleef.md) | Bits that ignore the other libraries in a process |
| [long-sums.md](long-sums.md) | An order for long sums that any split reproduces: binned leaves, against binning every term |
| [dense-products.md](dense-products.md) | Fused multiply-add as the arithmetic of products, their blocking, and their spellings |
| [split-models.md](split-models.md) | A layer's exchange reuses the buffers of the one before, in the bound on memory |
| [quantised-weights.md](quantised-weights.md) | Products of bytes, and scaled weights that are never stored |
| [decoders.md](decoders.md) | Beams reordered in place, splits by batch and by layer, products of a few rows, and the figures against PyTorch |
| [fusion.md](fusion.md) | Generated machine code, with an interpreter behind it |
| [short-axes.md](short-axes.md) | Unrolling short axes, running chains in strips, and the limits by hand |
| [solvers.md](solvers.md) | Ready solvers: GMRES with one pass over its basis, the default forms, and triangular sweeps |
| [hard-systems.md](hard-systems.md) | Scaled rows, singular systems, breakdowns and bad guesses in the Krylov solvers |
| [mirrored-diagonals.md](mirrored-diagonals.md) | Symmetric matrices kept once with the same bits, equal slices shared, and the layout that lost |
| [multigrid.md](multigrid.md) | Algebraic multigrid with static shapes, set up in the run |
| [multigrid-divided.md](multigrid-divided.md) | Multigrid on separate workers: products in one pass and in turns, whole nodes, pages shared between sizes, and a set-up that is kept |
| [lobpcg-guesses.md](lobpcg-guesses.md) | How `lobpcg` finds what its guess lacks, and what that costs |
| [dense-factors.md](dense-factors.md) | Cholesky, LU and QR in blocks, `eigh`, `svd`, and many eigenpairs |
| [maps.md](maps.md) | A loop for each row, `vmap`, and calling a graph |
| [updates-in-place.md](updates-in-place.md) | Indexed updates without a copy |
| [closed-lists.md](closed-lists.md) | pandas objects and `np.matrix` allow a closed list of uses |
| [sparse-infinities.md](sparse-infinities.md) | Infinities against the zeros and repeats that a conversion to CSR loses |
| [dtypes.md](dtypes.md) | Halves, small integers and complex numbers, with no kernels of their own |
| [long-kernels.md](long-kernels.md) | Stopping a kernel with a signal, and a thread for each long block |

## Loops and workers

| Entry | Subject |
| --- | --- |
| [window.md](window.md) | Why the window counts across all workers and all instances |
| [proof.md](proof.md) | One rule for messages that are held back, a worked example, and names that meant two things |
| [dead-regions.md](dead-regions.md) | Why an untaken region is dead as a whole |
| [failure-order.md](failure-order.md) | Failing and logging in program order, with zeros and frontiers |
| [checkpoints.md](checkpoints.md) | Why a checkpoint is a fact about one loop, and names no worker |
| [real-worker.md](real-worker.md) | How the simulator runs the real worker and what that showed; passes for shelves; logs in pieces |
| [checkpoint-costs.md](checkpoint-costs.md) | What a checkpoint really costs on virtual machines, why pacing gained nothing, and how the default is spaced |
| [checkpoint-levels.md](checkpoint-levels.md) | Why checkpoints go to partners, how they are spaced, and what they still cost |
| [securing.md](securing.md) | One rule for storing quick checkpoints, and a bound on every wait for them |
| [keeping-up.md](keeping-up.md) | What a quick checkpoint and a restore cost against their limits, and how both levels keep up with faults |
| [streams.md](streams.md) | How checkpoints travel on every core, and what bounds their queue |
| [upgrades.md](upgrades.md) | What a checkpoint means, and how another build proves that it means the same |
| [racks.md](racks.md) | Partners in other racks, with an even load |
| [transport.md](transport.md) | Rings, sockets and waiting, between workers |
| [handshakes.md](handshakes.md) | Why a crowd's handshakes and a slow put failed on a busy machine, and what a handshake costs |
| [cuts-and-crowds.md](cuts-and-crowds.md) | How a worker tells a cut from a link whose queues are full |
| [useful-time.md](useful-time.md) | When wide runs take checkpoints, what a loss copies, and what slow links would need |
| [cheap-losses.md](cheap-losses.md) | Fresh pages, pacing timers and moves: what checkpoints and restarts spent their time on |
| [one-answer.md](one-answer.md) | One answer to "is it saved?" |
| [moving-streams.md](moving-streams.md) | How a link leaves a stalled connection without losing a byte |
| [slow-links.md](slow-links.md) | Waiting, nudges, large packets and control, where each packet costs processor time |
| [cores.md](cores.md) | 64 workers on 32 cores: binding, yielding, the radix, and the gap that is left |
| [local-sums.md](local-sums.md) | Sums among 32 cores by a bulletin, why they still take far longer than the hardware needs, and what didn't help |
| [stalls.md](stalls.md) | Two stalls in the main job, and the options for its iterations that lost |
| [sharing.md](sharing.md) | Why many runs at once lost throughput: caches, turns and batched writes |
| [loading.md](loading.md) | Large inputs: a nearby node's files, and a cache in memory that isn't promised |

## Scheduling

| Entry | Subject |
| --- | --- |
| [scheduler.md](scheduler.md) | Durable answers, turns and restarts |
| [lending.md](lending.md) | How a team's cores, memory and checkpoints are booked |
| [machine-links.md](machine-links.md) | One link for each machine, and an election among 1,024 |
| [written-once.md](written-once.md) | Plans, submissions and seals that aren't made again |
| [large-clusters.md](large-clusters.md) | The scheduler with 65,536 workers, and why full links bench no machine |
| [queue.md](queue.md) | One rule for the queue, one table of evidence against machines, and a smaller `Run` |
| [placement.md](placement.md) | Predicting a run's time by playing its plan, and how far off that is |
| [compilers.md](compilers.md) | Compiling in processes of their own, with limits and turns |
| [groups.md](groups.md) | One checkpoint for a row of loops, by wrapping them in loops of one iteration |
| [work-at-risk.md](work-at-risk.md) | One figure for what a restart would redo, and stopping only when work is safe |
| [moves.md](moves.md) | Reservations, setting long runs aside, and moving runs to quicker workers |
| [grey-machines.md](grey-machines.md) | Leaving lossy, slow and flapping machines, but not noisy ones |
| [leaving-machines.md](leaving-machines.md) | Timelines of a kill and of a notice, stand-ins for leaving machines, 22 s at risk, and what 64 links allow |
| [recomputed-work.md](recomputed-work.md) | Three known issues that only cost work |
| [one-restart.md](one-restart.md) | Keeping the plan and the ranks through a loss, using notice, and why a restart silenced sound workers |
| [admission.md](admission.md) | Runs claim cores and wait for them; a busy cluster's widths go by timings and caches |
| [leased-cores.md](leased-cores.md) | A busy day's roofline, teams that lease their cores, and short runs that take no slot |
| [spares.md](spares.md) | A spare by default, and leaving slow machines that come and go |
| [lagging-machines.md](lagging-machines.md) | Measuring each machine's speed, and cutting or leaving out by it |
| [one-choice.md](one-choice.md) | The scheduler's layers, one answer to "where next?", and moves that reserve their workers |
| [adoption.md](adoption.md) | Attempts that outlive their scheduler |
| [handover.md](handover.md) | A scheduler that is cut from its workers, and repair that tells the truth |
| [requests.md](requests.md) | Ids and leases against late requests, and what a user's name passes on |
| [acknowledgements.md](acknowledgements.md) | Where a submission's time went, why memory crept, and etcd's quota |
| [overhead.md](overhead.md) | All of a run that isn't iterating |
| [large-constants.md](large-constants.md) | Constants that stay in the store, and what the scheduler's thread may do |
| [scale.md](scale.md) | What broke under ten times the load, and what would limit 10,000 workers |
| [busy-day.md](busy-day.md) | A busy day on separate machines |
| [light-runs.md](light-runs.md) | Keeping a run to one machine on a busy cluster: the first design of placement |

## Storage and operation

| Entry | Subject |
| --- | --- |
| [store.md](store.md) | The store and the network layer |
| [getting-there.md](getting-there.md) | From submit to the loop: compiling, uploads and the default width |
| [one-client.md](one-client.md) | One client for Python and the command line, its HTTP library, and a failed check's index |
| [files-by-reference.md](files-by-reference.md) | Pinning, confining and publishing users' own files |
| [files-on-s3.md](files-on-s3.md) | The same on S3: passes in place of keys, ETags, and uploads that only a coordinator completes |
| [trusting-an-s3-server.md](trusting-an-s3-server.md) | Probing what an S3 server must do, `http`, and wrong clocks |
| [marked-folders.md](marked-folders.md) | A marker in each folder that takes outputs |
| [knowing-an-output.md](knowing-an-output.md) | Checksums that add up over any cuts, which tell a run's output from whatever else has its path |
| [transfers.md](transfers.md) | What limits uploading, loading, storing and fetching |
| [uploads.md](uploads.md) | Shared chunks for separate users |
| [small-runs.md](small-runs.md) | What a small run costs the coordinators, and what was shared or left out |
| [etcd.md](etcd.md) | The election, and disks that come back empty or old |
| [defragmenting.md](defragmenting.md) | Defragmenting etcd without risking its data |
| [majorities.md](majorities.md) | Serving with a majority: receipts, a fourth voter, and their model |
| [names-and-disks.md](names-and-disks.md) | Telling a replaced machine from an old disk |
| [tenures.md](tenures.md) | Keeping a replaced store from counting as a copy |
| [trustees.md](trustees.md) | A peer vouches for a disk, and no machine for its own |
| [extra-voter.md](extra-voter.md) | Why `init` asks for a fourth or sixth voter, and snapshots of running coordinators |
| [recovery-without-clocks.md](recovery-without-clocks.md) | Why a recovery yields to all work that it hadn't heard of |
| [site-store.md](site-store.md) | Large chunks in a shared folder or an S3 bucket |
| [lanes.md](lanes.md) | Calls to storage that may hang, and how workers leave them behind |
| [judging-objects.md](judging-objects.md) | When an object in the site's store counts as a copy, and when another may go |
| [five-copies.md](five-copies.md) | The store of five coordinators |
| [store-on-many-nodes.md](store-on-many-nodes.md) | Repeated requests, and inputs that all machines need |
| [damage.md](damage.md) | Damaged disks, the wait after a possible rollback, and etcd's releases |
| [operating.md](operating.md) | Rehearsing backup, restore, upgrade and replacement, and what a worker or a local user may do |
| [packaging.md](packaging.md) | The wheel and the `.deb` |
| [web.md](web.md) | Showing a run, and finding the worker that others wait for |
| [profile.md](profile.md) | A profile by loop, line and machine that is always on |

## Tests, reviews and measurements

| Entry | Subject |
| --- | --- |
| [traced-programs.md](traced-programs.md) | Users' programs in the simulator, and what they and other differential tests found |
| [simulator.md](simulator.md) | Random programs in virtual time, and the mutants that check the checks |
| [promises.md](promises.md) | What the record must show for each promise, the other tests that hold them, and what no record can show |
| [test-time.md](test-time.md) | Where the time of `make test` and of CI went, and what now runs side by side |
| [fault-tests.md](fault-tests.md) | How the fault suite is built, and what it found |
| [changed-tests-of-markers-and-stops.md](changed-tests-of-markers-and-stops.md) | Whether the tests that changed with markers and stops are as strict |
| [changed-tests-of-streams-and-moves.md](changed-tests-of-streams-and-moves.md) | The same for streamed checkpoints, reserved moves, recoveries and six voters |
| [changed-tests-of-links-and-admission.md](changed-tests-of-links-and-admission.md) | The same for machine links, admission, spaced checkpoints and forecasts |
| [assumptions.md](assumptions.md) | The code against etcd's and the libraries' sources, and the defaults that were unsafe |
| [design-review.md](design-review.md) | Two reviews of the code, a search and a reading of every line: what they mended, and what they left |
| [solvers-at-scale.md](solvers-at-scale.md) | Thirteen whole-array solvers on eight machines, before and after, six of them held out |
| [separate-machines.md](separate-machines.md) | Wide runs and files on 64 machines of 8 cores: each question, and what the machines answered |
| [where-the-time-goes.md](where-the-time-goes.md) | The large main job on 64 machines: its phases, its waits and its limit |
| [baseline.md](baseline.md) | The first whole version, and its figures |
| [release-0.1.0.md](release-0.1.0.md) | The first release's speed, capacity and recovery times, against its targets |
| [release-0.2.0.md](release-0.2.0.md) | The second release's speed, by turns with an earlier build and with its peers |
| [release-0.4.0.md](release-0.4.0.md) | The fourth release's checks: upgrading, samples, installing, and the size of the code |
| [release-0.4.1.md](release-0.4.1.md) | The checks of the release that only mends: a record under faults, the testers' scripts and upgrades |
| [figures-0.4.0.md](figures-0.4.0.md) | The fourth release's speed on one machine, against 0.3.0, its peers and its targets |
| [bugs/](bugs/README.md) | Each bug found since release 0.2.0, mended or open, and what the fixes cost |
