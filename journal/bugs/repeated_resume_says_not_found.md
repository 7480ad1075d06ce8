# A repeated resume raises NotFound, though it took effect (open)

- **Found by** an independent tester (a model). Script: repeated_resume_says_not_found.py.
- **Showed as** `no storage node has the chunk` from `run.resume()`, in three tries of three, when its first answer was lost and a collection came before the repeat. Nothing was lost.
- **Cause.** The kept answer has no report, so `Front::with_report` reads the run's old detail, which the resumed run has replaced. By the code, a repeated cancel does the same.
- **No fix was tried.** The report could come from the run's present detail.
