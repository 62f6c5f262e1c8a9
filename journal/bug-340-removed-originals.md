# B340: replaced originals got a lease once their ids were removed

**Found by** an independent test of [the fix of B237](bug-237-replaced-majority.md). The clones were drained and removed before the originals woke. Those read an old value, and confirmed a write.

**Cause.** The witness drops a removed node's starts, which were the only evidence.

**Fix.** A node that has been without a lease also looks whether the record has removed it. One that kept its lease does not, so it can still answer its clients as it stops. It costs nothing.

**Test.** `WitnessPollerTest.soDoesTheRemovalOfItsIdDuringAPause`.
