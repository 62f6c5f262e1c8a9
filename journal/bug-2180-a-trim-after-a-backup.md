# B2180: a backup and the feed lack a line after a trim

**Found by** an independent test on real processes, in 2 runs of 2. A backup ran beside payments with `XADD`, and each stream was then trimmed just past the backup's last line. The export and the feed together lacked a line that the cluster had. **It is open.**

**Cause.** A backup gives a payment that was under way the next free number, while the live shard gave that number to a later payment. `XTRIM` goes by numbers, so it deletes different lines in the two. Without a trim, 9 of 20 streams repeated or skipped a number.

**Not yet tried.** The backup could keep the numbers that the live shard gave, and extend its cut until each stream has no hole. Or the feed could tell the live numbers of such lines.

**Test.** `B2180` in the known issues.

## Beside it: B2181

After a balance has run short, `TXN id DEL stream ADDMIN bal …` is declined for its debit, and not for the `DEL` that is false too. `FundedTransaction.around` takes `SET` and `DEL` for ops that cannot be false, which streams have made untrue.
The decline is true, so no promise breaks. To stop skipping them would make such debits hold their keys while they wait for money. It is open, with a test in the known issues.
