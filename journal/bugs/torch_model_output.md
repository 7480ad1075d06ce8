# Hugging Face's results lost their class

- **Found by** an independent tester (a model), with `torch_model_output_loses_its_class`.
- **Symptom.** `result.logits` failed.
- **Cause.** A `ModelOutput` is a dict too, and was rebuilt as a plain one.
- **Fix.** It is rebuilt as itself.
- **Test.** `test_a_models_output_keeps_its_class`.
- **Cost.** None.

Doing so for every dataclass that is a dict would give fields that aren't items their defaults.
