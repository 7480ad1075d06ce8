# One failed read kept deleted data on the disk

- **Found by** an independent tester (a model). Script: read_error_leaks_deleted_data.py.
- **Showed as** a deleted upload's chunks that stayed for as long as the node ran.
- **Cause.** A file that had failed to read was hidden from collection and from the scrubber, and nothing else reads garbage.
- **Fix.** The scrubber goes through all files, so a passing error is forgotten at its next round. A file that never reads again stays until the node restarts.
- **Test.** `FaultyNode.CollectsAChunkThatOnceFailedToRead`.
- **Cost.** None.
