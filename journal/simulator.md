# The simulator

## The problem

The protocol's rules had been tried only in a Python model, which has no blocks, no buffers and no held-back control
records. Real sockets on one machine deliver in order and promptly, so they would hardly ever reach the corners.

## Choices

- **Judge from outside.** The executor reports its own `max_in_flight`, but a wrong count would agree with itself. The
  monitor instead gives every step a span of moments (first sign of `go` to last block; first value sent to last block
  or delivery) and takes the greatest overlap afterwards. Each observed span lies inside the true one, so the check can
  miss a narrow excess but can't raise a false alarm. The executor's own guard on `max_steps` usually trips first: of
  the mutants, `enter_in_any_order` was caught by the outside window check and `skip_unused_values` by the tag check.
- **Broken rules as edited copies**, not flags: one file is compiled again and linked ahead of the archives. 33 mutants
  took 20 s with 12 jobs. The price is that an edit must follow its line, and that headers can't be mutated.
- **Coverage is read from the pruned graph, the plan and the run**, since pruning removes some of what the generator
  means to make.

## What it found

- **A hang, in 2 of the first 160,000 programs.** A relay may hold a decision for a data packet while its child knows
  of four more `go`s than the relay has run. With packets reordered, the relay passed on instance n + 1, counted those
  `go`s, and then held the `exit` of instance n. The child was stuck in n, so the data never left. Now an overtaken
  decision leaves at once. The mutant `overtaken_decision_waits` keeps the case.
- The planned 10,000 programs would have missed that hang: its first seed was 14,338. It needs a leader that runs
  several short instances ahead through a relay, and the generator seldom put a counter and its comparison on one
  device. Three programs in ten are now written that way on purpose, and the mutant fell at seed 509.
- The memory bound left out an executor's fixed queues: an idle worker allocated 3,712 bytes against a plan of 512.
- METIS printed complaints on standard output when a part would be empty: 24 times in 480,000 plans.

## Speed

30,000 programs (120,000 attempts, 72 million events) took 18 s on 12 threads of a shared machine, or 5.8 ms of
processor time for each program.
