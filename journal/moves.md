# Letting runs wait fairly, make way and move

Three cases showed the problem. Behind three endless runs of one user, another's run of ten iterations never started. A wide run
whose user had been busy waited 140 s. And a reservation of memory held back all that was free, so a tiny run waited and was told
that it lacked a slot. Apart from those, a run kept its first placement whatever the cluster did.

## Reservations

Backfilling as batch systems do it needs each run's length, which nobody knows here. So a newcomer may take only what delays the
reserved run in no order in which the present ones could end. That is a subset sum over one worker's few runs.

Ageing every user's usage was only reasoned about: with runs of minutes it would wipe out the shares. Instead one run is promoted
every 10 s. Choosing it by its wait alone gave the wide run 28 s, as a hundred narrow ones had waited as long. Weighing by width gave 19 s.

## Setting aside

| Option | Verdict |
| --- | --- |
| More slots, or freezing a run in place | Only reasoned about. Neither frees memory. |
| Making way whenever a run waits | Only reasoned about. A queue of short runs would be cut to pieces. |
| Making way once a reservation has stood for 2 s | Chosen. While runs are short, none stands so long. |

A run that was set aside claims no room for as long as it has executed, up to a minute. So two long runs that don't fit together
take at most 16 attempts each in 20 minutes. That it was set aside is in its record, or a new scheduler would take it for a restart,
which needs no slot.

## Moving

A run's remaining time is taken to be what it has had. An attempt counts by its best lap of 2 s, so noise can't make another
placement look good; the price is that a cluster that slows down evenly moves nothing. A placement that was tried counts as measured
for 10 minutes, which is what brings a run back from a widening that disappointed.

Wrong guesses, of which the simulator found the first two:

- One factor for all predictions made a run that computed all the time expect an eightfold gain from fewer hops. Computing and
  waiting now have a factor each, and at one width only waits can be saved.
- A plan whose pins left workers idle got its busy machine blamed. The prediction's `limit` doesn't tell such a plan, but its
  busiest worker's share of the work does.
- Blame for three laps in a row took 19.5 s on a loaded machine. A lap without blame now takes back only one.
- Workers' round trips to each other are the least of 16 s, which is too late. The scheduler times a run's links itself when the run
  slows down. That shows bandwidth only towards a machine.

The simulator's own first version slowed a fixed machine. In 8 of 10,000 seeds that one had joined too late to be in the run,
which rightly stayed. It now slows one that the run is on.

- With 15 ms of delay on one machine, another was blamed for its computing: while all wait, small shares differ by large ratios, and
  links were timed only if nobody was suspected. Now all are timed, and computing must explain three quarters of the lost time. Timing
  them all first let a link's noise outrank a machine that computed flat out, which the simulator found; such computing now comes first.
- What a run measured died with it, so the next started too narrow again. The scheduler now keeps it by user and graph. These two
  changes are tested with scripted workers and in the simulator, and have not been measured on separate machines.

Giving a slow machine a smaller share would gain 5% over leaving it out, at three times slower on eight machines, and wasn't built.

## Measured

`tests/faults/moves.py`, once, on machines of one worker that were network namespaces. The host had 32 cores and a load of about 70,
so the rates are rough. The processors were slowed by stopping them for 12 ms in 17, and the link by a cap of 40 Mbit/s.

| Change | Moved after | Workers | Iterations a second before | After |
| --- | --- | --- | --- | --- |
| Six machines join | 6.4 s | 2, then 8 | 21 | 58 |
| None, for 30 s | No move | 8 | 60 | 62 |
| One machine's processors slow down | 10.3 s | 8, then 7 | 41 | 53 |
| One link slows down | 8.1 s | 7, then 6 | 53 | 56 |

## On virtual machines

Heavy `tidewell` on 8 machines of 8 workers, with one machine's workers stopped for 12 ms in 18. The machine was found in 6 to 16 s, and the run stayed.

| Change | Result, once each |
| --- | --- |
| None | 64 pinned devices on 56 workers were predicted to take 30 ms an iteration, like staying. They take 16 to 19. |
| The slow machine's computing isn't taken for the run's | Still no move |
| And the placement without it is tried if even shares would gain | Iterating on 56 workers 13.2 s after the slowdown, 62 times a second where it had made 34 |

When six machines joined two, the run was on all eight 14 s later, and went from 30 iterations a second to 60. Saving its checkpoint took 6 s of that.
A checkpoint that is timed beside a slow machine or link still sets the price of later ones, which left 24 and 30 s at risk.

## The rules of 0.2.0

**Reservations.** The first run whose turn comes when there is no room reserves it on as many workers as it needs. Other
runs, including its user's next four, may use whatever can't delay it. A narrower run can't take the reservation; one that
is as wide can, if its user has used less of their share. Every 10 s, the run that has lacked room longest for its width and
share, and for at least 10 s, gets the reservation and keeps it. So every wait ends.

The scheduler may end an attempt at a checkpoint taken for the purpose, which counts as no failure. The run computes on
until a checkpoint leaves no inner iteration unsaved and under 0.25 s of outer ones, which can take one iteration of an outer loop. A restart
repeats the work outside loops, so a run stays for at least 3 s, and for four times as long as that work and its last save
took. A run with `checkpoint_every=0` stays where it is.

**Setting aside.** When no room has come for 2 s, as few of other users' runs as will do are saved to the store and go back into
their queues. The waiting run's user must hold no workers, or still hold fewer for their share afterwards. A run that was set aside
takes room that comes free, but claims none until it has waited as long as it has executed, or a minute. If the store can't take
its checkpoint, it goes on at once. A run that is slow to reach its checkpoint holds up other moves for 2 s at most.

A looping run with `checkpoint_every=0` would never give room back. So unless its time limit is a minute or less, no run is set
aside for it, and it takes no room that a run which was set aside is waiting for.

| A run | Has room within |
| --- | --- |
| Whose user holds no workers | 2 s, the rest of the other runs' least stay, and the time for them to reach and save a checkpoint |
| That was set aside | The same, once it claims room and its user's usage is below theirs |
| Whose workers keep failing, while their other runs are tried without it | 5 minutes |
| Behind runs of its own user, or runs that can't move | Their time limits |

**A quicker placement.** Every 2 s a run's speed corrects its predictions. It moves if another placement has room, should save a
fifth of its time, and would repay the move, with its transfers and repeated work, if the run lasted as long again. Each move doubles the time before the next.
For six hours, or until the scheduler changes, the user's next runs of that graph start from what it measured.

**Slow machines.** A machine is slow once it has held a run up for about 6 s, and its computing, its round trip or its link's time
for a byte is 1.8 times the others'. All the run's links are timed when it slows down, and computing counts only if it explains the lost time.
The run first tries a placement over half as wide without the machine. Runs avoid it, if they gain by that, for a minute that doubles each time. A run with
`workers=N` leaves it only for N other workers. A run on one machine has none to compare it with.
A run that shares half its workers with others blames no link, as their traffic looks the same. It blames a machine that
has no more runs than most, and computes for 2.5 times as long.
