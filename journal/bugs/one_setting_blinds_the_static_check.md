# One global could turn off the static check of all that read it

- **Found by** an independent tester (a model).
- **Showed as** the imported model's numbers after a setting had changed, beside a global `nnx.GraphDef`, an INI file with a stray `%`, or an `.npz` file with a pickled entry.
- **Cause.** An error in reading one value made the enclosing class or function count by its identity. A static pytree is its own node's data, so reading it recursed without end.
- **Fix.** A pytree isn't entered from inside itself. A mapping's entry that raises is left out. A library's object that raises counts by what `pickle` saves, or by its own identity.
- **Test.** `test_a_setting_that_is_hard_to_read_hides_no_other`, `test_an_entry_that_cannot_be_read_hides_no_other`.
- **Cost.** An entry that raises doesn't count, even if the model reads it in another way, as with `raw=True`.
