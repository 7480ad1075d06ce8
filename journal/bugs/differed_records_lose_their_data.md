# Records in `etcd/differed` lost their data

- **Found by** an independent tester (a model). Script: `differed_records_lose_their_data.py`.
- **How it showed.** An hour later, going back to them gave records without chunks. Renaming the folder with `mv` recovered the other records, without a word.
- **Cause.** Collection went by the majority's records alone. `mv` puts one folder inside the other.
- **Fix.** Before a coordinator keeps such records it writes a key under `keeper/holds/`, which stops collection even while that coordinator is down. It erases the key once the folder is gone. `recover` uses a `differed` that it finds inside `data`. A second set goes to `differed-2`, where it used to be overwritten in `replaced`.
- **Test.** `test_differing_records_stop_collection_and_a_plain_move_goes_back_to_them`.
- **Cost.** The store grows until the operator decides, and `health` says so. A scheduler of 0.2.0 ignores the key.
