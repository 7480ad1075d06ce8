# State was missed in places that the search didn't enter

- **Found by** an independent tester (a model).
- **Symptom.** Each run repeated the first call if a count lay in a Python module that was nested, held or imported in the call; in a cached singleton, a container's attribute, a layer's slot, a base class, a thread's local, a weak dict, a queue or an optimiser; in an object that the first call made or each call replaced; or in a dict's order. A cache in a new object outside modules kept a fake, and was refused.
- **Cause.** The search took each value for one kind only, ran once before the first call, and noted only values with a plain text.
- **Fix.** It follows all sides of a value, and goes on from what each call leaves. Any replaced object is a note, any growing container a log, and a queue an iterator. Tidying looks into attributes.
- **Test.** `test_state_is_refused_whatever_and_wherever_it_is` and `test_a_cache_or_a_note_is_no_state_wherever_it_is`, in `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** A call can't read a queue. [What stays unseen](../rehearsing.md#still-unseen) has expected failures in `test_torch_known_issues.py`.
