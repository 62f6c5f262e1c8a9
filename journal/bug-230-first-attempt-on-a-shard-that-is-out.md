# B230. A coordinator begins an attempt on a shard that has long been out

**State: open.** `LargeClusterTest` found it on 16 nodes, and fails for it. No data is lost.

**How it shows.** A shard had been out for over 10 s when two other nodes restarted. Three more attempts then held keys on healthy shards, until the shard was back.

**Cause.** A `LeaderLocator` is open until its own request has met silence. So each coordinator that is new, or has not used the shard since the fault, sends one round blindly. An attempt commits once all its shards have logged a yes, so the others cannot abort it.
The number of such attempts grows with the number of coordinators.

**To try.** The `QuorumCheck` that batches make, before any write to a shard that has not voted for some seconds. It costs a round trip on cold routes, and the tests that leave an attempt in doubt on purpose would have to warm theirs first.
Or the directory could tell the nodes which shards are out, which costs no commit anything, but takes five seconds. Neither was built.

**Test.** `./piecewise test B230.` is expected to fail.
