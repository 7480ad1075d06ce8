# A saved value was confirmed after its first chunks had left with replaced disks

- **Found by** a model, from reading, while it mended [the same loss for outputs](await_repair_overlooks_unnamed_chunks.md). Script: `saved_value_outlasts_replacements.py`.
- **How it showed.** A worker took 20 s to store 480 MB over 400 Mbit/s. Meanwhile three coordinators got empty disks in turn, each followed by `await-repair`. The value was listed, but 13 of its chunks were gone.
- **Cause.** Repair knows a chunk only once its whole write has ended. `put_all` looked for its chunks again only after 30 s.
- **Fix.** It does so after any round of over 0.1 s, until it finds them all or has had five rounds. That covers every kind of write. A count of broken connections was the other choice, but an idle connection doesn't notice that a machine has lost power.
- **The same kind.** Outputs that were stored stayed unnamed while the timeline, or an earlier saved value, was written. They now begin after the saved values, and share one write with the timeline.
- **Tests.** `PutAll.StoresAgainWhatLeftWithReplacedDisks`, `Workers.StoreTheirOutputsAfterTheirSavedValues`.
- **Cost.** One more round trip for such a write, or 1 s and another upload if a node that has just taken a chunk falls silent. A run's outputs no longer travel beside its last saved values.
