# Two queues were left half changed when memory ran out

**Suspected by** an independent tester (a model), with no script. A second one found no trigger on a real cluster.

**How it showed.** In a unit test that fails one allocation, `SendQueue::add` kept a header with no body, so the next message was read as that body.

**Cause.** It appended in two steps. `loop::post` likewise queued its task before it had a turn for it.

**Fix.** Both undo the first step if the second fails, and `SendQueue::take` keeps its counts true after each piece.

**Test.** `NoMemory.LeavesNoHeaderWithoutItsMessage` and `NoMemory.LeavesNoTaskWithoutItsTurn`.

**Cost.** `loop::post` holds its lock a little longer.
