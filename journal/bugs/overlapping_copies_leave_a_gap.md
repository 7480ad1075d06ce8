# Two senders of one copy could leave a gap in it

Suspected by an independent tester (a model), from reading.

**How it showed.** Only in the test: two writes of the same piece to a partner's shelf were both taken.

**Cause.** `Shelf::accept` checked a write's offset before it copied the bytes, and counted them afterwards. A late write of an abandoned transfer could so be counted beside the next transfer's,
and the copy called whole with its last piece missing.

**Fix.** A write takes on its range under the same lock as the check.

**Test.** `Workers.CountAPieceOfACopyOnceThoughTwoSendersWriteIt`.

**Cost.** None.
