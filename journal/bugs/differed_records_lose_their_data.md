# Records in `etcd/differed` lost their data

- **Found by** an independent tester (a model). Script: `differed_records_lose_their_data.py`.
- **How it showed.** An hour later, going back to them gave records without chunks. Renaming the folder with `mv` recovered the other records, without a word.
- **Cause.** Collection went by the majority's records alone. `mv` puts one folder inside the other.
- **Fix.** Before a coordinator keeps such records it writes a key under `keeper/holds/`, which stops collection even while that coordinator is down. It erases the key once the folder is gone. `recover` uses a `differed` that it finds inside `data`. A second set goes to `differed-2`, where it used to be overwritten in `replaced`.
- **Test.** `test_differing_records_stop_collection_and_a_plain_move_goes_back_to_them`.
- **Cost.** The store grows until the operator decides, and `health` says so. A scheduler of 0.2.0 ignores the key.

## Their data wasn't repaired either

- **Found by** a model, from reading. Script: `differed_is_not_repaired.py`.
- **How it showed.** Four of five stores got empty disks in turn, each followed by `await-repair`. They stayed empty, and after going back, an upload that only the kept records named couldn't be read.
- **Cause.** Repair, too, went by the majority's records alone.
- **Fix.** While that key exists, a pass that has repaired all named chunks goes on with every other that a node lists, and `await-repair` waits for that.
- **Test.** `test_what_only_differing_records_name_is_repaired`.
- **Cost.** Garbage is copied too. A storage node of an earlier release can't be the source of such a copy.
