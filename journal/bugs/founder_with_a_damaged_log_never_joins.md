# A founder whose log was damaged in its first second never joined

- **Found by** `test_a_damaged_log_is_replaced`, once, on a loaded machine.
- **Showed as** an etcd that ended for ever with "member has already been bootstrapped".
- **Cause.** The machine was killed before its first mark. With no mark and no readable entry, it looked like a first start that was cut short, and the keeper made the same member again.
- **Fix.** A founder whose etcd keeps failing joins afresh once the others commit.
- **Test.** `MemberState.AFounderThatEtcdRefusesJoinsAfresh`.
- **Cost.** None.
- **Left.** If all coordinators restart at that moment, etcd can accept the member again, having forgotten its first second.
- **Later mended.** Such a founder waits for all, and joins afresh if the others can serve: `MemberState.AFounderThatLostItsFirstLogIsNotMadeAgainBesideOthersThatCanServe`.
