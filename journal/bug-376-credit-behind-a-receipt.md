# B376: a writer could still try a credit without making it

**Found by** an independent test of the fix of [B279](bug-279-writer-learns.md). `TXN id GET own-large-value ADD secret n` never wrote. It was `DECLINED 0` if the credit would hold, and `DECLINED 1` if not.

**Cause.** Since B258, a receipt is too large only if every op holds. So a `GET` depends on the ops behind it, and only the ops behind a credit were hidden.

**Fix.** In a transaction with a credit to an unreadable key, the index of every `GET` is hidden too, and so is the credit's, even if it comes last.

**Cost.** Such a user cannot tell a receipt that is too large from a credit that has failed.

**Test.** `TransactionRepliesTest.aReceiptThatIsTooLargeDoesNotTellWhetherALaterCreditHeld`.
