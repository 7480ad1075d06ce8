# Small requests took gigabytes

- **Found by** an independent tester (a model). Scripts: long_input_name_fills_coordinator.py, nested_json_takes_a_gib_a_request.py.
- **Showed as** 2 GiB of a coordinator's memory for a sweep of 2 MiB, and 1 GiB for each body of nested brackets.
- **Cause.** Names were copied for each run before anything checked them. Nothing bounded the JSON's depth or values, or how many requests were expanded at once.
- **Fix.** A body is measured before it is built, and names and lists before they are copied. All large requests draw on one budget of 2 GiB, by an estimate (`RequestMemory`).
- **Tests.** `Json.ARequestIsMeasuredBeforeItIsBuilt`, `RequestMemory.*`, and the wrong requests of `tests/cluster/test_api.py`.
- **Cost.** JSON is read twice. A large request gets 503 while others hold the budget.
