# A body that was damaged on its way was taken for data

- **Found by** an independent tester (a model). Script: damaged_saved_value_is_returned.py.
- **Showed as** wrong numbers from `run.saved`, `run.state` and `loomsplit saved --out`, behind a proxy that flipped one bit.
- **Cause.** Only chunks had hashes. The coordinator puts saved values and states together from tiles, and the client checked only their size.
  Logged values, timelines, a new run's id and the inputs inside a submission had no check either.
- **Fix.** The header `Loomsplit-Sha256` vouches for every answer but chunks, and for every change that the client sends. A mismatch counts as no answer, and so is repeated.
  The web page checks the outputs that it fetches against their chunks' hashes, but not its JSON.
- **Tests.** `tests/cluster/test_damaged_bodies.py`, `test_a_damaged_output_is_not_saved`.
- **Cost.** Each side hashes those bodies once. A timeline is read twice from the store, since its hash goes out before it does.
  Coordinators of earlier builds send no header, and their answers pass unchecked. So do several parts of a saved value in one answer, which no client of ours asks for.
