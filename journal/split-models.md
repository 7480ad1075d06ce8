# A split model fits its workers

**Problem.** A Llama with 2.05 GiB of weights, at batch 16 with prompts of 128, was refused on four workers of 1 GB. A worker's share of the weights and the cache is 572 MiB, and its plan claimed 2.0 GiB.

The runtime did reuse the buffers. It was the bound that didn't: a value might arrive at any time, so each had a buffer of its own, and all of a worker's sends might wait at once.

| Option | Verdict |
| --- | --- |
| Invite each large value, as bundles are invited | It costs a hop for each layer. Not built. |
| Let a sender wait for room | The proof that nothing deadlocks rests on there being none of that. |
| **Notice the invitations that are there already** | Built: `lower/replies.cpp`. |

A layer's input is computed from what this worker sent for the layer before. Vector clocks over one step give, for each arriving value, the last task of the receiver's strand that must have ended.
The value is counted from that task to its reader, and its sender counts only what the receiver can await at once. No task changes its turn, so nothing is slower.
Branches, inner loops and bundles count as depending on nothing. The simulator checks the bound in every seed, and reaches this code wherever it has no spare bytes.

MiB on the fullest worker, by `explain --workers 4 --team 1 --memory 1GB`, as each change was added:

| | In all | Inputs | Slots | Scratch | Messages | Checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,050 | 1,200 | 380 | 48 | 353 | 109 |
| Replies share buffers | 1,091 | 641 | 135 | 67 | 139 | 109 |
| Activations are gathered before they are widened, and the prompts' pass reads weights where they lie | 1,027 | 641 | 125 | 50 | 101 | 109 |
| The try for low memory still knows the layers | 912 | 547 | 123 | 51 | 76 | 109 |

The last was a cliff. That try halves the room, and then the output layer alone passed for the cause, so the prompts' pass loaded most weights whole. With 1 GiB it didn't.

48 square layers of 2,048 on 1,024 rows fell from 1.4 GiB to 351 MiB, of which 200 are weights.

The run then succeeded on those workers, and the fullest held 787 MiB at its peak.

**The target of 1.5 is missed here: this is 1.59.** What lies beside the weights doesn't grow with the depth.

## Next

- 64 MiB of the checkpoints' share are requests to the store, which are never under way during the prompts' pass, where the slots have their peak.
- Columns are cut at multiples of 512 for the next product's leaves, so three workers have a tenth more than an even share.
