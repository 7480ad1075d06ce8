# A needless recovery stopped the coordinators that could only call it

- **Found by** a model. It was a known issue of release 0.4.0.
- **Showed as** two sound coordinators that waited for the recovered one to stop, for ever.
- **Cause.** A recovered etcd tells its callers that they are expelled, so they wait for its end. Its keeper gave way only to answers, and got none.
- **Fix.** A tentative recovery neither begins nor goes on while later records have called within 4 s. A call may be stale, so it never lets a disk vote or join.
- **Tests.** `test_a_recovery_that_has_begun_stops_for_later_records_that_can_only_call_it`. `test_a_recovery_that_hears_of_a_working_majority_takes_no_change_itself` used to wait for that recovery to run, with its etcd hidden from the others. It now hides nothing, and wants them to go on.
- **Cost.** That coordinator answers no reads from its old records meanwhile.
