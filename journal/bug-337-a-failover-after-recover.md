# B337. After a `recover`, a plain failover expired every cursor

**How it showed.** An independent test ran a `recover` that listed ids, began a feed afterwards, and restarted the leader.

**Cause.** Every replica keeps the listed ids until it has led. Each new leader marked them again, and each mark ended the change log.

**Fix.** Only a mark that changes an outcome ends the log.

**Test.** `ChangeLogTest.anIdThatIsMarkedUncertainEndsTheFeedOnlyTheFirstTime`.

**Cost.** None.
