# B37: a harmless change was a violation

**How it showed.** With the harmless patch `clearance-waits-for-a-beat`, `replication.safety.duplicate-id-on-any-disk` failed with "never reaches the first three processes are trusted".

**Cause.** The search for the first start of the four duplicate-id checks allowed no timer, and the patch makes a clearance wait for a heartbeat.

**Fix.** It allows four, as the other checks of the log do. The searches from that start have the same bounds as before.

**Test.** `FoundingStagesTest`, which looks at the bounds; planting the patch and running the check would add much to CI.

**Cost.** None was seen.

**Review.** An independent review reran the script, which passes.
