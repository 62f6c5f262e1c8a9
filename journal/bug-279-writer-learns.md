# B279: A writer learned about values, and `INFO` counted foreign keys

**Found by** an independent test. A user who could only write sent a credit followed by a false condition. The index in `DECLINED` told whether the credit had held: an integer from a text, and in 33 tries any value within 2^32 of the top. Nothing was written. And `INFO` gave the count that `DBSIZE` refused.

**Cause.** The index was shown to everybody, and `INFO` needed no keys.

**Fix.** If a credit to an unreadable key comes before another op that can be false, a decline from that credit on is `DECLINED -1`. `TXN.STATUS` does not know the ops, so it says the same for each id that such a writer may use. A transaction that cannot commit then has one reply, whatever the value. `INFO` leaves the count out unless the user may read `*`. The report behind `status` gives such a client 0, and `/metrics`, which has no login, leaves `piecewise_keys` out if clients must log in.

**What remains, and why.** A credit commits exactly if the key is absent or an integer, and the sum fits. Its sender must learn whether it committed, and can tell by its own balance anyway. So one credit, even of 0, tells whether the value is an integer, and credits that really are made find its distance from the top. Closing that takes either no credits without the right to read, or credits that succeed on any value, which loses money or overwrites a text.

**Not taken.** Refusing ops behind such a credit. A second credit, to a text, serves as the false condition, so it would have to end payments to two other teams at once.

**Cost.** Such a user loses the index unless its credit comes last. The earlier Java client throws on `-1`. A closed cluster's dashboard must take the count from `INFO`.

**Test.** `ClientAccessTest.aDeclineDoesNotTellWhetherACreditToAnUnreadableKeyHeld`, and `FailClosedTest.infoCountsKeysOnlyForThoseWhoMayRunDbsize` and `aStrangerIsToldNoCountOfKeysOnceLoginsAreNeeded`.
