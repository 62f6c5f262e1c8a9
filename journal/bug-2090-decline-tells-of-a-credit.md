# A write-only user could try credits again

**Found by** an independent test. `TXN id ADD bal N DEL my-stream` got `DECLINED 0` or `DECLINED 1`. In 33 tries that gave the value of an unreadable key near the top of the range, and wrote nothing.

**Cause.** `TransactionReplies` took `SET` and `DEL` for ops that cannot be false. They are false of a stream.

**Fix.** The list is gone: every op counts as one that can be false.

**Cost.** Such a user gets `DECLINED -1` for a credit that only `SET` or `DEL` follows, where it got the index.

**Test.** `TransactionRepliesTest.aSetOrADeleteBehindACreditDoesNotTellWhetherThatHeld`.
