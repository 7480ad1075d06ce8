import hypothesis

# A busy machine is no failure. `--hypothesis-profile=thorough` searches at random, and for longer.
patient = hypothesis.settings(deadline=None, suppress_health_check=list(hypothesis.HealthCheck), database=None)
hypothesis.settings.register_profile("quick", patient, max_examples=20, derandomize=True)
hypothesis.settings.register_profile("thorough", patient, max_examples=300)
hypothesis.settings.load_profile("quick")
