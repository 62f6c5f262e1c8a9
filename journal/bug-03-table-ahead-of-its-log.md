# A table that was ahead of its log was believed

**How it showed.** Two replicas acknowledged writes that the third lacked, and then lost their logs: one during the refill of the other, or one for good while the other was put back from a backup. The three
elected a leader without those writes. The surviving tables then skipped as many new commands, so writes from after the repair vanished too, with every shard `healthy`. The same happened when a
replica lost its log during `recover`.

**Cause.** A table holds only committed commands, so its position is proof of a commit, and elections ignored it. And a lost log counted as lost only until it was sent its first entry.

**Fix.** The table's position is part of the replica's [floor](bug-02-shard-moved-back.md). A replica counts for nothing until its table has opened, and is not cleared by a log that lacks its floor.

A position alone is not enough, since a deposed leader may have as many commands that never committed. So each batch carries a stamp that names the reign which proposed it, the table stores the
stamp of its last batch, and the log compares it with its own command at that position. A term would have served as well, but the log's model cannot produce one.

A log that begins with nothing now stores that it is *refilling*, until it has been cleared. While most members are refilling, they count for nothing, in elections and in commits. [damage.md](damage.md) had rejected
this, because new members start empty too, and a power cut at the end of a move could leave most of them marked. A replica therefore syncs the end of its refill before it says that it is trusted, and a move waits for that.

`status` names such a replica `old_log`, and advises `recover`, which restarts the shard from the table that is furthest on. It no longer says that nothing is lost if a log is known to be incomplete.

**Tests.** `replication.logs-behind-their-tables`, `replication.uncommitted-tail-beside-a-table` and `replication.safety.second-loss-during-a-refill`. Each has a trace, found with its part of the fix taken out:
`table-ahead-is-believed`, `table-is-compared-by-position` and `half-a-log-passes-for-whole`. `RecoverTest.anOldCopyOfALostLogIsNotElectedBesideNewerTables` uses real processes. The three scripts pass.
`replication.safety.two-lost-logs` no longer assumes quiet moments, and `two-lost-logs-at-any-time` now always runs.

**What failed.** The first two checks at first passed with the fix taken out. Their staged states had used up the clients' commands, or had the same command in the third log.

**Cost.** Eight more bytes in each batch, and one more sync at the end of a refill. A leader whose two followers both lose their logs now stops too, where it could have refilled them: it cannot know that it was
not deposed. If the forced replica restarts before the others have copied it, `recover` has to force it again.

**What remains.** Two disks that both go back to before a write, tables included, leave no evidence of it. They cannot be told from a power cut.

**Review.** An independent review tried about 25 mixes of current, old and lost logs and tables. No group served a wrong answer by itself, but it found four faults around `recover`:

- It compared by position alone, and so preferred a tail that never committed to two surviving tables. A log now reports that a table has contradicted it (`SurvivingReplicasTest`).
- A split that only the tables remembered was made again, and its child got empty logs below their floors. `recover` now forces such a child too, even if it appears during reconciliation
  (`RecoverTest.aChildThatOnlyTheTablesRememberIsRestartedFromThem`).
- `status` said only to wait if a single restarted member lacked writes, though every member is needed then (`DiagnosisTest`).
- `recover` never ends if no survivor has a log. That is [only partly fixed](bug-76-every-topology-is-damaged.md).
