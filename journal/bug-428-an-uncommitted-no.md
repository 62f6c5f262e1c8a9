# B428: a no that was never committed hid a transaction from `recover`

**Found by** an independent test of the fix of [B242](bug-242-lost-list.md).

**How it showed.** A leader was cut off from its followers, and logged a no for lack of funds. Its successor got a credit, voted yes on the same attempt, and that committed. The other two were then lost, and `recover` went on from the first. It listed nothing, and resends paid four payees twice.

**Cause.** `Losses` took every no in a survivor's log for proof that the attempt had not committed.

**Fix.** On a shard that may have lost writes, a no counts only once its table has it. Only committed entries get there.

**A failed attempt** only skipped the no. A decline holds keys too, and that row still made the attempt look kept.

**Rejected.** Letting another shard's history overrule the no. A transaction without an id leaves no history.

**Cost.** An attempt that was really refused in the unapplied end of that log is listed as `UNCERTAIN`, just as if the survivor had lacked the entry.

**Test.** `LossesTest.aNoThatMayNotHaveCommittedHidesNothing`. The first programs, which had shown it in four runs of five, passed in five of five. The older test of an attempt that never committed now has its no in the table.
