# Checkpoints that keep up with the faults

## The problem

A loop with 2 GiB of state ran on four machines of one core (network namespaces, with TLS), of which one was killed every 20 s. It made 1.4% useful work: every attempt began at iteration 35, and ended near 52 without a checkpoint.
All figures here are single runs on a crowded host, whose speed varied by up to twice. Old and new weren't timed by turns.

## The limit

[A bare program](alternatives/checkpoint-limits.cpp) gives the processor seconds of one core for 512 MiB.

| Step | Seconds |
| --- | --- |
| A copy | 0.07 to 0.09 |
| The same into fresh huge pages; into fresh small ones | 0.16 to 0.21; 0.52 to 0.65 |
| Out and in over TCP | 0.29 to 0.47 |
| The same with TLS (OpenSSL 3.0 makes 2.7 GB/s of AES here) | 1.0 |

So a quick checkpoint costs at least *C* = 1.1 s, or 1.5 s on three machines. With faults *M* apart, the best interval loses a share of √(2*C*/*M*), which is 38%. A restart takes another 8%, and three machines make 75%.
**That leaves about 40%, and the aim of 60% is out of reach** while one core both computes and encrypts.

## What each change gave

| Found | Change | Gain |
| --- | --- | --- |
| `std::ranges::copy` from a string view to a span copied byte by byte. | `memcpy` | 0.6 of about 3.2 processor seconds, less what `memcpy` takes |
| Each write of 128 KiB waited for two busy cores. | Writes grow to 1 MiB while each takes under an eighth of an iteration, so runs that [mind queues](checkpoint-costs.md) keep small ones. | With 128 KiB, 512 KiB, 1 MiB and 4 MiB, a transfer lasted 9.1, 5.7, 5.1 and 5.1 s, and the kernel took 1.7, 1.2, 1.0 and 0.9 s. |
| The run kept most of the core, and all that it did meanwhile was at risk. | Long blocks give way to a transfer. | 140 to 210 MB/s, for the same cycles |
| A restart zeroed its state in small pages, and then filled it. | Large values get huge pages, and aren't zeroed. | The first iteration came after 1.0 s, against 1.5. The loop went from 2.5 to 5 iterations a second, but the coordinators also moved to other cores between those runs. |
| One fault gave no rate, so the next attempt planned no checkpoint in its 20 s. | A run's first fault stands for one in the time that it has executed. | Not timed alone |
| 3 s after a loss, the weakened checkpoint went to the store, which took the cores for 9 to 20 s. | A fresh quick one replaces it. | See below |
| The room for a worker's next copy was counted twice. | Three copies beside the plan's | Not timed |

A checkpoint now costs about 2 s for 512 MiB, **twice the limit**, and a restart loads for 2 s. The run makes **19%** over 120 s and six losses. It first redoes the 18 s that were at risk before any fault, which takes 56 s, and makes about 33% from then on.

## Wrong guesses

- **That a fresh checkpoint would always come within the guessed time of a write.** The write began when the fresh one was 70% there, starved it for 9 s on the one network thread, and left 0.7% useful work. A write now counts three copies, and a fresh one that is on its way gets twice as long.
- **That a stopping holder should weaken a checkpoint.** All runs then stored at once, instead of in turns.

## Not built

| Option | Why |
| --- | --- |
| Give only the thin pieces new partners | Workers in step all wait for the two that send. A fresh checkpoint costs as much, and saves work too. |
| Blocking streams straight between copies, one for each member of a team | It would save four copies and a memset, which are about half the gap to the limit, and use more than one core. **This is the next step:** one thread now moves all of a team's bytes. |
| Send in the clear | A state is users' data. |

## What it means for a large run

With a loss every 10 minutes, 95% useful work needs √(2*C*/600) + *R*/600 ≤ 0.05, where *R* is the time of a transfer, of noticing the loss and of a restart. With *R* = 10 s, *C* must be under 0.35 s.
500 GB on 64 machines are 7.8 GB each, or 16 processor seconds at the limit. So that takes about 48 cores a machine that all send, and links of 25 Gbit/s. With one thread it is missed by far. This is reckoned, not measured.

## A durable checkpoint within ten minutes

At 1% of a run's time, a write that costs a minute came every 100 minutes. Now the next begins once the last one's age, plus 1.5 times the measured time of a write, comes within a tenth of the limit. Before any write has been timed it begins at half the limit or sooner.
It asks for a fresh checkpoint, since storing an old one would be due again at once. The age peaks at the period plus a write, so the limit holds for writes of up to half of it. Up to the whole, they follow each other without a gap.
A store that needs longer is tried after ten times that, since writing for ever would slow the run and still miss.

When 56 workers wrote at once, they filled the coordinators' links, and 15 healthy workers were taken for silent. So four write for each storage node, and the next begins as each ends. A site's own store has no such limit.
