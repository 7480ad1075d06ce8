# A proof that can be read

The proof had grown to 6,800 words, with a table row for every pass. Its crux, why holding a decision back can't deadlock, was one
paragraph of conditions: "the decision is for no earlier instance than any that the peer was told of".

## The deadlock argument

| Option | Verdict |
| --- | --- |
| Show that a packet is certain to follow, as before | It takes a separate case for each kind of carrier, and an exception for a carrier that is an inner loop, which may end without another packet. |
| **Order decisions and gates along with the tasks, and show that a message waits only for an earlier event** | One rule, and a line or two for each of the four ways to hold a message. It doesn't matter whether a packet follows: `send_due` lets the message go once the awaited task is done. |

Each step was read against `src/runtime`, and no fault was found there.

The worked example is a real trace from `rehearse`, and a test keeps it so. A trace written by hand would have been wrong: with a
window of 2 one expects two `go`s at the start, but a leader that places checkpoints releases one until it has timed an iteration.

The argument for each pass moved to the head of that pass's header, where whoever changes the pass will meet it.

## Names

`Seat`, `Lane`, `Tag`, `Step`, `Outbox` and `Session` each named two to four things, and some words were private to this project.
`Host`, `Context`, `Options` and `Observer` still repeat, since each has the same role in every library.

| Older entries say | The code says |
| --- | --- |
| A loop's lane | Track. "Lane" is left to SIMD. |
| A compiler's lane; the scheduler's lane | `Pool`; `SlotClass` |
| Seat | `Assignment` in the scheduler, `LocalRank` on a machine |
| A tape's step | `Statement` |
| The transport's session and tag | `Communicator`, `AttemptKey` |
| Standing | `MemberState`. Its file is still `standing.json`. |
| Recap | `ReplayBuffer` |
| Depot | `SharedChunks` |
| Rota, board | `RunQueue`, `Scoreboard` |
