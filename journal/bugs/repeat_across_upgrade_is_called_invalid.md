# A cancel that is repeated across an upgrade is called invalid (open)

- **Found by** an independent tester (a model). Script: repeat_across_upgrade_is_called_invalid.py.
- **Showed as** exit code 2 and `the data is cut short`, though the run was cancelled, in every try from 0.2.0. A resume does the same.
- **Cause.** `RequestRecord::answer` has no version, and the layout of `RunView` has changed since. Such records last for three minutes.
- **No fix was tried.** An answer that can't be decoded could give way to the run's present status.
