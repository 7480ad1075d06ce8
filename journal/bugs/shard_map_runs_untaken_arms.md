# `shard_map` ran untaken arms, and lost device -1

- **Found by** an independent tester (a model), with `shard_map_runs_untaken_arms` and `ppermute_drops_negative_devices`.
- **Symptom.** A guarded loop never ended, a guarded `error_if` failed, and an untaken print was logged. A loop under `vmap` was refused. A ring with the pair `(-1, 0)` gave zeros.
- **Cause.** The body is traced under `vmap`, which runs both arms for all. -1 meant "no sender".
- **Fix.** Where control flow holds a loop, print or error, and devices may part ways, they take turns (`divergence.py`). Around collectives they stay together, and carry a flag of who really gets there. Devices are numbered modulo the axis's size.
- **Test.** The last two in `tests/frameworks/test_jax_sharding.py`.
- **Cost.** Those stretches run one device after another.
- **Failed attempt.** Refusing arms with both collectives and loops also refused right programs, which branch along one axis and sum along another.
