# B267: `TXN.STATUS` showed another team's balance

**Found by** an independent test. A user who could read only ids got a balance from a receipt, once its sender was deleted or narrowed, or at once if the sender could read all keys.

**Cause.** A stored receipt does not name its keys. The node guessed them from the present users who may write the id.

**Fix.** No such guess is sound, since the operator can put any key in the receipt of any id. `TXN.STATUS` now shows a receipt only to a user who may read `*`. Any other sends the `TXN` again, which names the keys and repeats the receipt.

**Not taken.** Storing the keys with the receipt. It changes votes, rows and backups, could add a megabyte to a record of 1 KiB, and does nothing for receipts that are stored already.

**Cost.** A team that read its own receipts by `TXN.STATUS` must resend instead. The Java client always did.

**Test.** `ClientAccessTest.theReceiptOfAnIdIsShownOnlyToAReaderOfEveryKey`.
