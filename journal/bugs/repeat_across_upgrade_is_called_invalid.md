# A cancel that is repeated across an upgrade is called invalid

- **Found by** an independent tester (a model). Script: repeat_across_upgrade_is_called_invalid.py.
- **Showed as** exit code 2 and `the data is cut short`, though the run was cancelled, in every try from 0.2.0. A resume does the same.
- **Cause.** `RequestRecord::answer` has no version, and the layout of `RunView` has changed since. Such records last for three minutes.
- **Fix.** A stored view holds its record with that record's version. One without is read as version 3 or 2, whichever encodes to the same bytes again, since a wrong layout can decode by chance. If neither does, the repeat gets 503, and the scheduler still starts.
- **Tests.** `StoredAnswers.*`, with the bytes that two earlier releases stored, and `test_answers_outlast_an_upgrade`, which was run from 0.2.0 and 36209b8.
- **Cost.** The stored form of these answers has changed.
