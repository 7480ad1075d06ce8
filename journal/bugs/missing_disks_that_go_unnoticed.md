# Missing or old disks that go unnoticed

- **Found by** a model, while it mended the neighbouring bugs. There is no script.
- **Shows as** four cases:
  - A separate, lone storage node starts empty if its whole data folder is away. While all other nodes answer, that is how a replacement looks; [otherwise it waits](stores_mounted_late_lose_an_upload.md).
  - A lone coordinator serves from a disk that was rolled back whole.
  - A new cluster that began with every disk missing collects a storage node's disk that is put back before any coordinator's. This has no test.
  - `health` is 200, with warnings, on a recovered coordinator that awaits the others and takes no uploads.
- **Cause.** The marks that would tell are on the missing disks, and a store doesn't know its cluster. The steps of a recovery wait for that 200.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_lone_storage_node_starts_empty_without_its_disk`, `test_lone_coordinator_serves_a_rolled_back_disk`, `test_health_is_ok_on_a_recovered_coordinator_alone`, in `tests/known_issues/test_machines.py`.
