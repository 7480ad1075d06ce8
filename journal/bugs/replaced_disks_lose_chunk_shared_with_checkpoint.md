# Replaced disks lost a chunk that a checkpoint shared

- **Found by** an independent tester (a model). Script: replaced_disks_lose_chunk_shared_with_checkpoint.py.
- **Showed as** an upload and a result with no copy left, after three machines were replaced as documented and an unrelated run ended.
- **Cause.** A node took any chunk that a checkpoint brought first for that checkpoint's alone, and erased it at the release. On an empty disk every chunk is new, and repair then saw the file and sent nothing.
- **Fix.** `Claims` makes garbage only of chunks that came after a whole repair. That repair must have begun after the node's start, the last `await-repair`, and the last damaged copy that it found.
  A lone node doesn't wait, since no repair can bring it anything.
- **Tests.** `SharedWithACheckpoint.*`.
- **Cost.** Until that repair, replaced checkpoints stay for their minute of grace and the next pass. It doesn't come while another node is down.
