# Ordinary names closed a folder

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: ordinary_names_close_a_folder.py.
- **Showed as** a refused Zarr group with the arrays `LABEL` and `FORMAT`, and folders closed by an output that was renamed to `running.toml`.
- **Cause.** Any entry of a mark's name that the account owned counted.
- **Fix.** A folder is no mark, and `running.toml` needs `logs`, `store` or `etcd` beside it.
- **Test.** `test_ordinary_names_close_no_folder`.
- **Cost.** None. Somebody who may write to a folder above can still close it on purpose, with both.
