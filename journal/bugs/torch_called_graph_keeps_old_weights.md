# A graph that called an imported one kept its old weights

- **Found by** an independent tester (a model).
- **Symptom.** After `ls.trace(lambda x: graph(x=x), x=x)`, changes to the module went unnoticed.
- **Cause.** The weights became constants, and the new graph forgot where they came from.
- **Fix.** It keeps their hashes, and each submission checks them and the model, also through further calls.
- **Test.** `test_a_graph_that_calls_it_is_checked_too`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** An import and a hash of the weights for each submission, unless the function passes the weights on.
