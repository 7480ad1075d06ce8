# A failing joiner kept a replacement out

- **Found by** an independent tester (a model). Script: `failing_joiner_starves_a_replacement.py`.
- **Showed as** "only one may at a time", for minutes.
- **Cause.** `make_way` timed a learner by its id, which each try drew anew.
- **Fix.** It goes by the URL.
- **Tests.** Only the script.
- **Cost.** None.
