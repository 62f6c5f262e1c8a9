# B15: a peer was forgotten while its older connection was open

**How it showed.** `LinkTest.aPeerThatCannotBeDialledIsReachedOnItsOlderConnectionOnceTheNewerCloses` timed out now and then, and nearly always in a cold JVM.

**Cause.** When a peer's newer connection closed, the next tick forgot a peer that had no address and no watcher, because `Peer.isForgettable` overlooked the older
connection. That connection went on answering pings, so the peer never dialled again, while replies went to a new `Peer` that had no connection.

**Fix.** A peer is kept while its older connection is open. It costs nothing.

**Test.** The same test now does the tick's forgetting itself, at the bad moment. It times out without the fix.

## Faults of the tests themselves

| Fault | Change |
|---|---|
| `RecoverTest` and `FormerReplicasTest` left three nodes running. `TestCluster` knew only the nodes of the start, so it neither killed those of a later `add` nor read their logs | It reads the cluster's description again. Closing it now also fails if a node still runs |
| `RecoverTest.aTransactionThatAwaitsTheVoteOfALostShardIsListedAndUnlocked` and `ShardReconciliationTest.keysThatARolledBackShardKeepsLockedAreFreedAndTheGuessIsListed` pause a shard's followers, and must then send a transaction before its leader steps down, within 100 to 350 ms. After that the coordinator rightly holds the transaction back, and the state under test never arises | These two clusters start with `--suspect-after=1500` |

The second row changes the timing of two fault tests. Their faults, workloads and assertions are as they were, and the leader still steps down before `recover` runs.
Only the time in which the test may set its scene has grown.

**Review.** An independent review taught the first script the handshake, and the peer was then answered in 30 cases of 30. By reading, it found no other way to forget a live peer that has
no address. It removed another race from the same test, and accepted the change of timing; [changed-tests.md](changed-tests.md) has both.
