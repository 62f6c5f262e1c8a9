# B260. `EXEC` was null after `recover`, though nobody had touched its key

**How it showed.** An independent test watched a key, and had `recover` give up two of its shard's nodes, which lost no write. `EXEC` was null.

**Cause.** Each forced restart changes the [mask of the versions](bug-164-watch-across-a-recovery.md), and an earlier watch then looked like one whose key was written.

**Fix.** The shard cannot know whether the lost replicas had a write, so it now refuses. It knows an earlier watch by its unmasked version, which is none that it can have given: of a generation to come, or with 2^32 writes in one.
An earlier watch looks plausible by chance about once in 100,000 recoveries for each year of the shard's age, and is then null as before.

**Test.** `ReconciliationTest.afterALossOnlyAWatchWhoseKeyWasTouchedIsDeclined`.

**Cost.** An earlier watch whose key was touched gets `-REFUSED` too, where it got null.
