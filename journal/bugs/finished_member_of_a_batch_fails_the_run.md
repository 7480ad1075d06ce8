# A finished member of a JAX batch failed the run

- **Showed as** "lu met NaN or an infinity" in a batch of Newton solves that JAX completes.
- **Cause.** Under `vmap` a loop's body also runs for finished members, whose results it discards, and the importer's checks counted those.
- **Fix.** They ask only of active members. A jaxpr doesn't name the batch's axis, so a flag stays if any axis of that length makes it an active member's.
- **Test.** `tests/frameworks/test_jax_batches.py`.
