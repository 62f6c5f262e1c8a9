# B2015: after a restore with a longer retention time, a payment that had committed was `Expired`

**Found by** an independent test. A payment committed and was forgotten after 10 s. The cluster was restored with `--retention 3600`. The Java client then called the same payment `Expired`, and the program paid again.

**Cause.** The client took the cluster's retention time to cover the whole past. A restored cluster has only the ids that the original still kept, and nothing said so.

**Fix.** Each shard already has a bound above the deadline of every id that it has forgotten, and a backup holds those bounds. A restore puts the greatest into the founding, as `forgotten_below_millis`. The client says `Expired` only for a deadline that is not below it.
The bound rests on no clock. It only rises, so it also covers a restore of a restored cluster, and backups of earlier releases have it.

| Not chosen | Why |
|---|---|
| The backup's time, less its retention time | It rests on the clock of the machine that took the backup, and an old backup of a restored cluster would not say enough |
| The shard answers `-UNCERTAIN` below the bound | A late resend is promised its outcome or `-EXPIRED` |

**Cost.** The bound also covers the deadlines that the original refused, and is of all shards. So some ids that expired unused before the backup are now `Uncertain`. A client other than ours has to read the field itself. A cluster that an earlier release restored has no such field.

**Tests.** `DatedIdTest.theRetentionTimeDoesNotCoverWhatWasForgottenBeforeARestore`, `ForgottenIdsTest` and `BootstrapRulesTest.theFoundingKeepsWhatItsBackupHadForgotten`.
